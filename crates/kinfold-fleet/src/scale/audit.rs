//! Checks the promises for every identity of a group, and totals its saves and operations.

use std::collections::{BTreeMap, HashSet};
use std::sync::Arc;

use anyhow::Context;
use kinfold::{Error, Phone, Scope};

use super::host::{Host, Stage};
use super::layout::{
    ALL_GUARDIANS, DEVICES, GUARDIANS, NEW_GUARDIANS, NEWCOMER, Person, Place, RIVALS, THRESHOLD,
};
use super::ledger::{Batch, FactPrefix, Fate, Kind, Ledger, Mark, Note, lines_from, prefix};
use super::phones::Need;
use super::records::{Count, Histogram, PhaseFigures, Wait};
use super::scenario::{Phase, Scenario};
use crate::history;

/// How far past its window an acknowledgement may be seen and still be on time.
const SLACK_MS: u64 = 100;
/// A phone that stays online for this long after a save outlasts a failover, which may take 30 s.
const STAYS_MS: u64 = 35_000;

/// Checks what guardians hold and what recoveries restored. No phone goes online for it.
pub async fn run(host: &Arc<Host>, stage: Stage) -> anyhow::Result<()> {
    host.meet(stage, Mark::Began(stage.number)).await?;
    host.meter().edit(stage.number, |figures| figures.counts.clear());
    let mut lacking = Vec::new();
    for band in 0..host.scenario().identities / host.layout.band {
        for seat in ALL_GUARDIANS {
            let phone = host.layout.my_guardian(seat, band);
            lacking.extend(host.insist(|| lacks(host, stage, phone)).await);
        }
    }
    host.post.write(Note::Lacking(stage.number, lacking))?;
    host.meet(stage, Mark::Listed(stage.number)).await?;
    check_fates(host, stage, &host.post.ledger());
    check_quorums(host, stage, &host.post.ledger());
    check_backlogs(host, stage, &host.post.ledger());
    check_agreement(host, stage, &host.post.ledger());
    for place in winners(host) {
        host.insist(|| check_restored(host, stage, place)).await;
    }
    for place in host.samples.places(DEVICES.chain(GUARDIANS)) {
        let (journal, line) =
            (host.journal(place.person)?, host.post.ledger().take_lines(place, 1));
        let work =
            |phone: Phone| async move { host.samples.read(place, line, &phone, journal).await };
        host.with(place, Need::Offline, work).await?;
    }
    Ok(())
}

/// Recounts this host's saves and operations from its notes, which outlive a crash.
pub fn total(host: &Host) {
    let mut phases = BTreeMap::<usize, PhaseFigures>::new();
    let (ledger, me) = (host.post.ledger(), host.layout.me);
    for (place, batches) in ledger.batches.iter().filter(|&(&it, _)| host.layout.host(it) == me) {
        let has_photos =
            ledger.batches_of(place.person).any(|it| it.bytes > host.scenario().value_bytes);
        for batch in batches {
            let figures = phases.entry(batch.phase).or_default();
            let keeps_roster = ledger.keeps_roster(place.person);
            total_batch(figures, batch, keeps_roster);
            if keeps_roster && !host.machine.relays.is_empty() {
                total_upload(figures, batch, host.scenario(), has_photos);
            }
        }
    }
    for ((place, _), operation) in &ledger.operations {
        if ledger.rescuers.get(place).map_or_else(|| host.layout.host(*place), |&at| at) != me {
            continue;
        }
        let figures = phases.entry(operation.phase).or_default();
        let mut count = |count| *figures.counts.entry(count).or_default() += 1;
        count(Count::OperationsBegun);
        match operation.fate {
            Some(Fate::Done(done_ms)) => {
                count(Count::OperationsDone);
                let wait = match operation.kind {
                    Kind::Rotation => Wait::Rotation,
                    Kind::Change => Wait::GuardianChange,
                    Kind::Recovery => Wait::Recovery,
                };
                figures
                    .waits
                    .entry(wait)
                    .or_default()
                    .record(done_ms.saturating_sub(operation.at_ms), 1);
            }
            Some(Fate::Refused) => count(Count::OperationsRefused),
            None => {}
        }
    }
    drop(ledger);
    for (number, totals) in phases {
        host.meter().edit(number, |figures| {
            figures.counts.extend(totals.counts);
            figures.waits.extend(totals.waits);
            figures.timelines.extend(totals.timelines);
        });
    }
}

