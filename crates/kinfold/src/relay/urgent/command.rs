//! Running the operator's command for each push.

use std::process::Stdio;
use std::sync::Arc;
use std::time::Duration;

use kinfold_core::PeerKey;
use tokio::process::Command;
use tokio::sync::mpsc::Receiver;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use super::{Counts, Queued, WAIT_MAX};

/// Commands that run at once.
const RUNNING_MAX: usize = 16;
/// A command that runs longer is killed.
const RUN_MAX: Duration = Duration::from_secs(10);

/// Runs `words` for the pushes that are queued, until the queue's sender is dropped.
pub async fn serve(
    words: Vec<String>,
    gap: Duration,
    mut queue: Receiver<Queued>,
    counts: Arc<Counts>,
) {
    let Some((program, arguments)) = words.split_first() else { return };
    let mut running = JoinSet::new();
    while let Some((push, planned)) = queue.recv().await.filter(|_| !queue.is_closed()) {
        if planned.elapsed() > WAIT_MAX {
            counts.note(1, false);
            continue;
        }
        if running.len() >= RUNNING_MAX {
            running.join_next().await;
        }
        let (mut command, counts) = (Command::new(program), counts.clone());
        command.args(arguments).arg(push.phone.to_string());
        running.spawn(async move { counts.note(1, run(command, push.phone).await) });
        sleep(gap).await;
    }
}

/// Says whether it succeeded.
async fn run(mut command: Command, phone: PeerKey) -> bool {
    let status = command.stdin(Stdio::null()).stdout(Stdio::null()).kill_on_drop(true).status();
    match timeout(RUN_MAX, status).await.unwrap_or_else(|late| Err(late.into())) {
        Ok(status) if status.success() => return true,
        Ok(status) => tracing::warn!(?phone, %status, "the urgent mail command failed"),
        Err(error) => tracing::warn!(?phone, %error, "the urgent mail command failed"),
    }
    false
}
