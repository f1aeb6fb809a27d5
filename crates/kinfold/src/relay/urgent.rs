//! Tells a push service which phone to wake, by running the operator's command.

use std::collections::{HashSet, VecDeque};
use std::process::Stdio;
use std::time::Duration;

use kinfold_core::PeerKey;
use serde::{Deserialize, Serialize};
use tokio::process::Command;
use tokio::sync::mpsc;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout};

/// Phones that wait for their command. Further ones are dropped: they wake by themselves later.
const WAITING_MAX: usize = 4096;
/// Phones whose last command is remembered, 80 bytes each. Past it the oldest is forgotten.
const RECENT_MAX: usize = 1 << 16;
/// Commands that run at once.
const RUNNING_MAX: usize = 16;
/// A command that runs longer is killed.
const RUN_MAX: Duration = Duration::from_secs(10);

/// The command that a relay runs when an agreement or recovery waits for a phone that is away.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct UrgentMail {
    /// A program and its arguments, run with no shell. The phone's key in hex is added last.
    pub command: Vec<String>,
    /// The least time between two runs for one phone: 300.
    pub phone_gap_s: u32,
    /// The least time between any two runs: 20.
    pub gap_ms: u32,
}

impl Default for UrgentMail {
    fn default() -> Self {
        Self { command: Vec::new(), phone_gap_s: 300, gap_ms: 20 }
    }
}

impl UrgentMail {
    /// Runs the command for the phones that are sent, until the sender is dropped.
    pub(super) fn start(self) -> mpsc::Sender<PeerKey> {
        let (sender, phones) = mpsc::channel(WAITING_MAX);
        tokio::spawn(self.serve(phones));
        sender
    }

    async fn serve(self, mut phones: mpsc::Receiver<PeerKey>) {
        let Some((program, arguments)) = self.command.split_first() else { return };
        let phone_gap = Duration::from_secs(self.phone_gap_s.into());
        let (mut recent, mut by_age) = (HashSet::new(), VecDeque::<(Instant, PeerKey)>::new());
        let mut running = JoinSet::new();
        while let Some(phone) = phones.recv().await.filter(|_| !phones.is_closed()) {
            while let Some((_, old)) = by_age
                .pop_front_if(|(at, _)| at.elapsed() >= phone_gap || recent.len() >= RECENT_MAX)
            {
                recent.remove(&old);
            }
            if !recent.insert(phone) {
                continue;
            }
            by_age.push_back((Instant::now(), phone));
            if running.len() >= RUNNING_MAX {
                running.join_next().await;
            }
            let mut command = Command::new(program);
            command.args(arguments).arg(phone.to_string());
            running.spawn(run(command, phone));
            sleep(Duration::from_millis(self.gap_ms.into())).await;
        }
    }
}

async fn run(mut command: Command, phone: PeerKey) {
    let status = command.stdin(Stdio::null()).stdout(Stdio::null()).kill_on_drop(true).status();
    match timeout(RUN_MAX, status).await.unwrap_or_else(|late| Err(late.into())) {
        Ok(status) if status.success() => tracing::debug!(?phone, "urgent mail announced"),
        Ok(status) => tracing::warn!(?phone, %status, "the urgent mail command failed"),
        Err(error) => tracing::warn!(?phone, %error, "the urgent mail command failed"),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn the_command_runs_once_for_each_phone() {
        let folder = tempfile::tempdir().unwrap();
        let log = folder.path().join("log");
        let command = ["sh", "-c", r#"echo "$1" >> "$0""#, log.to_str().unwrap()];
        let mail = UrgentMail { command: command.map(String::from).into(), ..Default::default() };
        let sender = mail.start();
        let [ann, bob] = [1, 2].map(|byte| PeerKey([byte; 32]));
        for phone in [ann, ann, ann, bob] {
            sender.send(phone).await.unwrap();
        }
        let logged = |phone: PeerKey| {
            std::fs::read_to_string(&log).unwrap_or_default().matches(&phone.to_string()).count()
        };
        let both = async {
            while logged(ann) == 0 || logged(bob) == 0 {
                sleep(Duration::from_millis(10)).await;
            }
        };
        timeout(Duration::from_secs(60), both).await.unwrap();
        assert_eq!((logged(ann), logged(bob)), (1, 1));
    }
}