/// Like `tools/check_history.py`, it times only saves whose floor is known.
fn total_batch(figures: &mut PhaseFigures, batch: &Batch, keeps_roster: bool) {
    let facts = batch.facts.len() as u64;
    let mut count =
        |count, yes: bool| *figures.counts.entry(count).or_default() += facts * u64::from(yes);
    count(Count::Saved, true);
    count(Count::Acknowledged, batch.is_acknowledged());
    count(Count::Orphaned, batch.fate == Some(Fate::Refused));
    let Some(floor) = batch.floor.filter(|_| keeps_roster) else { return };
    let done_ms = if let Some(Fate::Done(done_ms)) = batch.fate { Some(done_ms) } else { None };
    count(Count::Due, true);
    count(Count::OnTime, done_ms.is_some_and(|done_ms| done_ms <= floor.until_ms + SLACK_MS));
    let since =
        |time_ms| done_ms.map_or(Histogram::NEVER, |done_ms| done_ms.saturating_sub(time_ms));
    for (wait, wait_ms) in [
        (Wait::Acknowledgement, since(batch.at_ms)),
        (Wait::Floor, floor.at_ms.saturating_sub(batch.at_ms)),
        (Wait::OverFloor, since(floor.at_ms)),
    ] {
        figures.waits.entry(wait).or_default().record(wait_ms, facts);
    }
}

/// Times a load's save until the relays had confirmed it, or it was acknowledged.
fn total_upload(figures: &mut PhaseFigures, batch: &Batch, scenario: &Scenario, has_photos: bool) {
    if !matches!(scenario.phase(batch.phase), Some(Phase::Load(_) | Phase::Storm(_))) {
        return;
    }
    let done_ms = if let Some(Fate::Done(done_ms)) = batch.fate { Some(done_ms) } else { None };
    let end_ms = batch.confirmed_ms.into_iter().chain(done_ms).min();
    let wait_ms = end_ms.map_or(Histogram::NEVER, |end_ms| end_ms.saturating_sub(batch.at_ms));
    let wait = if batch.bytes > scenario.value_bytes { Wait::PhotoUpload } else { Wait::Upload };
    figures.trace(wait, batch.at_ms, wait_ms, scenario.tick_s);
    if wait == Wait::Upload && batch.at_ms + STAYS_MS <= batch.wake_end_ms {
        let in_wake = end_ms.is_some_and(|end_ms| end_ms <= batch.wake_end_ms);
        let wait_ms = if in_wake { wait_ms } else { Histogram::NEVER };
        figures.trace(Wait::UploadOnline, batch.at_ms, wait_ms, scenario.tick_s);
        if !has_photos {
            figures.waits.entry(Wait::OnlineNoPhotos).or_default().record(wait_ms, 1);
        }
    }
}

fn acknowledged(ledger: &Ledger, person: Person) -> impl Iterator<Item = &Batch> {
    ledger.batches_of(person).filter(|batch| batch.is_acknowledged())
}

/// The storm that was to bring `batch` to the guardians of `person`, if it is part of a backlog.
fn storm_for(
    host: &Host,
    stage: Stage,
    ledger: &Ledger,
    person: Person,
    batch: &Batch,
) -> Option<usize> {
    let is_uploaded = ledger.uploaded.get(&(batch.phase, person)).is_some_and(|facts| *facts > 0);
    let storm = host.scenario().storm_between(batch.phase, stage.number);
    storm.filter(|_| is_uploaded && ledger.keeps_roster(person))
}

