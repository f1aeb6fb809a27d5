//! Being online: `serve`, `sync` and `watch`.

use std::io::{self, IsTerminal};
use std::time::{Duration, Instant};

use indicatif::{HumanBytes, HumanDuration};
use kinfold::{Cause, Event, Notice, SyncReport};
use serde_json::json;
use tokio::signal::unix::{SignalKind, signal};
use tracing_subscriber::EnvFilter;

use super::{operations, space, status};
use crate::arguments::Globals;
use crate::control::{Client, Host};
use crate::failure::{Kind, Result};
use crate::input;
use crate::log::{Drain, Log};
use crate::output::{Output, Report, counted, reasons};

// How a process that runs until it is stopped logs and stops. As a doc comment, this would replace
// the help of each command that has it.
#[derive(clap::Args)]
pub struct Daemon {
    /// Also stop when standard input ends, and so when a parent that holds it dies
    #[arg(long)]
    until_stdin_ends: bool,
}

impl Daemon {
    /// Sends logs to standard error, filtered by `KINFOLD_LOG`. Keep the result until the end.
    pub fn log(&self, output: Output) -> Result<Drain> {
        let (log, drain) = Log::start(io::stderr())?;
        // The S3 client would log each try again, twice a second for as long as the bucket is down.
        let level = if output.quiet { "warn" } else { "info,object_store=warn" };
        let filter = EnvFilter::try_from_env("KINFOLD_LOG").unwrap_or_else(|_| level.into());
        let logs =
            tracing_subscriber::fmt().with_env_filter(filter).with_writer(move || log.clone());
        // It would report a failed write on standard error too, and panic when that fails.
        let logs = logs.log_internal_errors(false);
        if output.json {
            logs.json().init();
        } else {
            logs.with_ansi(io::stderr().is_terminal()).init();
        }
        Ok(drain)
    }

    /// Prints `ready`, and returns when the process is told to stop or its node has `stopped`.
    pub async fn run(
        &self,
        output: Output,
        ready: Report,
        stopped: impl Future<Output = kinfold::Result<()>>,
    ) -> Result<()> {
        let mut terminate = signal(SignalKind::terminate())?;
        let mut interrupt = signal(SignalKind::interrupt())?;
        let (reading, ended) = tokio::sync::oneshot::channel::<()>();
        if self.until_stdin_ends {
            std::thread::spawn(move || {
                (io::copy(&mut io::stdin(), &mut io::sink()), reading.send(()))
            });
        }
        output.show(ready)?;
        tokio::select! {
            _ = terminate.recv() => {}
            _ = interrupt.recv() => {}
            ended = stopped => {
                ended?;
                return Err(Kind::Failed.because("the node stopped by itself"));
            }
            _ = ended, if self.until_stdin_ends => {}
        }
        Ok(())
    }
}

#[derive(clap::Args)]
pub struct Serve {
    /// The link is metered, so let large values wait
    #[arg(long)]
    metered: bool,
    #[command(flatten)]
    daemon: Daemon,
}

impl Serve {
    pub fn run(self, globals: &Globals) -> Result<()> {
        let _drain = self.daemon.log(globals.output)?;
        let host = Host::serve(&globals.home()?, globals.timeout)?;
        host.runtime.block_on(async {
            // First, because a call that shares its flush with a wake can meet the wake's damage.
            let card = host.phone.card().await?;
            host.phone.set_metered(self.metered).await?;
            host.phone.connect().await?;
            let json = json!({ "name": card.name, "phone": card.contact.key });
            let ready = Report::new(json).line(format!("Serving {}.", card.name));
            let mut events = host.phone.events();
            let stopped = async {
                while let Some(event) = events.next().await {
                    match event {
                        Notice::Event(Event::SpaceLow { used_bytes, quota_bytes }) => {
                            tracing::warn!(used_bytes, quota_bytes, "the journal is nearly full");
                        }
                        Notice::Event(Event::YesesNeeded { code }) => {
                            tracing::warn!("{}", status::yeses_needed(&code))
                        }
                        _ => {}
                    }
                }
                host.phone.close().await
            };
            self.daemon.run(globals.output, ready, stopped).await?;
            Ok(host.phone.close().await?)
        })
    }
}

