//! Changes that the guardians must agree on.

use kinfold::{Holdup, Member, Operation, OperationId, OperationState, Phase, Role, Status};
use serde_json::{Value, json};

use super::people::{Admit, Rules, acceptance_json, choose_admitted, expiry};
use super::{SYNC_HINT, holdups, journal_of, requests, status};
use crate::arguments::Globals;
use crate::control::Client;
use crate::failure::{Kind, Result};
use crate::input;
use crate::output::{Output, Report, word};

#[derive(clap::Args)]
pub struct Waiting {
    /// Stay online until it is done or refused
    #[arg(long, short)]
    wait: bool,
}

impl Waiting {
    pub fn run(self, globals: &Globals, operation: Operation) -> Result<Report> {
        self.propose(&mut globals.phone()?, globals, operation)
    }

    fn propose(self, phone: &mut Client, globals: &Globals, what: Operation) -> Result<Report> {
        let needs_people = matches!(
            what,
            Operation::SetHolders(_)
                | Operation::Compact
                | Operation::Delete
                | Operation::DeleteFinally
        );
        let cancels = matches!(what, Operation::CancelCompactions | Operation::CancelDeletion);
        let id = phone.propose(what)?;
        if needs_people {
            globals.output.hint("Your guardians must say yes. Read each of them its code, which `kinfold requests` shows once it is proposed.");
        }
        let report = follow(phone, globals, id, self.wait)?;
        if cancels { busy_if_late(phone, globals, report) } else { Ok(report) }
    }
}

#[derive(clap::Args)]
pub struct DeleteAccount {
    /// Keep an identity whose deletion is waiting
    #[arg(long)]
    cancel: bool,
    /// Consent now to the end of the wait, so that this app can be removed
    #[arg(long = "final", conflicts_with = "cancel")]
    is_final: bool,
    #[command(flatten)]
    waiting: Waiting,
}

impl DeleteAccount {
    pub fn run(self, globals: &Globals) -> Result<Report> {
        let (operation, advice) = match (self.cancel, self.is_final) {
            (true, _) => return self.waiting.run(globals, Operation::CancelDeletion),
            (_, true) => (
                Operation::DeleteFinally,
                "This device has consented, so remove the app once the operation is done. A cancel can now come too late.",
            ),
            _ => (
                Operation::Delete,
                "Each device must sync after those days, or run `kinfold delete-account --final` now. Otherwise your guardians are asked again.",
            ),
        };
        Ok(self.waiting.run(globals, operation)?.hint(
            "All data goes for good 30 days after their yeses. Until then `kinfold export` saves a copy, and `kinfold delete-account --cancel` keeps the identity.",
        ).hint(advice))
    }
}

#[derive(clap::Args)]
pub struct Devices {
    #[command(subcommand)]
    change: Option<DeviceChange>,
}

#[derive(clap::Subcommand)]
enum DeviceChange {
    /// Seat a phone that accepted an invitation to be a device
    Add {
        #[command(flatten)]
        admit: Admit,
        #[command(flatten)]
        waiting: Waiting,
    },
    /// Remove a device, which also changes the data key and ends its seats as a guardian
    Remove {
        /// Its name or phone id. The id of a phone that is no device stops its pending additions
        device: String,
        #[command(flatten)]
        waiting: Waiting,
    },
}

impl Devices {
    pub fn run(self, globals: &Globals) -> Result<Report> {
        match self.change {
            None => list(&mut globals.phone()?, |role| role == Role::Device),
            Some(DeviceChange::Add { admit, waiting }) => {
                let (mut phone, acceptance, _) = admit.admit(globals, Some(Role::Device))?;
                waiting.propose(&mut phone, globals, Operation::AddDevice(acceptance.phone()))
            }
            Some(DeviceChange::Remove { device, waiting }) => {
                let phone = &mut globals.phone()?;
                let chosen = choose_member(phone, "device", &device, |r| r == Role::Device);
                let (device, first) = match chosen {
                    // This phone may have yet to hear of that one.
                    Err(unknown) if unknown.kind == Kind::NotFound => (
                        device.trim().parse().map_err(|_| unknown)?,
                        "This phone knows no such device. If that phone is none, each addition of it that has been asked for is refused.\n",
                    ),
                    chosen => (chosen?.phone, ""),
                };
                Ok(waiting.propose(phone, globals, Operation::RemoveDevice(device))?.hint(format!(
                    "{first}If that phone guards anyone, those seats end too, and their owners must seat it or another phone again: see `kinfold wards`.",
                )))
            }
        }
    }
}