/// The facts that a guardian's phone does not hold, of those acknowledged or in a storm's backlog.
async fn lacks(
    host: &Arc<Host>,
    stage: Stage,
    phone: Place,
) -> anyhow::Result<Vec<(Place, Vec<FactPrefix>)>> {
    let wanted = |ward: Place| {
        let ledger = host.post.ledger();
        let seated = ward.seat != NEWCOMER || ledger.changes.contains_key(&ward.person);
        let batches = ledger.batches_of(ward.person).filter(|batch| {
            batch.is_acknowledged() || storm_for(host, stage, &ledger, ward.person, batch).is_some()
        });
        let facts = batches.flat_map(|batch| batch.facts.iter().copied());
        Some((ward, facts.collect::<Vec<_>>())).filter(|(_, facts)| seated && !facts.is_empty())
    };
    let mut wards: Vec<_> = host.layout.wards(phone).into_iter().filter_map(wanted).collect();
    if wards.is_empty() {
        return Ok(wards);
    }
    let work = |phone: Phone| async move {
        for (ward, facts) in &mut wards {
            let held: HashSet<_> = match phone.fact_ids(host.journal(ward.person)?).await {
                Err(Error::NotFound(_)) => continue,
                ids => ids?.iter().map(prefix).collect(),
            };
            facts.retain(|fact| !held.contains(fact));
        }
        wards.retain(|(_, facts)| !facts.is_empty());
        Ok(wards)
    };
    host.with(phone, Need::Offline, work).await.context("listing a guardian's facts")
}

/// Accounts for each save that was not acknowledged. Only a recovery may orphan one. After a drain,
/// only one whose origin is on a destroyed host may be without an end.
fn check_fates(host: &Host, stage: Stage, ledger: &Ledger) {
    let is_drained = host.scenario().is_drained_before(stage.number);
    for (place, batches) in ledger.batches.iter().filter(|(it, _)| checks(host, ledger, it.person))
    {
        let is_gone = ledger.gone.contains(&host.layout.host(*place));
        for batch in batches {
            let (count, wrong) = match batch.fate {
                Some(Fate::Done(_)) => continue,
                Some(Fate::Refused) => (
                    Count::OrphansAudited,
                    (!ledger.is_lost(place.person)).then_some("was orphaned without a recovery"),
                ),
                None if is_gone => (Count::SavesOfLostHosts, None),
                None => (Count::SavesPending, is_drained.then_some("is pending after a drain")),
            };
            host.meter().count(stage.number, count, batch.facts.len() as u64);
            if let Some(wrong) = wrong {
                let key = host.key(place.person, batch.line).name;
                host.meter().violation(format!("{key} {wrong}"));
            }
        }
    }
}

/// Each person is checked by its home, or by the next living host. Guardians on hosts that are
/// gone may have been among the quorum, but some living one must hold the fact.
fn check_quorums(host: &Host, stage: Stage, ledger: &Ledger) {
    let mut audited = 0;
    for (place, batches) in ledger.batches.iter().filter(|(it, _)| checks(host, ledger, it.person))
    {
        let person = place.person;
        let changed = ledger.changes.contains_key(&person);
        let sets = &[GUARDIANS, NEW_GUARDIANS][..1 + usize::from(changed)];
        let holds = |seat, fact| {
            let guardian = person.seat(seat);
            let report = ledger.lacking.get(&(stage.number, host.layout.host(guardian)))?;
            Some(!report.get(&guardian).is_some_and(|lacking| lacking.contains(fact)))
        };
        for batch in batches.iter().filter(|batch| batch.is_acknowledged()) {
            for (line, fact) in lines_from(batch.line).zip(&batch.facts) {
                let safe = |set: &std::ops::Range<u8>| {
                    let answers = || set.clone().map(|seat| holds(seat, fact));
                    answers().filter(|it| *it != Some(false)).count() >= THRESHOLD
                        && answers().any(|it| it == Some(true))
                };
                if !sets.iter().any(safe) {
                    let key = host.key(person, line).name;
                    host.meter()
                        .violation(format!("{key} was acknowledged, and no quorum holds it"));
                }
                audited += 1;
            }
        }
    }
    host.meter().count(stage.number, Count::FactsAudited, audited);
}

