//! `push-token`: where the relays send this phone's pushes.

use std::path::Path;

use kinfold::{PushRelay, PushStatus, PushToken};

use super::SYNC_HINT;
use crate::arguments::Globals;
use crate::failure::Result;
use crate::input;
use crate::output::Report;

#[derive(clap::Args)]
pub struct Token {
    #[command(subcommand)]
    action: Option<Action>,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Set or replace it
    Set {
        /// apns:HEX, fcm:TOKEN or a Web Push subscription as JSON: the text, a file, or - for standard input
        #[arg(required = true)]
        token: Vec<String>,
    },
    /// Have the relays drop it
    Remove,
}

impl Token {
    pub fn run(self, globals: &Globals) -> Result<Report> {
        let token = match &self.action {
            Some(Action::Set { token }) => Some(read(&token.join(" "))?),
            _ => None,
        };
        let mut phone = globals.phone()?;
        match token {
            Some(token) => phone.set_push_token(token)?,
            None if self.action.is_some() => phone.remove_push_token()?,
            None => {}
        }
        let status @ PushStatus { provider, relays } = &phone.push_status()?;
        let answer = |PushRelay { key, refusal }: &PushRelay| match (refusal, provider) {
            (Some(why), _) => format!("Relay {key:.8} refuses it: {why}."),
            (None, Some(_)) => format!("Relay {key:.8} has it."),
            (None, None) => format!("Relay {key:.8} has dropped the last one."),
        };
        let has = provider.map_or("no push token".into(), |it| format!("a push token for {it}"));
        Ok(Report::new(status)
            .line(format!("This phone has {has}."))
            .lines(relays.iter().map(answer))
            .hint_if(provider.is_some() && relays.is_empty(), "No relay has taken it yet.")
            .hint_if(self.action.is_some() && relays.is_empty() && phone.is_alone(), SYNC_HINT))
    }
}

/// Every token has a colon or a space, and an error must not quote one as if it were a file's name.
fn read(text: &str) -> Result<PushToken> {
    let path = Path::new(text);
    let is_file =
        text == "-" || path.exists() || !text.contains([':', ' ']) && text.contains(['/', '.']);
    Ok(if is_file { input::text(path)?.parse()? } else { text.parse()? })
}