#[derive(clap::Args)]
pub struct Guardians {
    #[command(subcommand)]
    change: Option<GuardianChange>,
}

#[derive(clap::Subcommand)]
enum GuardianChange {
    /// Change the holders or the rules, in one step
    #[command(arg_required_else_help = true)]
    Change {
        /// Seat someone admitted, in the role that they accepted. Repeat it for each
        #[arg(long, value_name = "WHO")]
        add: Vec<String>,
        /// Remove a guardian or friend. Repeat it for each
        #[arg(long, value_name = "WHO")]
        remove: Vec<String>,
        #[command(flatten)]
        rules: Rules,
        #[command(flatten)]
        waiting: Waiting,
    },
    /// Deal fresh shares to the same guardians
    Deal(Waiting),
}

impl Guardians {
    pub fn run(self, globals: &Globals) -> Result<Report> {
        let phone = &mut globals.phone()?;
        let holds = |role| role != Role::Device;
        let Some(change) = self.change else { return list(phone, holds) };
        // A change names all the holders, so one that is queued could undo the one before it.
        if let Some((OperationId(id), _)) = open(phone)?.first() {
            let message = format!("operation {id} is still open; wait for it, or cancel it");
            return Err(Kind::Busy.because(message));
        }
        let mut holders = phone.holders()?;
        let waiting = match change {
            GuardianChange::Deal(waiting) => waiting,
            GuardianChange::Change { add, remove, rules, waiting } => {
                let guardians_before = holders.guardians.len();
                let mut admitted = phone.admitted()?;
                admitted.retain(|acceptance| holds(acceptance.role()));
                let added: Result<Vec<_>> =
                    add.iter().map(|who| choose_admitted(who, &admitted)).collect();
                let added = added?;
                let mut unseated: Vec<_> = added.iter().map(|one| one.phone()).collect();
                for who in &remove {
                    unseated.push(choose_member(phone, "guardian or friend", who, holds)?.phone);
                }
                holders.guardians.retain(|guardian| !unseated.contains(guardian));
                holders.friends.retain(|friend| !unseated.contains(friend));
                for acceptance in added {
                    match acceptance.role() {
                        Role::Guardian => holders.guardians.push(acceptance.phone()),
                        _ => holders.friends.push(acceptance.phone()),
                    }
                }
                rules.apply(&mut holders, guardians_before);
                waiting
            }
        };
        for acceptance in phone.admitted()? {
            if acceptance.role() == Role::Guardian
                && holders.guardians.contains(&acceptance.phone())
            {
                let name = acceptance.name();
                globals.output.hint(&format!(
                    "{name:?} gets a new seat, so the change waits for their phone."
                ));
            }
        }
        globals.output.hint(
            "Ask every guardian to sync: the change waits up to two weeks for one who stays and does not.",
        );
        waiting.propose(phone, globals, Operation::SetHolders(holders))
    }
}

#[derive(clap::Args)]
pub struct Operations {
    #[command(subcommand)]
    action: Option<Action>,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Stay online until an operation is done or refused
    Wait { id: u64 },
    /// Give up an operation. One that guardians have seen may still win
    Cancel { id: u64 },
}

