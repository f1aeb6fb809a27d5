//! `sign` and `keys`.

use std::fs::{File, TryLockError};
use std::io::Write;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use kinfold::{
    BackupKey, Contact, IdentityId, JournalId, KeyState, LookUpOptions, LookedUp, Proxy,
};
use serde_json::json;

use crate::arguments::Globals;
use crate::failure::{About, Kind, Result};
use crate::input;
use crate::output::{Report, wall_s};

#[derive(clap::Args)]
pub struct Sign {
    /// The server that the token is for
    #[arg(long, value_name = "AUDIENCE")]
    aud: String,
    /// What that server gave you for this one sign-in
    #[arg(long, allow_hyphen_values = true)]
    nonce: String,
    /// Sign with this key, before the identity is founded: the text, a file, or - for standard input
    #[arg(long, value_name = "KEY", num_args = 1..)]
    backup_key: Vec<String>,
}

impl Sign {
    pub fn run(self, globals: &Globals) -> Result<Report> {
        let claims = json!({ "aud": self.aud, "nonce": self.nonce });
        let token = match input::token_if_given::<BackupKey>(&self.backup_key)? {
            Some(key) => key.sign(&claims.to_string())?,
            None => globals.phone()?.sign(claims.to_string())?,
        };
        Ok(Report::new(json!({ "token": token })).line(token))
    }
}

#[derive(clap::Args)]
pub struct Keys {
    /// The journal's id, as `kinfold status --json` shows it on a device
    journal: JournalId,
    /// The identity, which is the `iss` of its tokens
    identity: IdentityId,
    /// A relay of the phones' list. Repeat it for each
    #[arg(long = "relay", value_name = "KEY@HOST:PORT", required = true)]
    relays: Vec<Contact>,
    /// A relay that some version of the app ships with, and that must answer. Repeat it for each
    #[arg(long = "spare", value_name = "KEY@HOST:PORT")]
    spares: Vec<Contact>,
    /// Keep what is verified in this file, and never go behind it
    #[arg(long, value_name = "FILE")]
    state: Option<PathBuf>,
    /// Exit with 5 if the keys' `as_of` is older than this
    #[arg(long, value_name = "TIME", default_value = "3d", value_parser = input::duration)]
    max_age: Duration,
    /// Dial through this HTTP proxy: `http://[USER:PASSWORD@]HOST:PORT`
    #[arg(long, value_name = "URL", value_parser = input::UnquotedProxy)]
    proxy: Option<Proxy>,
}

impl Keys {
    /// Keys that may be out of date are printed too, and the exit code says so.
    pub fn run(self, globals: &Globals) -> Result<()> {
        let mut options = LookUpOptions { spares: self.spares, ..LookUpOptions::new(self.relays) };
        (options.proxy, options.at_most) = (self.proxy, globals.timeout.unwrap_or(options.at_most));
        let file = self.state.map(|it| kinfold::follow_links(&it).at(&it)).transpose()?;
        // Or a slow run would put an older state over a newer one.
        let _turn = file.as_deref().map(|it| take_turn(it, options.at_most)).transpose()?;
        let earlier = file.as_deref().map(read_state).transpose()?.flatten();
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let look_up = kinfold::look_up(self.journal, self.identity, earlier.as_ref(), &options);
        let found = runtime.block_on(look_up);
        // It does not wait for a name server that has yet to answer.
        runtime.shutdown_background();
        let found = found?;
        let LookedUp { key_set, state, .. } = &found;
        if let Some(path) = &file {
            write_state(path, state).at(path)?;
        }
        globals.output.show(Report::new(key_set).line(key_set.to_json()))?;
        found.objection(self.max_age, wall_s()).map_or(Ok(()), |why| {
            Err(Kind::Busy.because(format!("these keys may be out of date: {why}")))
        })
    }
}

/// Waits until no other run uses the state at `path`, which is replaced and so cannot hold the lock.
fn take_turn(path: &Path, at_most: Duration) -> Result<File> {
    let (lock_path, start) = (path.with_added_extension("lock"), Instant::now());
    let lock = File::options().create(true).append(true).open(&lock_path).at(&lock_path)?;
    loop {
        match lock.try_lock() {
            Ok(()) => return Ok(lock),
            Err(TryLockError::Error(error)) => return Err(error).at(&lock_path),
            Err(TryLockError::WouldBlock) if start.elapsed() < at_most => {
                std::thread::sleep(Duration::from_millis(20));
            }
            Err(TryLockError::WouldBlock) => {
                return Err(Kind::Busy.because(format!("another run uses {}", path.display())));
            }
        }
    }
}

fn read_state(path: &Path) -> Result<Option<KeyState>> {
    if !path.try_exists().at(path)? {
        return Ok(None);
    }
    input::text(path)?.parse().map(Some).at(path)
}

/// Replaces the file whole, readable by its owner only.
fn write_state(path: &Path, state: &KeyState) -> std::io::Result<()> {
    let path = std::path::absolute(path)?;
    let folder = path.parent().unwrap_or(&path);
    let mut file = tempfile::NamedTempFile::new_in(folder)?;
    writeln!(file, "{state}")?;
    file.as_file().sync_all()?;
    file.persist(&path)?;
    File::open(folder)?.sync_all()
}
