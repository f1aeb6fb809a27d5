//! `link`, on a guardian, and `recover`, on the new phone.

use indicatif::HumanBytes;
use kinfold::{OperationId, OperationState, Phase, RecoveryLink, RecoveryProgress, Role};
use serde_json::json;

use super::{journal_of, operations};
use crate::arguments::Globals;
use crate::control::Client;
use crate::failure::{Kind, Result};
use crate::input;
use crate::output::{Output, Report, table, word};

const READ_HINT: &str =
    "You can read already: give --restored to `get`, `list`, `contexts` or `export`.";

#[derive(clap::Args)]
pub struct Link {
    /// Their name or identity
    owner: String,
}

impl Link {
    pub fn run(self, globals: &Globals) -> Result<Report> {
        let mut phone = globals.phone()?;
        let journal = journal_of(&mut phone, Some(&self.owner))?.journal;
        let link = phone.recovery_link(journal)?;
        let RecoveryLink { identity, owner, generation, .. } = &link;
        let json = json!({
            "link": link.to_string(), "identity": identity, "owner": owner, "generation": generation,
        });
        Ok(Report::new(json).line(&link).hint(format!(
            "Send this to {owner}, to run `kinfold recover` on. It is of generation {generation}."
        )))
    }
}

#[derive(clap::Args)]
pub struct Recover {
    /// A guardian's recovery link: the text, a file, or - for standard input. Leave it out to resume
    link: Vec<String>,
    /// Stay online until everything is restored. Stopping loses nothing
    #[arg(long, short)]
    wait: bool,
    /// If the phone has been in other hands since it asked: let its pending saves become orphans
    #[arg(long)]
    disown_pending: bool,
}

impl Recover {
    pub fn run(self, globals: &Globals) -> Result<Report> {
        let link = input::token_if_given(&self.link)?;
        let mut phone = globals.phone()?;
        if self.disown_pending {
            phone.disown_pending()?;
        }
        let id = if let Some(link) = link {
            let (id, request) = phone.recover(link)?;
            operations::state(&mut phone, id)?;
            let (text, code) = (request.to_string(), request.code());
            let json =
                json!({ "request": text, "id": request.id(), "code": code, "operation": id });
            let report = Report::new(json).line(text).hint(format!(
                "Send this request to each guardian, and read them its code by voice: {code}"
            ));
            if !self.wait {
                return Ok(report.hint("Then run `kinfold recover --wait`."));
            }
            globals.output.show(report)?;
            id
        } else {
            let none = Kind::NotFound.because("no recovery has begun; pass a guardian's link");
            phone.recovery()?.ok_or(none)?
        };
        if self.wait {
            wait(&mut phone, globals.output, id)?;
        }
        // It may end between the two calls, and then has a state but no progress.
        let progress = phone.recovery_progress();
        let state = operations::state(&mut phone, id)?;
        let mut json = operations::to_json(id, &state);
        if let OperationState::Done(_) = state {
            let status = journal_of(&mut phone, None)?;
            if matches!(
                status.phase,
                Phase::Removed | Phase::SeatLost | Phase::Invited | Phase::Deleted
            ) {
                let why = "its recovery was done, but this phone is no longer a device of that \
                           identity: see `kinfold status`";
                return Err(Kind::Refused.because(why));
            }
            json["identity"] = json!(status.identity);
            json["unreadable_facts"] = json!(status.unreadable_facts);
            let devices = status.members.iter().filter(|member| member.role == Role::Device);
            let line = match devices.count() {
                1 => format!("Recovered. This phone is now {}'s only device.", status.owner),
                _ => format!("Recovered. This phone is one of {}'s devices.", status.owner),
            };
            return Ok(Report::new(json)
                .line(line)
                .lines(super::status::unreadable(&status))
                .hint("Did you guard anyone? See `kinfold wards`."));
        }
        let progress = progress?;
        json["progress"] = json!(progress);
        let left = HumanBytes(progress.expected_bytes.saturating_sub(progress.restored_bytes));
        Ok(Report::new(json)
            .line(format!("Recovering: {progress}."))
            .lines((progress.declines > 0).then(|| format!("{} declined.", progress.declines)))
            .lines(steps(&progress))
            .hint_if(progress.whole, READ_HINT)
            .hint_if(
                progress.large_values_wait,
                format!(
                    "About {left} are left: run `sync` by itself, or `serve` without --metered."
                ),
            )
            .hint_if(phone.is_alone(), "Run `kinfold recover --wait` to go on."))
    }
}

/// Whom to call.
fn steps(progress: &RecoveryProgress) -> Vec<String> {
    let rows = progress.guardians.iter().map(|it| [it.name.clone(), word(it.step)]);
    if progress.guardians.is_empty() { Vec::new() } else { table(["GUARDIAN", "LAST STEP"], rows) }
}

fn wait(phone: &mut Client, output: Output, id: OperationId) -> Result<()> {
    let approvals = output.count_bar("Guardians who approve", 0);
    let (mut restored, mut was_whole) = (None, false);
    phone.wait_until(output, |phone| {
        if let OperationState::Done(_) = operations::state(phone, id)? {
            return Ok(Ok(()));
        }
        let progress = match phone.recovery_progress() {
            // It ended between the two calls, and the next look will say how.
            Err(failure) if failure.kind == Kind::NotFound => return Ok(Err(failure.message)),
            progress => progress?,
        };
        if progress.committed {
            approvals.finish_and_clear();
            let bar = restored.get_or_insert_with(|| output.bytes_bar("Restoring", 0));
            bar.set_length(progress.expected_bytes.max(progress.restored_bytes));
            bar.set_position(progress.restored_bytes);
            if progress.whole && !std::mem::replace(&mut was_whole, true) {
                bar.suspend(|| output.hint(READ_HINT));
            }
        } else {
            approvals.set_length(progress.threshold as u64);
            approvals.set_position(progress.approvals as u64);
        }
        Ok(Err(progress.to_string()))
    })
}
