//! Keeping an identity recoverable: `health`, `scrub`, `resign`, `wards`, `revocations` and `review`.

use kinfold::limits::REVIEWED_KEYS_MAX;
use kinfold::{
    GuardianHealth, Health, Invitation, Key, Margin, Phase, Revocation, Status, Trouble,
};
use serde_json::json;

use super::{SYNC_HINT, journal_of, status};
use crate::arguments::Globals;
use crate::control::{Client, PIECE_BYTES, Scrubbed};
use crate::failure::Result;
use crate::input;
use crate::output::{Report, table, wall_s, when, word};

/// A disk that is still damaged after this many repairs in a row fails the command.
const REPAIRS_MAX: usize = 8;
/// How much a scrub reads before it lets the phone do other work.
const SCRUB_STEP_BYTES: u64 = 8 * PIECE_BYTES as u64;

const LACKS_ROOM: &str = "Too few guardians have room, so new saves stay pending. Ask the full ones to make room, or replace them.";
const MISSES_COPIES: &str =
    "its file system would not notice an old copy of its vault: ask them to move it";
const PASSED_OVER: &str = "old copies of its vault open its share: deal again once it has proved";
const NEEDS_DEAL: &str = "The device that dealt the guardians' shares has been removed, and may have kept them all. Run `kinfold guardians deal`.";

#[derive(clap::Args)]
pub struct ShowHealth {
    /// Challenge every guardian now. Each answers in its next wake
    #[arg(long)]
    check: bool,
    /// Stay online until a quorum has met that challenge
    #[arg(long, short, requires = "check")]
    wait: bool,
}

impl ShowHealth {
    pub fn run(self, globals: &Globals) -> Result<Report> {
        let mut phone = globals.phone()?;
        if self.check {
            phone.check_health()?;
        }
        if self.wait {
            let bar = globals.output.count_bar("Guardians who have proved it", 0);
            phone.wait_until(globals.output, |phone| {
                let Health { guardians, threshold, .. } = phone.health()?;
                let met = guardians.iter().filter(|one| one.has_met_last).count();
                bar.set_length(threshold as u64);
                bar.set_position(met as u64);
                let missing = format!("{met} of {threshold} guardians have met the challenge");
                Ok(if met >= threshold { Ok(()) } else { Err(missing) })
            })?;
        }
        let mut health = phone.health()?;
        health.guardians.sort_by(|one, other| one.name.cmp(&other.name));
        // A phone that cannot read yet still has its health.
        let has_keys_to_review = phone.keys_to_review().is_ok_and(|keys| !keys.is_empty());
        let open = self.check && !self.wait;
        let row = |guardian: &GuardianHealth| {
            let note = match guardian.trouble {
                None if guardian.misses_copies => MISSES_COPIES.into(),
                None if guardian.was_passed_over => PASSED_OVER.into(),
                None => String::new(),
                Some(Trouble::Resigned) if guardian.resigned_until_s <= Some(wall_s()) => {
                    "resigned, and has dropped the data: replace them".into()
                }
                Some(trouble) => status::trouble(trouble).into(),
            };
            [
                guardian.name.clone(),
                format!("{:.12}", guardian.phone),
                when(guardian.proved_s),
                note,
            ]
        };
        Ok(Report::new(&health)
            .line(verdict(&health))
            .lines(advice(health.margin).map(String::from))
            .lines(health.lacks_room.then(|| LACKS_ROOM.to_owned()))
            .lines(health.needs_deal.then(|| NEEDS_DEAL.to_owned()))
            .lines(table(["GUARDIAN", "PHONE", "PROVED", ""], health.guardians.iter().map(row)))
            .hint_if(
                !self.check && health.recoverable.is_none(),
                "Challenge them now with `kinfold health --check`.",
            )
            .hint_if(
                has_keys_to_review,
                "A removed device may have written after its removal: see `kinfold review`.",
            )
            .hint_if(open, "Challenged. Look again once the guardians have woken.")
            .hint_if(open && phone.is_alone(), SYNC_HINT))
    }
}

/// What the loss of guardians means, and the step to take.
pub fn advice(margin: Margin) -> Option<&'static str> {
    Some(match margin {
        Margin::Whole => return None,
        Margin::Reduced => "A guardian is lost. Replace them with `kinfold guardians change`.",
        Margin::NoneToSpare => {
            "No guardian is left to spare. Replace the lost ones now, with `kinfold guardians change`: after one more loss, that is too late."
        }
        Margin::QuorumGone => {
            "The quorum seems gone, and without it no save or change completes. Sync, and ask the silent guardians to open their app. If they are gone for good, `kinfold succeed` takes your data to a new identity."
        }
    })
}

fn verdict(health: &Health) -> String {
    let proved = health.evidence_age_s.map(|age_s| when(Some(wall_s().saturating_sub(age_s))));
    match (health.recoverable, proved) {
        (Some(false), _) if health.guardians.is_empty() => {
            "Not recoverable: this identity has no guardians yet. Its saves are on this phone alone, so run `kinfold backup`.".into()
        }
        (Some(false), _) => "Not recoverable: see `kinfold status` for what has failed.".into(),
        (Some(true), Some(proved)) => {
            format!("Recoverable: a quorum proved {proved} that it holds your data.")
        }
        (_, Some(proved)) => {
            format!("Unknown: a quorum last proved {proved} that it holds your data.")
        }
        (_, None) => "Unknown: no quorum has answered this device's challenge yet.".into(),
    }
}

/// A status reads some rows, so it may meet damage too. That is noted in `damage`, and repaired.
fn statuses_past_damage(phone: &mut Client, damage: &mut Option<String>) -> Result<Vec<Status>> {
    for _ in 0..REPAIRS_MAX {
        match phone.statuses_or_damage()? {
            Ok(statuses) => return Ok(statuses),
            Err(what) => *damage = damage.take().or(Some(what)),
        }
    }
    super::statuses(phone)
}

