//! The parts of guardian changes and recoveries that people do by hand. Each host does what falls
//! to its own phones when the notes show that it is due, and skips what they show to be done.

use std::collections::BTreeSet;
use std::sync::Arc;

use anyhow::Context;
use kinfold::{Error, Phone, RecoveryLink};

use super::host::Host;
use super::layout::{ALL_GUARDIANS, NEWCOMER, Person, Place, RESTORER, RIVALS, Seat};
use super::ledger::{Fate, Kind, Ledger, Mark, Note};
use super::phones::Need;
use crate::script::Line;

/// Starts the errands of each guardian change and recovery that becomes known.
pub async fn run(host: Arc<Host>) {
    let (mut changes, mut rescuers) = (BTreeSet::new(), BTreeSet::new());
    loop {
        let known = (changes.len(), rescuers.len());
        host.post.until(|ledger| (ledger.changes.len(), ledger.rescuers.len()) != known).await;
        let ledger = host.post.ledger();
        for (&person, &line) in ledger.changes.iter().filter(|&(&it, _)| changes.insert(it)) {
            let host = host.clone();
            tokio::spawn(async move { host.insist(|| change(&host, person, line)).await });
        }
        for (&rescuer, &at) in ledger.rescuers.iter().filter(|&(&it, _)| rescuers.insert(it)) {
            let places = ALL_GUARDIANS.map(|seat| rescuer.person.seat(seat));
            for place in places.filter(|&place| host.layout.host(place) == host.layout.me) {
                let host = host.clone();
                tokio::spawn(async move { host.insist(|| help(&host, place, rescuer.seat)).await });
            }
            if at == host.layout.me {
                let host = host.clone();
                tokio::spawn(async move { host.insist(|| rescue(&host, rescuer)).await });
            }
        }
    }
}

/// Two new phones on different hosts each ask to recover a person. Every guardian approves both.
pub async fn start_rivals(host: &Host, person: Person) -> anyhow::Result<()> {
    let living = |step| host.post.ledger().living_from(&host.layout, person.home + step);
    let rivals = RIVALS.map(|seat| person.seat(seat)).into_iter().zip([NEWCOMER, 1].map(living));
    host.post.publish(Note::Lost(rivals.collect())).await
}

/// Starts one recovery for each sampled and full person, and for `more` people of each host,
/// unless a living host has recovered that person or is about to.
pub async fn lose_devices(host: &Host, more: u32) -> anyhow::Result<()> {
    let identities = host.scenario().identities;
    let spacing = identities.checked_div(more.min(identities));
    for home in host.layout.positions() {
        if host.post.ledger().living_from(&host.layout, home) != host.layout.me {
            continue;
        }
        let at = host.post.ledger().living_from(&host.layout, home + NEWCOMER);
        for person in (0..identities).map(|index| Person { home, index }) {
            let from_end = identities - 1 - person.index;
            let chosen =
                spacing.is_some_and(|gap| from_end % gap == gap / 2 && from_end / gap < more);
            let due = chosen || host.samples.has(person) || host.is_full(person);
            if due && !is_in_good_hands(&host.post.ledger(), person) {
                host.post.write(Note::Lost(vec![(person.seat(RESTORER), at)]))?;
            }
        }
    }
    host.post.sync().await
}

fn is_in_good_hands(ledger: &Ledger, person: Person) -> bool {
    ledger.rescuers_of(person).any(|(&place, at)| {
        let hopeful =
            !ledger.gone.contains(at) && ledger.recovery_fate(place) != Some(Fate::Refused);
        hopeful || place.seat == RESTORER
    })
}

async fn change(host: &Arc<Host>, person: Person, line: Line) -> anyhow::Result<()> {
    let (owner, newcomer) = (person.seat(0), person.seat(NEWCOMER));
    let accepted = host.post.ledger().acceptances.contains_key(&person);
    if host.layout.host(newcomer) == host.layout.me && !accepted {
        let invited = |ledger: &Ledger| Some(ledger.invitations.get(&person)?.guardian.clone());
        let invitation = host.post.wait(invited).await;
        let accept = |phone: Phone| async move { Ok(phone.accept(&invitation).await?) };
        let acceptance = host.with(newcomer, Need::Offline, accept).await.context("accepting")?;
        host.post.publish(Note::Accepted(person, Box::new(acceptance))).await?;
    }
    let operation = host.post.ledger().operations[&(owner, line)].clone();
    if person.home != host.layout.me || operation.id.is_some() || operation.fate.is_some() {
        return Ok(());
    }
    let acceptance = host.post.wait(|ledger| ledger.acceptances.get(&person).cloned()).await;
    let replace_first = move |node: &mut kinfold::Node| {
        node.admit(&acceptance)?;
        let mut holders = node.holders()?;
        holders.guardians.remove(0);
        holders.guardians.push(acceptance.phone());
        Ok(holders)
    };
    let work = |phone: Phone| async move {
        let Some(holders) = unless_refused(phone.call(replace_first).await)? else {
            return host.post.write(Note::Ended(owner, line, Fate::Refused));
        };
        host.propose(owner, line, &phone, kinfold::Operation::SetHolders(holders)).await
    };
    host.with(owner, Need::Offline, work).await.context("changing guardians")
}