impl Operations {
    pub fn run(self, globals: &Globals) -> Result<Report> {
        let phone = &mut globals.phone()?;
        match self.action {
            None => {
                let all = phone.operations()?;
                let holdups = phone.waits_for(None)?;
                let (json, lines) = listing(&all, &holdups);
                Ok(Report::new(json!({ "operations": json, "waits_for": holdups })).lines(lines))
            }
            Some(Action::Wait { id }) => follow(phone, globals, OperationId(id), true),
            Some(Action::Cancel { id }) => {
                let json = json!({ "operation": id, "state": "cancelled" });
                let line =
                    format!("Cancelled operation {id}. If it was published, it may still win.");
                may_cancel(phone, globals, |phone| phone.cancel(OperationId(id)), json, &line)
            }
        }
    }
}

/// Makes a `call` that may queue a cancel, and reports `json` and `line`.
pub fn may_cancel(
    phone: &mut Client,
    globals: &Globals,
    call: impl FnOnce(&mut Client) -> Result<()>,
    json: Value,
    line: &str,
) -> Result<Report> {
    let last = phone.operations()?.into_iter().map(|(id, _)| id.0).max();
    call(phone)?;
    let report = with_lateness(phone, json)?.line(line);
    let has_cancelled = open(phone)?.iter().any(|(id, _)| Some(id.0) > last);
    if has_cancelled { busy_if_late(phone, globals, report) } else { Ok(report) }
}

/// A cancel that may come too late has not succeeded until it is committed. Its report is still shown.
fn busy_if_late(phone: &mut Client, globals: &Globals, report: Report) -> Result<Report> {
    if !is_cancel_late(phone)? {
        return Ok(report);
    }
    globals.output.show(report)?;
    Err(Kind::Busy
        .because("the cancel is queued, but may be too late until the guardians have committed it"))
}

/// A report of `json` that also says so if this device has cancelled after its own consent.
fn with_lateness(phone: &mut Client, mut json: Value) -> Result<Report> {
    let is_late = is_cancel_late(phone)?;
    json["cancel_may_be_late"] = is_late.into();
    Ok(Report::new(json).lines(is_late.then(|| status::LATE_CANCEL.into())))
}

fn is_cancel_late(phone: &mut Client) -> Result<bool> {
    let Some(own) = phone.own_journal()? else { return Ok(false) };
    Ok(phone.status(own)?.cancel_may_be_late)
}

/// The operations that are neither done nor refused.
pub fn open(phone: &mut Client) -> Result<Vec<(OperationId, OperationState)>> {
    let mut open = phone.operations()?;
    open.retain(|(_, s)| !matches!(s, OperationState::Done(_) | OperationState::Refused(_)));
    Ok(open)
}

/// The state of operation `id`. A refusal is a failure.
pub fn state(phone: &mut Client, id: OperationId) -> Result<OperationState> {
    match phone.operations()?.into_iter().find(|(other, _)| *other == id) {
        None => Err(Kind::NotFound.because(format!("no operation is {}", id.0))),
        Some((_, OperationState::Refused(why))) => {
            Err(Kind::Refused.because(format!("refused: {why}")))
        }
        Some((_, state)) => Ok(state),
    }
}

/// Each of `operations` with what it waits for, and then what other devices' waits do.
pub fn listing(
    operations: &[(OperationId, OperationState)],
    all: &[Holdup],
) -> (Vec<Value>, Vec<String>) {
    let (mut json, mut lines) = (Vec::new(), Vec::new());
    for (id, state) in operations {
        let mut one = to_json(*id, state);
        one["waits_for"] = json!(holdups::of(all, Some(*id)));
        json.push(one);
        lines.push(format!("Operation {} is {}.", id.0, describe(state)));
        lines.extend(holdups::lines(all, Some(*id)));
    }
    let mut others = all.to_vec();
    others.retain(|it| operations.iter().all(|(id, _)| it.operation != Some(*id)));
    others.iter_mut().for_each(|it| it.operation = None);
    lines.extend(holdups::lines(&others, None));
    (json, lines)
}

pub fn to_json(id: OperationId, state: &OperationState) -> Value {
    let (name, prior, why) = match state {
        OperationState::Queued => ("queued", None, None),
        OperationState::Proposed(prior) => ("proposed", Some(prior), None),
        OperationState::Committed(prior) => ("committed", Some(prior), None),
        OperationState::Done(prior) => ("done", Some(prior), None),
        OperationState::Refused(why) => ("refused", None, Some(why)),
    };
    json!({ "operation": id, "state": name, "prior": prior, "why": why })
}