#[derive(clap::Args)]
pub struct Sync {
    /// End the wake after this long, even with work left
    #[arg(long, value_name = "TIME", value_parser = input::duration, default_value = "5m")]
    at_most: Duration,
    /// Also ask the guardians, and wait until a quorum has shown that no acknowledged save is missing
    #[arg(long)]
    complete: bool,
}

impl Sync {
    pub fn run(self, globals: &Globals) -> Result<Report> {
        let mut phone = globals.phone()?;
        let spinner = globals.output.spinner("Syncing");
        spinner.enable_steady_tick(Duration::from_millis(100));
        let at_most = self.at_most.min(globals.timeout.unwrap_or(Duration::MAX));
        let wake = if self.complete { phone.sync_complete(at_most) } else { phone.sync(at_most) }?;
        let done = format!(
            "{} stored, {} received, {} sent",
            counted(wake.facts_stored, "fact"),
            HumanBytes(wake.traffic.received_bytes),
            HumanBytes(wake.traffic.sent_bytes),
        );
        let full = wake.shortfalls.iter().any(|shortfall| shortfall.cause == Cause::Full);
        let mut json = json!(wake);
        json["full"] = full.into();
        // A failure to read this is no failure of the wake.
        let code = space::release_code(&mut phone).unwrap_or_default();
        code.iter().for_each(|code| globals.output.hint(&status::yeses_needed(code)));
        json["release_code"] = json!(code);
        if wake.caught_up && wake.traffic.received_bytes == 0 {
            let line = "Nothing to sync: this phone has no seat in a founded identity.";
            return Ok(Report::new(json).line(line));
        } else if wake.caught_up {
            let left = format!("Not with every relay: {}.", reasons(&wake.excused));
            let report = Report::new(json).line(format!("{}: {done}.", reach(&wake)));
            let report = report.lines((!wake.excused.is_empty()).then_some(left));
            return Ok(report.lines(way_out_of_copy(&mut phone, &wake).map(String::from)));
        }
        spinner.finish_and_clear();
        globals.output.show(Report::new(json).line(format!("Not caught up: {done}.")))?;
        let is_refusal = |cause| matches!(cause, Cause::NoPass | Cause::Banned | Cause::Draft);
        let mut own = wake.shortfalls.iter().filter(|it| it.peer.is_none());
        let kind = match full {
            _ if own.any(|it| it.cause == Cause::DiskFull) => Kind::Failed,
            _ if wake.shortfalls.iter().all(|it| is_refusal(it.cause)) => Kind::Refused,
            true => Kind::Full,
            false => Kind::Busy,
        };
        Err(kind.because(reasons(&wake.shortfalls)))
    }
}

/// A copy of a draft cannot know whether its original has founded the identity, but its user can.
fn way_out_of_copy(phone: &mut Client, wake: &SyncReport) -> Option<&'static str> {
    let own = super::own_journal(phone).ok()?;
    wake.excused.iter().find(|it| it.cause == Cause::Denied && it.journals.contains(&own))?;
    let status = phone.status(own).ok()?;
    (status.phase == kinfold::Phase::SeatLost && status.identity.is_none()).then_some(
        "This phone was put back from a copy. If its identity was never founded, run \
         `kinfold export-stale` and then `kinfold abandon`.",
    )
}

/// How far a wake that has caught up is known to have come.
fn reach(wake: &SyncReport) -> String {
    let level = match wake.level.len() {
        1 => "Level with 1 mailbox".into(),
        count => format!("Level with {count} mailboxes"),
    };
    let Some(complete) = wake.complete_as_of else { return level };
    let age = HumanDuration(Duration::from_secs(complete.age_s.min(1 << 40)));
    let but = if complete.lacks_large_values { " but for large values" } else { "" };
    format!("{level}, complete{but} as of {age} ago")
}

pub fn watch(globals: &Globals) -> Result<()> {
    let mut phone = Client::open_shared(&globals.home()?, globals.timeout)?;
    phone.connect()?;
    let ready = Report::new(json!({ "event": "watching" })).hint("Watching. Press Ctrl-C to stop.");
    globals.output.show(ready)?;
    let start = Instant::now();
    while globals.timeout.is_none_or(|timeout| start.elapsed() < timeout) {
        for notice in phone.notices(Duration::from_millis(200))? {
            globals.output.show(report(&mut phone, notice)?)?;
        }
    }
    Ok(())
}