/// A guardian gives a rescuer its link, and approves the request. Neither needs a wake.
async fn help(host: &Arc<Host>, place: Place, seat: Seat) -> anyhow::Result<()> {
    let (journal, answered) = (host.journal(place.person)?, Mark::Answered(place, seat));
    if !host.post.ledger().links.contains_key(&(place, seat)) {
        let work = |phone: Phone| async move {
            match phone.recovery_link(journal).await {
                // It may have been invited by an owner who was lost before proposing the change.
                Err(Error::Busy(_)) if place.seat == NEWCOMER => Ok(None),
                result => unless_refused(result),
            }
        };
        let link = host.with(place, Need::Offline, work).await.context("giving a recovery link")?;
        host.post.publish(Note::Link(place, seat, link)).await?;
    }
    if host.has_reached(answered) || host.post.ledger().links[&(place, seat)].is_none() {
        return Ok(());
    }
    let rescuer = place.person.seat(seat);
    let request = host.post.wait(|ledger| Some(ledger.requests.get(&rescuer)?.0.clone())).await;
    let approve = move |node: &mut kinfold::Node| {
        let question = node.hand_request(&request)?;
        node.answer(journal, question, true)
    };
    let work = |phone: Phone| async move { unless_refused(phone.call(approve).await) };
    host.with(place, Need::Offline, work).await.context("approving a recovery")?;
    host.reach(answered).await
}

/// A new phone makes its request, and stays online until its recovery is done or refused.
async fn rescue(host: &Arc<Host>, place: Place) -> anyhow::Result<()> {
    let known = host.post.ledger().operations_of(place).next().map(|(line, it)| (line, it.fate));
    let line = match known {
        Some((_, Some(_))) => return Ok(()),
        Some((line, None)) => line,
        None => host.begin(place, Kind::Recovery)?,
    };
    let link = host.post.wait(|ledger| link_for(host, ledger, place)).await;
    let request = |phone: Phone| async move {
        let (id, request) = phone.recover(&link).await?;
        host.post.write(Note::Proposed(place, line, id))?;
        host.post.publish(Note::Requested(place, Box::new((request, link)))).await?;
        let wait = |phone: Phone| async move { Ok(phone.wait_operation(id).await.map(drop)?) };
        host.with(place, Need::Online, wait).await
    };
    host.with(place, Need::Offline, request).await.context("recovering")
}

/// The newest of the living guardians' links. A rival uses the same one as the first rescuer: with
/// a link made after the first had won, it would be a later recovery and no rival.
fn link_for(host: &Host, ledger: &Ledger, place: Place) -> Option<RecoveryLink> {
    let first = if place.seat == RIVALS[1] { place.person.seat(RIVALS[0]) } else { place };
    if let Some((_, link)) = ledger.requests.get(&place).or(ledger.requests.get(&first)) {
        return Some(link.clone());
    }
    if first != place && !ledger.gone.contains(ledger.rescuers.get(&first)?) {
        return None;
    }
    let guardians = ALL_GUARDIANS.map(|seat| place.person.seat(seat));
    let living = guardians.filter(|&it| !ledger.gone.contains(&host.layout.host(it)));
    let links: Vec<_> =
        living.map(|it| ledger.links.get(&(it, place.seat))).collect::<Option<_>>()?;
    links.into_iter().flatten().max_by_key(|link| link.generation).cloned()
}

/// A phone that was never seated, has left, or knows that a rival won has nothing to give.
fn unless_refused<T>(result: kinfold::Result<T>) -> anyhow::Result<Option<T>> {
    match result {
        Err(Error::Refused(_) | Error::NotFound(_)) => Ok(None),
        result => Ok(Some(result?)),
    }
}