pub fn describe(state: &OperationState) -> String {
    match state {
        OperationState::Queued => "queued".into(),
        OperationState::Proposed(_) => "proposed".into(),
        OperationState::Committed(_) => "committed".into(),
        OperationState::Done(_) => "done".into(),
        OperationState::Refused(why) => format!("refused: {why}"),
    }
}

fn follow(phone: &mut Client, globals: &Globals, id: OperationId, wait: bool) -> Result<Report> {
    if wait {
        if is_cancel_late(phone)? {
            globals.output.hint(status::LATE_CANCEL);
        }
        let spinner = globals.output.spinner("Waiting for guardians");
        let mut shown = Vec::new();
        phone.wait_until(globals.output, |phone| {
            spinner.tick();
            // This command may have the phone to itself, so it shows the codes to read out.
            let own = phone.own_journal()?;
            for question in phone.questions()? {
                if Some(question.journal) == own && !shown.contains(&question.id) {
                    let line = format!("{}. Code: {}", requests::subject(&question), question.code);
                    let Output { json, quiet } = globals.output;
                    spinner.suspend(|| globals.output.hint(&line));
                    // These drop advice, and no other command can get the code meanwhile.
                    if (json || quiet) && phone.is_alone() {
                        let mut asked = to_json(id, &state(phone, id)?);
                        asked["code"] = question.code.into();
                        globals.output.show(Report::new(asked).line(line))?;
                    }
                    shown.push(question.id);
                }
            }
            Ok(match state(phone, id)? {
                OperationState::Done(_) => Ok(()),
                state => {
                    let why =
                        Vec::from_iter(phone.waits_for(Some(id))?.iter().map(holdups::describe));
                    Err(format!(
                        "operation {} is {}, and {}",
                        id.0,
                        describe(&state),
                        why.join(". It ")
                    ))
                }
            })
        })?;
    }
    let (mut json, lines) = listing(&[(id, state(phone, id)?)], &phone.waits_for(Some(id))?);
    Ok(with_lateness(phone, json.remove(0))?
        .lines(lines)
        .hint_if(!wait && phone.is_alone(), SYNC_HINT))
}

/// The seats whose role is `wanted`, and the admitted phones that wait for one.
fn list(phone: &mut Client, wanted: impl Fn(Role) -> bool) -> Result<Report> {
    let mut status = with_roster(phone)?;
    status.members.retain(|member| wanted(member.role));
    let mut admitted = phone.admitted()?;
    admitted.retain(|acceptance| wanted(acceptance.role()));
    let unseated = admitted.iter().map(|one| {
        format!(
            "Admitted as a {}, not seated: {} ({:.12}), whose acceptance {}",
            word(one.role()),
            one.name(),
            one.phone(),
            expiry(one),
        )
    });
    let json = json!({
        "members": status.members, "threshold": status.threshold, "wait_s": status.wait_s,
        "admitted": admitted.iter().map(acceptance_json).collect::<Vec<_>>(),
    });
    Ok(Report::new(json).lines(status::members(&status)).lines(unseated))
}

/// The status of the phone's own journal, unless it leaves the roster out.
fn with_roster(phone: &mut Client) -> Result<Status> {
    let status = journal_of(phone, None)?;
    if status.epoch.is_none() && status.phase != Phase::Draft {
        let why = "this phone does not know the present seats: see `kinfold status`";
        return Err(Kind::Busy.because(why));
    }
    Ok(status)
}

fn choose_member(
    phone: &mut Client,
    noun: &str,
    who: &str,
    wanted: impl Fn(Role) -> bool,
) -> Result<Member> {
    let members = with_roster(phone)?.members.into_iter().filter(|m| wanted(m.role));
    input::choose(noun, who, members, |member| (member.name.clone(), member.phone.to_string()))
}