/// A guardian that caught up in a storm holds every fact of the backlog, whether or not its owner
/// has woken since to hear of it.
fn check_backlogs(host: &Host, stage: Stage, ledger: &Ledger) {
    let (mut audited, mut on_a_quorum) = (0, 0);
    for (place, batches) in ledger.batches.iter().filter(|(it, _)| checks(host, ledger, it.person))
    {
        for batch in batches {
            let Some(storm) = storm_for(host, stage, ledger, place.person, batch) else { continue };
            let holds_all = |guardian: &Place| {
                let (at, phone) = (host.layout.host(*guardian), host.layout.phone(*guardian));
                let Some(report) = ledger.lacking.get(&(stage.number, at)) else { return false };
                let lacking = report.get(guardian);
                let lacks = lacking.is_some_and(|it| batch.facts.iter().any(|f| it.contains(f)));
                if lacks && ledger.reached(at, Mark::CaughtUp(storm, phone)) {
                    let key = host.key(place.person, batch.line).name;
                    host.meter().violation(format!("a guardian caught up, and lacks {key}"));
                }
                !lacks
            };
            let holders = GUARDIANS.map(|seat| place.person.seat(seat)).filter(holds_all).count();
            audited += batch.facts.len() as u64;
            on_a_quorum += if holders >= THRESHOLD { batch.facts.len() as u64 } else { 0 };
        }
    }
    host.meter().count(stage.number, Count::BacklogAudited, audited);
    host.meter().count(stage.number, Count::BacklogOnAQuorum, on_a_quorum);
}

fn check_agreement(host: &Host, stage: Stage, ledger: &Ledger) {
    let meter = host.meter();
    for ((person, prior), states) in
        ledger.commits.iter().filter(|(it, _)| checks(host, ledger, it.0))
    {
        meter.count(stage.number, Count::CommitsAudited, 1);
        if states.len() > 1 {
            meter.violation(format!("{} has two commits on {prior}", host.layout.name(*person)));
        }
    }
    let firsts = ledger.rescuers.keys().filter(|place| place.seat == RIVALS[0]);
    for person in firsts.map(|place| place.person).filter(|&it| checks(host, ledger, it)) {
        let fates: Option<Vec<_>> =
            RIVALS.iter().map(|&seat| ledger.recovery_fate(person.seat(seat))).collect();
        let Some(fates) = fates else { continue };
        meter.count(stage.number, Count::RivalriesAudited, 1);
        let won = fates.iter().filter(|&&fate| fate != Fate::Refused).count();
        if won != 1 {
            meter
                .violation(format!("{won} of {}'s rival recoveries won", host.layout.name(person)));
        }
    }
}

fn checks(host: &Host, ledger: &Ledger, person: Person) -> bool {
    ledger.living_from(&host.layout, person.home) == host.layout.me
}

/// The rescuers on this host whose recovery is done.
fn winners(host: &Host) -> Vec<Place> {
    let ledger = host.post.ledger();
    let here = ledger.rescuers.iter().filter(|&(_, &at)| at == host.layout.me);
    here.map(|(&place, _)| place)
        .filter(|&place| matches!(ledger.recovery_fate(place), Some(Fate::Done(_))))
        .collect()
}

/// Reads every acknowledged value back from the phone that recovered an identity.
async fn check_restored(host: &Arc<Host>, stage: Stage, place: Place) -> anyhow::Result<()> {
    let saves: Vec<_> = acknowledged(&host.post.ledger(), place.person)
        .flat_map(|it| lines_from(it.line).take(it.facts.len()).map(|line| (line, it.bytes)))
        .collect();
    let work = |phone: Phone| async move {
        let (mut facts, mut total_bytes) = (0, 0);
        for (line, bytes) in saves {
            let key = host.key(place.person, line);
            let value = match phone.get(&key, Scope::Settled).await?.first() {
                Some(version) => Some(phone.read(version).await?),
                None => None,
            };
            if value == Some(history::value(line, bytes as usize)) {
                (facts, total_bytes) = (facts + 1, total_bytes + u64::from(bytes));
            } else {
                host.meter().violation(format!("{} was acknowledged, and not restored", key.name));
            }
        }
        host.meter().count(stage.number, Count::IdentitiesRestored, 1);
        host.meter().count(stage.number, Count::FactsRestored, facts);
        host.meter().count(stage.number, Count::BytesRestored, total_bytes);
        Ok(())
    };
    host.with(place, Need::Offline, work).await.context("reading restored values")
}
