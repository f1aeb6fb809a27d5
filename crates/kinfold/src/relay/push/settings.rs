//! The `[urgent_mail]` part of a relay's settings.

use std::path::{Path, PathBuf};

use kinfold_core::PushBudget;
use serde::{Deserialize, Serialize};

use super::web;
use super::web_push::Host;

/// How a relay has phones woken. A phone that has registered a token gets its pushes from that token's
/// provider. Any other gets them through `url` and `command`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct UrgentMail {
    /// The operator's own service, to which batches are posted as JSON: none.
    pub url: Option<String>,
    /// A file with a bearer token for that service, read for each request: none.
    pub token_file: Option<PathBuf>,
    /// A program and its arguments, run for each silent push with no shell. The phone's key in hex is
    /// added last.
    pub command: Vec<String>,
    /// The least time between any two runs of it: 20.
    pub gap_ms: u32,
    /// The most silent pushes that all relays together send one phone in `period_s`: 2.
    pub pushes: u32,
    /// The period of that budget: 3,600. Both must be the same on all relays.
    pub period_s: u32,
    /// The least time between two of them from one relay or service: 65.
    pub phone_gap_s: u32,
    /// The most pushes from this relay in a second: 500.
    pub pushes_per_s_max: u32,
    /// What a visible push says when there is a question.
    pub question_text: String,
    /// What it says to a guardian whose phone has stopped waking.
    pub reminder_text: String,
    /// Apple's service: not used.
    pub apns: Option<ApnsOptions>,
    /// Firebase Cloud Messaging: not used.
    pub fcm: Option<FcmOptions>,
    /// Web Push and UnifiedPush: not used.
    pub web_push: Option<WebPushOptions>,
}

/// How a relay reaches APNs.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ApnsOptions {
    /// The `.p8` file from Apple.
    pub key_file: PathBuf,
    /// That key's id, of 10 characters.
    pub key_id: String,
    /// The team's id, of 10 characters.
    pub team_id: String,
    /// The app's bundle id.
    pub topic: String,
    /// The server: `https://api.push.apple.com`.
    pub url: Option<String>,
}

/// How a relay reaches FCM.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct FcmOptions {
    /// The service account's JSON file, which also names the project and where to get access tokens.
    pub key_file: PathBuf,
    /// The server: `https://fcm.googleapis.com`.
    pub url: Option<String>,
}

/// How a relay sends Web Push.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct WebPushOptions {
    /// The private VAPID key, as PEM or in base64url.
    pub key_file: PathBuf,
    /// A `mailto:` or `https:` address at which push services can reach the operator.
    pub contact: String,
    /// The only hosts that it posts to, such as `ntfy.sh`, `*.push.apple.com` or `push.example:8443`.
    pub hosts: Vec<String>,
}

impl Default for UrgentMail {
    fn default() -> Self {
        let PushBudget { pushes, period_s, phone_gap_s, pushes_per_s_max, .. } =
            PushBudget::default();
        Self {
            url: None,
            token_file: None,
            command: Vec::new(),
            gap_ms: 20,
            pushes,
            period_s,
            phone_gap_s,
            pushes_per_s_max,
            question_text: "Something needs your attention. Please open the app.".into(),
            reminder_text: "Someone you guard is waiting for this phone. Please open the app."
                .into(),
            apns: None,
            fcm: None,
            web_push: None,
        }
    }
}

impl UrgentMail {
    /// Says what is wrong with these settings. With a callback, they need name no other way out.
    pub(in crate::relay) fn check(&self, has_callback: bool) -> Result<(), &'static str> {
        let (apns, fcm, web_push) = (self.apns.as_ref(), self.fcm.as_ref(), self.web_push.as_ref());
        let has_provider = apns.is_some() || fcm.is_some() || web_push.is_some();
        let servers = [apns.and_then(|it| it.url.as_ref()), fcm.and_then(|it| it.url.as_ref())];
        let is_text = |text: &String| !text.trim().is_empty() && text.len() <= 256;
        if self.command.is_empty() && self.url.is_none() && !has_provider && !has_callback {
            Err("`urgent_mail` needs `apns`, `fcm`, `web_push`, a `url` or a `command`")
        } else if self.url.as_deref().is_some_and(|url| web::url(url).is_none()) {
            Err("`url` must start with http:// or https://, and name a host")
        } else if servers.into_iter().flatten().any(|url| web::private_url(url).is_none()) {
            Err("a provider's `url` must start with https://, unless it is on loopback")
        } else if !(1..=60).contains(&self.pushes) {
            Err("`pushes` must be from 1 to 60")
        } else if self.period_s == 0 || self.pushes_per_s_max == 0 {
            Err("`period_s` and `pushes_per_s_max` must be at least 1")
        } else if !is_text(&self.question_text) || !is_text(&self.reminder_text) {
            Err("`question_text` and `reminder_text` must have from 1 to 256 bytes")
        } else {
            apns.map_or(Ok(()), ApnsOptions::check)
                .and(web_push.map_or(Ok(()), WebPushOptions::check))
        }
    }

    /// With its relative paths starting from `folder`.
    pub(in crate::relay) fn within(mut self, folder: &Path) -> Self {
        // A bare name is looked for in `PATH`.
        if let Some(program) = self.command.first_mut().filter(|it| it.contains('/')) {
            *program = folder.join(&program).to_string_lossy().into_owned();
        }
        let files = [
            self.token_file.as_mut(),
            self.apns.as_mut().map(|it| &mut it.key_file),
            self.fcm.as_mut().map(|it| &mut it.key_file),
            self.web_push.as_mut().map(|it| &mut it.key_file),
        ];
        files.into_iter().flatten().for_each(|path| *path = folder.join(&path));
        self
    }

    pub(super) fn budget(&self) -> PushBudget {
        let Self { pushes, period_s, phone_gap_s, pushes_per_s_max, .. } = *self;
        PushBudget { pushes, period_s, phone_gap_s, pushes_per_s_max, ..PushBudget::default() }
    }
}

impl ApnsOptions {
    fn check(&self) -> Result<(), &'static str> {
        let is_id = |id: &str| id.len() == 10 && id.bytes().all(|it| it.is_ascii_alphanumeric());
        if !is_id(&self.key_id) || !is_id(&self.team_id) {
            Err("`key_id` and `team_id` must each have 10 letters or digits")
        } else if self.topic.is_empty() || !self.topic.bytes().all(|it| it.is_ascii_graphic()) {
            Err("`topic` must be the app's bundle id")
        } else {
            Ok(())
        }
    }
}

impl WebPushOptions {
    fn check(&self) -> Result<(), &'static str> {
        if !["mailto:", "https://"].iter().any(|start| self.contact.starts_with(start)) {
            Err("`contact` must start with mailto: or https://")
        } else if !(1..=32).contains(&self.hosts.len()) {
            Err("`hosts` must list from 1 to 32 hosts")
        } else if self.hosts.iter().any(|host| Host::parse(host).is_none()) {
            Err("each of `hosts` must be like ntfy.sh, *.push.apple.com or push.example:8443")
        } else {
            Ok(())
        }
    }
}
