//! What an operation waits for, in words.

use kinfold::{Awaited, Holdup, HoldupStep as Step, OperationId};

use super::status;
use crate::output::when;

/// Those of `all` that hold `operation` up.
pub fn of(all: &[Holdup], operation: Option<OperationId>) -> Vec<&Holdup> {
    all.iter().filter(|it| it.operation == operation).collect()
}

/// A line for each, to go under its operation's.
pub fn lines(all: &[Holdup], operation: Option<OperationId>) -> Vec<String> {
    let start = if operation.is_some() { "  It" } else { "A compaction or deletion" };
    of(all, operation).into_iter().map(|it| format!("{start} {}.", describe(it))).collect()
}

/// The rest of a sentence about its operation.
pub fn describe(holdup: &Holdup) -> String {
    let (who, until) = (people(holdup), when(holdup.until_s));
    let (what, then) = match holdup.step {
        Step::Queue => ("an earlier operation".into(), ""),
        Step::Sync => ("this phone to sync".into(), ""),
        Step::Facts => (format!("facts that this phone lacks, from a relay or {who}"), ""),
        Step::SealKey => {
            (format!("{who} to sync, with a key for a new share"), "It goes on without a few")
        }
        Step::Share => {
            (format!("{who} to sync, and confirm a new share"), "It can go on without a few")
        }
        Step::Copy => (format!("{who} to sync, and copy the data"), "It is withdrawn"),
        Step::Yes => (format!("{who} to say yes, and sync"), ""),
        Step::HeldYes => {
            (format!("{who} to pass a yes on after the waiting period"), "That is at the earliest")
        }
        Step::Vote => (format!("{who} to sync, and vote"), ""),
        Step::Closing => (format!("{who} to sync, and sign the commit"), ""),
        Step::Keys => (format!("{who} to sync, and send the data key"), ""),
        Step::TakeOver => (format!("{who} to sync, and take over"), ""),
        Step::Base => (format!("{who} to sync, and confirm the recovery"), ""),
        Step::Wait => ("the end of its wait".into(), "That is"),
        Step::Objection => ("a cancel, since its wait cannot end".into(), ""),
        Step::Consent => (format!("{who} to sync, and consent"), ""),
        Step::SecondYes => (format!("{who} to say yes again, and sync"), ""),
    };
    let mut sentences = vec![format!("waits for {what}")];
    sentences.extend(holdup.until_s.map(|_| format!("{then} {until}")));
    sentences.extend(holdup.code.iter().map(|code| format!("The code is {code}")));
    sentences.extend(holdup.objections.iter().map(|name| format!("The device {name} objects")));
    sentences.join(". ")
}

fn people(holdup: &Holdup) -> String {
    let name = |one: &Awaited| match one.trouble {
        _ if one.has_declined => format!("{} (said no)", one.name),
        Some(trouble) => format!("{} ({})", one.name, status::trouble(trouble)),
        None => one.name.clone(),
    };
    let (mut names, needed) = (Vec::from_iter(holdup.people.iter().map(name)), holdup.needed);
    names.sort();
    let all = match &names[..] {
        [] => return format!("{needed} of the guardians"),
        [one] => one.clone(),
        [others @ .., last] => format!("{} and {last}", others.join(", ")),
    };
    match needed.checked_sub(names.len()) {
        None => format!("{needed} of {all}"),
        Some(0) => all,
        Some(gone) => format!("{all}, and {gone} more than are left,"),
    }
}
