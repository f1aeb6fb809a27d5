//! `status`.

use indicatif::HumanBytes;
use kinfold::{Answer, Member, Phase, Role, Status, Trouble};
use serde_json::json;

use super::{id, journal_of, moving, operations, statuses, succession};
use crate::arguments::Globals;
use crate::failure::Result;
use crate::output::{Report, counted, span, table, when, word};

const LEAVING: &str = "WARNING   this phone is about to be removed. If you did not ask for that, another of your devices may be stolen: see `kinfold recover`";

#[derive(clap::Args)]
pub struct ShowStatus {
    /// Show the journal of someone whom you guard, by name or id
    owner: Option<String>,
}

impl ShowStatus {
    pub fn run(self, globals: &Globals) -> Result<Report> {
        let mut phone = globals.phone()?;
        if self.owner.is_some() {
            let status = journal_of(&mut phone, self.owner.as_deref())?;
            return Ok(Report::new(&status).lines(journal(&status)));
        }
        if let Some(report) = moving::frozen_status(&mut phone)? {
            return Ok(report);
        }
        let (card, relays, own) = (phone.card()?, phone.relays()?, phone.own_journal()?);
        let (own, mut held): (Vec<_>, Vec<_>) =
            statuses(&mut phone)?.into_iter().partition(|status| Some(status.journal) == own);
        let former = phone.former_journal()?;
        held.retain(|status| former.is_none_or(|former| former.journal != status.journal));
        let holdups = phone.waits_for(None)?;
        let (operations, open) = operations::listing(&operations::open(&mut phone)?, &holdups);
        let requests = phone.questions()?.iter().filter(|q| q.answer == Answer::Open).count();
        let (serving, situation) = (!phone.is_alone(), phone.situation()?);

        let mut members = own.iter().flat_map(|status| &status.members);
        let is_leaving = members.any(|it| it.leaving && it.phone == card.contact.key);

        let report = Report::new(json!({
            "name": card.name, "phone": card.contact.key, "serving": serving, "relays": relays,
            "own": own.first(), "held": held, "open_requests": requests, "situation": situation,
            "former": former,
            "operations": operations, "waits_for": holdups,
        }));
        let rows = held.iter().map(|status| {
            let (size, id) = (HumanBytes(status.bytes).to_string(), format!("{:.12}", id(status)));
            [status.owner.clone(), word(status.role), word(status.phase), size, id]
        });
        let held = table(["HELD FOR", "AS", "PHASE", "SIZE", "IDENTITY"], rows);
        Ok(report
            .line(format!(
                "phone     {} ({:.12}), {}, {}",
                card.name,
                card.contact.key,
                if serving { "serving" } else { "offline" },
                counted(relays.len(), "relay"),
            ))
            .lines(moving::advice(situation).map(|(state, advice)| format!("{state:9} {advice}")))
            .lines(is_leaving.then(|| LEAVING.to_owned()))
            .lines(own.iter().flat_map(journal))
            .lines(former.map(succession::describe))
            .lines(held.first().map(|_| String::new()))
            .lines(held)
            .lines(open)
            .hint_if(
                requests > 0,
                format!("{}: see `kinfold requests`.", counted(requests, "open request")),
            ))
    }
}

pub const LATE_CANCEL: &str = "This device had consented or guardians had approved, so the cancel can come too late: \
    call your guardians, and sync until the cancel is done.";

/// What an owner must do for a wait to end.
pub fn yeses_needed(code: &str) -> String {
    format!(
        "a wait is over, and ends only if your guardians say yes: read them the code {code} (see `kinfold requests`)"
    )
}

/// The roster as a table.
pub fn members(status: &Status) -> Vec<String> {
    let holds = |member: &Member| match member.receipted_facts {
        _ if let Some(wrong) = member.trouble => trouble(wrong).into(),
        _ if member.leaving => "leaving: its removal waits for the guardians".into(),
        Some(facts) => format!("{facts} of {}", counted(status.facts, "fact")),
        None => String::new(),
    };
    let row = |m: &Member| {
        let proved = m.proved_s.map(|_| when(m.proved_s)).unwrap_or_default();
        [m.name.clone(), word(m.role), format!("{:.12}", m.phone), holds(m), proved]
    };
    let mut members: Vec<_> = status.members.iter().collect();
    members.sort_by_key(|member| (member.role, &member.name));
    table(["NAME", "ROLE", "PHONE", "HOLDS", "PROVED"], members.into_iter().map(row))
}