pub fn scrub(globals: &Globals) -> Result<Report> {
    let mut phone = globals.phone()?;
    // What a phone that is being served met as it opened may be long ago, and ends no search.
    let (mut damage, mut earlier) = (None, None);
    let bytes: u64 =
        statuses_past_damage(&mut phone, &mut earlier)?.iter().map(|status| status.bytes).sum();
    let bar = globals.output.bytes_bar("Scrubbing", bytes);
    // The phone's own slow scrub may be part of the way through, so only the second pass is whole.
    let mut ends = 0;
    while ends < 2 && damage.is_none() {
        match phone.scrub(SCRUB_STEP_BYTES)? {
            Scrubbed::Part => bar.inc(SCRUB_STEP_BYTES * ends),
            Scrubbed::End => ends += 1,
            Scrubbed::Damage(what) => damage = Some(what),
        }
    }
    // Damage to the newest commits leaves a sound, older store, which only the vault gives away.
    let statuses = statuses_past_damage(&mut phone, &mut damage)?;
    let damage = damage.or(earlier);
    let behind = statuses.into_iter().filter(|it| it.phase == Phase::CatchingUp);
    let behind: Vec<_> = behind.map(|status| status.owner).collect();
    let lacks = damage.is_some() || !behind.is_empty();
    Ok(Report::new(json!({ "damage": damage, "catching_up": behind }))
        .line(match damage {
            Some(what) => format!("Found damage, and dropped what it hit: {what}"),
            None if lacks => {
                format!("No damage is left, but data is missing for {}.", behind.join(", "))
            }
            None => "No damage.".into(),
        })
        .hint_if(lacks && phone.is_alone(), "Run `kinfold sync` to fetch that again."))
}

#[derive(clap::Args)]
pub struct Resign {
    /// Their name or identity
    owner: String,
    /// Drop the data without waiting to be replaced. The owner may then be unable to recover
    #[arg(long)]
    drop: bool,
}

impl Resign {
    pub fn run(self, globals: &Globals) -> Result<Report> {
        let mut phone = globals.phone()?;
        let status = journal_of(&mut phone, Some(&self.owner))?;
        if self.drop {
            phone.resign_and_drop(status.journal)?
        } else {
            phone.resign(status.journal)?
        }
        let report = Report::new(json!({ "owner": status.owner, "journal": status.journal }))
            .line(format!("Resigned as {}'s {}.", status.owner, word(status.role)));
        if phone.status(status.journal)?.phase == Phase::Removed {
            return Ok(
                report.hint("The data is dropped. Tell them yourself: they may not hear of it.")
            );
        }
        Ok(report
            .hint(match self.drop {
 true => "It drops the data in the wake that tells them. To drop it without telling, run this again.",
 false => "It keeps the data until it is replaced. `--drop` drops it sooner.",
 })
            .hint_if(phone.is_alone(), SYNC_HINT))
    }
}

pub fn wards(globals: &Globals) -> Result<Report> {
    let wards = globals.phone()?.wards()?;
    let json = |ward: &Invitation| json!({ "owner": ward.owner, "role": ward.role, "invitation": ward.to_string() });
    let lines = |ward: &Invitation| {
        [format!("You were {}'s {}:", ward.owner, word(ward.role)), format!("  {ward}")]
    };
    Ok(Report::new(json!({ "wards": wards.iter().map(json).collect::<Vec<_>>() }))
        .lines(wards.iter().flat_map(lines))
        .hint(if wards.is_empty() {
            "There is nobody to guard again."
        } else {
            "Run `kinfold accept` on each invitation, and send its owner the acceptance."
        }))
}

#[derive(clap::Args)]
pub struct Revocations {
    /// Take this one: the pasted text, a file, or `-`
    revocation: Vec<String>,
}

impl Revocations {
    pub fn run(self, globals: &Globals) -> Result<Report> {
        let given = input::token_if_given::<Revocation>(&self.revocation)?;
        let mut phone = globals.phone()?;
        if let Some(revocation) = given {
            let report = Report::new(json!({ "journal": revocation.journal }));
            phone.take_revocation(revocation)?;
            return Ok(report
                .line("That phone's seat no longer counts. `kinfold status` shows whose it was.")
                .hint_if(phone.is_alone(), SYNC_HINT));
        }
        let all = phone.revocations()?;
        let json = |it: &Revocation| json!({ "owner": it.owner, "revocation": it.to_string() });
        let lines = |it: &Revocation| [format!("For {}:", it.owner), format!("  {it}")];
        Ok(Report::new(json!({ "revocations": Vec::from_iter(all.iter().map(json)) }))
            .lines(all.iter().flat_map(lines))
            .hint(if all.is_empty() {
                "No removed phone has left a revocation."
            } else {
                "Each sync delivers these, but nobody confirms that. To be sure, send each to its owner, who gives it to `kinfold revocations`."
            }))
    }
}

pub fn review(globals: &Globals) -> Result<Report> {
    let keys = globals.phone()?.keys_to_review()?;
    let line = |key: &Key| match key.context.as_str() {
        "" => key.name.clone(),
        context => format!("{} in {context}", key.name),
    };
    Ok(Report::new(json!({ "keys": keys })).lines(keys.iter().map(line)).hint(if keys.is_empty() {
        "There is nothing to review."
    } else if keys.len() >= REVIEWED_KEYS_MAX {
        "There may be more. Save the right value of each again, and run this once more."
    } else {
        "Compare each with `kinfold get --history`, and save the right value again."
    }))
}