fn report(phone: &mut Client, notice: Option<Event>) -> Result<Report> {
    let (event, journal, text) = match notice {
        None | Some(Event::Changed(None)) => {
            return Ok(
                Report::new(json!({ "event": "missed" })).line("some changes are not listed")
            );
        }
        Some(Event::Changed(Some(keys))) => {
            let lines = keys.iter().map(|key| match key.context.as_str() {
                "" => format!("changed {}", key.name),
                context => format!("changed {} in {context}", key.name),
            });
            return Ok(Report::new(json!({ "event": "changed", "keys": keys })).lines(lines));
        }
        Some(Event::Operation(id, state)) => {
            let mut json = operations::to_json(id, &state);
            json["event"] = "operation".into();
            let line = format!("operation {} is {}", id.0, operations::describe(&state));
            return Ok(Report::new(json).line(line));
        }
        Some(Event::CompactionWaits) => {
            let line = "overwritten and deleted values wait to be dropped: see `kinfold space`";
            return Ok(Report::new(json!({ "event": "compaction_waits" })).line(line));
        }
        Some(Event::SpaceLow { used_bytes, quota_bytes }) => {
            let json = json!({ "event": "space_low", "used_bytes": used_bytes, "quota_bytes": quota_bytes });
            let line = format!(
                "the journal holds {used_bytes} of {quota_bytes} bytes: see `kinfold space`"
            );
            return Ok(Report::new(json).line(line));
        }
        Some(Event::YesesNeeded { code }) => {
            let line = status::yeses_needed(&code);
            return Ok(Report::new(json!({ "event": "yeses_needed", "code": code })).line(line));
        }
        Some(Event::RecoveryWhole) => {
            let line = "the recovery has all the data: read it with --restored";
            return Ok(Report::new(json!({ "event": "recovery_whole" })).line(line));
        }
        Some(Event::DeletionWaits) => {
            let line =
                "this identity is to be DELETED: `kinfold status` says when, and how to keep it";
            return Ok(Report::new(json!({ "event": "deletion_waits" })).line(line));
        }
        Some(Event::GuardiansLost(margin)) => {
            let json = json!({ "event": "guardians_lost", "margin": margin });
            return Ok(Report::new(json).lines(super::care::advice(margin).map(String::from)));
        }
        Some(Event::Leaving(phone)) => {
            let line = format!("the removal of device {phone:.12} waits: see `kinfold status`");
            return Ok(Report::new(json!({ "event": "leaving", "phone": phone })).line(line));
        }
        Some(Event::Deleted(journal)) => ("deleted", journal, "the identity has been deleted"),
        Some(Event::Settled(journal)) => ("settled", journal, "more facts are settled"),
        Some(Event::Held(journal, _)) => ("held", journal, "more facts are held"),
        Some(Event::Committed { journal, .. }) => ("committed", journal, "a new epoch began"),
        Some(Event::Asked(journal)) => ("asked", journal, "the requests changed"),
        Some(Event::SeatLost(journal)) => ("seat_lost", journal, "this phone needs a new seat"),
        Some(Event::Revoked(journal)) => ("revoked", journal, "a removed phone no longer counts"),
        Some(Event::Halted(journal)) => ("halted", journal, "there are two commits on one state"),
    };
    // The disk may be failing, or the journal gone by now. Neither ends a watch.
    let Ok(status) = phone.status(journal) else { return report(phone, None) };
    let json = json!({
        "event": event, "journal": journal, "owner": status.owner, "epoch": status.epoch,
        "pending_facts": status.pending_facts,
    });
    Ok(Report::new(json).line(format!("{}: {text}", status.owner)))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_event_whose_status_cannot_be_read_is_reported_as_missed() {
        let home = tempfile::tempdir().unwrap();
        std::fs::write(home.path().join("phone.toml"), "name = 'ann'").unwrap();
        let mut phone = Client::open(home.path(), None).unwrap();
        let journal = "7".repeat(64).parse().unwrap();
        assert!(phone.status(journal).is_err());
        let report = report(&mut phone, Some(Event::Settled(journal))).unwrap();
        assert!(report.json.contains("missed"));
    }
}