/// What is wrong with a seat, and what mends it.
pub fn trouble(trouble: Trouble) -> &'static str {
    match trouble {
        Trouble::SeatLost => "needs a new seat: its phone lost the key",
        Trouble::BadShare => "needs a new seat: its share is bad",
        Trouble::DataLost => "needs a new seat: it lost facts that it cannot fetch",
        Trouble::CatchingUp => "catching up, and gives no receipt or vote yet",
        Trouble::Silent => "silent: call them, or replace them",
        Trouble::Resigned => "resigned: replace them",
        Trouble::Revoked => "its owner removed this phone: seat their new one",
        Trouble::Full => "full: ask them to make room, or replace them",
        Trouble::Lied => "signed for two rival changes: replace them",
    }
}

fn journal(status: &Status) -> Vec<String> {
    let guardians = status.members.iter().filter(|m| m.role == Role::Guardian).count();
    let mut lines = vec![
        format!("identity  {} ({})", id(status), status.owner),
        match status.epoch {
            Some(epoch) => format!("phase     {}, in epoch {epoch}", phase(status.phase)),
            None => format!("phase     {}", phase(status.phase)),
        },
        format!(
            "facts     {} ({}), of which {} pending",
            status.facts,
            HumanBytes(status.bytes),
            status.pending_facts,
        ),
    ];
    if status.large_values_wait {
        lines.push("waiting   large values of other devices, for an unmetered link".into());
    }
    if status.space_low {
        lines.push("WARNING   over four fifths of the quota are used (see `kinfold space`)".into());
    }
    lines
        .extend(status.release_code.iter().map(|code| format!("WARNING   {}", yeses_needed(code))));
    if status.cancel_may_be_late {
        lines.push(format!("WARNING   {LATE_CANCEL}"));
    }
    if status.awaits_upgrade {
        let why = "the recovered phone runs 0.9.0 or earlier, and gets no keys: tell its owner to upgrade it";
        lines.push(format!("WARNING   {why}"));
    }
    if let Some(at_s) = status.deleting_s {
        lines.push(format!(
            "WARNING   it will be deleted {}, unless a device runs `kinfold delete-account --cancel`",
            super::space::end_of_wait(at_s)
        ));
    }
    if status.lost_facts > 0 {
        lines.push(format!("lost      {}", counted(status.lost_facts, "pending fact")));
    }
    lines.extend(unreadable(status));
    if status.orphaned_saves > 0 {
        let count = super::orphans::count(status.orphaned_saves);
        lines.push(format!(
            "orphans   {count}, which a recovery would not restore (see `kinfold orphans`)"
        ));
    }
    if guardians > 0 {
        lines.push(format!("quorum    {} of {guardians} guardians", status.threshold));
    }
    let failed = status.members.iter().filter(|m| m.role == Role::Guardian && m.trouble.is_some());
    if let failed @ 1.. = failed.count() {
        lines.push(format!("WARNING   do not count on {failed} of the {guardians}: see below"));
    }
    if status.wait_s > 0 {
        lines.push(format!("recovery  waits {} after each yes", span(status.wait_s)));
    }
    if !status.members.is_empty() {
        lines.push(String::new());
    }
    lines.extend(members(status));
    lines
}

fn phase(phase: Phase) -> &'static str {
    match phase {
        Phase::Draft => "draft: on this phone alone (see `kinfold backup` and `found`)",
        Phase::Invited => "invited, and waiting for a seat",
        Phase::Recovering => "recovering (see `kinfold recover`)",
        Phase::CatchingUp => "catching up",
        Phase::Active => "active",
        Phase::SeatLost => {
            "seat lost: the vault was put back from a copy (see `kinfold export-stale`)"
        }
        Phase::Removed => "removed",
        Phase::Deleted => "deleted",
        Phase::Halted => "halted: there are two commits on one state. See `kinfold succeed`",
    }
}

/// The warning for a journal with facts that this device cannot open.
pub fn unreadable(status: &Status) -> Option<String> {
    let facts = counted(status.unreadable_facts, "acknowledged fact");
    (status.unreadable_facts > 0)
        .then(|| format!("WARNING   no key of this phone opens {facts}, so values may be missing"))
}
