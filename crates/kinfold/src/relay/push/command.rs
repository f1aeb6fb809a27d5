//! Running the operator's command for each push.

use std::io;
use std::process::{ExitStatus, Stdio};
use std::time::Duration;

use kinfold_core::{PUSH_REQUEST_MS, PushFate};
use rustix::process::{Pid, Signal, kill_process_group, test_kill_process_group};
use tokio::process::Command;
use tokio::sync::mpsc::Receiver;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout_at};

use super::queue::Queued;

/// Commands that run at once.
const RUNNING_MAX: usize = 16;
/// A command that runs longer is killed, with all that it has started.
const RUN_MAX: Duration = Duration::from_millis(PUSH_REQUEST_MS);
/// How often the relay looks whether what a command left running has ended.
const GROUP_POLL: Duration = Duration::from_millis(20);

/// Runs `words` for the pushes that are queued, until the queue's sender is dropped.
pub async fn serve(words: Vec<String>, gap: Duration, mut queue: Receiver<Queued>) {
    let Some((program, arguments)) = words.split_first() else { return };
    let mut running = JoinSet::new();
    while let Some(queued) = queue.recv().await.filter(|_| !queue.is_closed()) {
        if running.len() >= RUNNING_MAX {
            running.join_next().await;
        }
        if queued.may_leave() {
            let mut command = Command::new(program);
            command.args(arguments).arg(queued.push.phone.to_string());
            running.spawn(run(command, queued));
            sleep(gap).await;
        }
    }
}

/// One that fails may have sent its push first.
async fn run(command: Command, mut queued: Queued) {
    queued.fate = PushFate::Unknown;
    let phone = queued.push.phone;
    match run_for(RUN_MAX, command).await {
        Ok(status) if status.success() => queued.fate = PushFate::Delivered,
        Ok(status) => tracing::warn!(?phone, %status, "the urgent mail command failed"),
        Err(error) => tracing::warn!(?phone, %error, "the urgent mail command failed"),
    }
}

/// Returns once the command and all that it started have ended, or are killed at `limit`.
async fn run_for(limit: Duration, mut command: Command) -> io::Result<ExitStatus> {
    let deadline = Instant::now() + limit;
    let mut child = command.stdin(Stdio::null()).stdout(Stdio::null()).process_group(0).spawn()?;
    let mut group = Group(child.id().and_then(|id| Pid::from_raw(id.cast_signed())));
    let status = timeout_at(deadline, child.wait()).await??;
    while group.is_running() && Instant::now() < deadline {
        sleep(GROUP_POLL).await;
    }
    Ok(status)
}

/// A command's processes, which are killed when this is dropped.
struct Group(Option<Pid>);

impl Group {
    /// Once the group is empty it is forgotten, since another may then get its number.
    fn is_running(&mut self) -> bool {
        self.0 = self.0.filter(|group| test_kill_process_group(*group).is_ok());
        self.0.is_some()
    }
}

impl Drop for Group {
    fn drop(&mut self) {
        self.0.map(|group| kill_process_group(group, Signal::KILL));
    }
}

#[cfg(test)]
mod tests {
    use std::io::Read;

    use super::*;

    #[tokio::test]
    async fn what_a_command_has_started_ends_with_it() {
        for script in ["sleep 1000; exit 1", "sleep 1000 &"] {
            let (mut reader, writer) = io::pipe().unwrap();
            let mut command = Command::new("sh");
            command.args(["-c", script]).stderr(writer);
            run_for(Duration::from_millis(200), command).await.ok();
            let end = tokio::task::spawn_blocking(move || reader.read(&mut [0]));
            let end = tokio::time::timeout(Duration::from_secs(60), end).await;
            assert!(matches!(end, Ok(Ok(Ok(0)))), "{script}");
        }
    }
}
