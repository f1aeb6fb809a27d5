//! Founds this host's identities, a band at a time, through the calls that an app would make.
//! Each step is noted when it is done, and may be repeated after a crash.

use std::ops::Range;
use std::sync::Arc;

use anyhow::{Context, ensure};
use futures_util::future::join_all;
use futures_util::{StreamExt, TryStreamExt, stream};
use kinfold::{Holders, Node, PeerKey, Phase, Role};

use super::host::Host;
use super::layout::{DEVICES, GUARDIANS, Person, Place, Seat, THRESHOLD};
use super::ledger::{Invitations, Ledger, Mark, Note};
use super::phones::{Need, sync};

/// Bands in progress at once, so that a host has work while it waits for its partners.
const BANDS_AT_ONCE: usize = 3;
/// The devices that the first one invites.
const OTHER_DEVICES: Range<Seat> = 1..DEVICES.end;

#[derive(Clone, Copy)]
enum Step {
    Invite,
    Accept,
    Found,
    Guard,
    FetchKeys,
}

/// Returns once each guardian on this host holds its journals, and each device has its keys.
pub async fn run(host: &Arc<Host>) -> anyhow::Result<()> {
    let bands = stream::iter(0..host.scenario().identities / host.layout.band);
    bands.map(|band| set_up(host, band)).buffered(BANDS_AT_ONCE).try_collect().await
}

/// Has the phone in these places accept their invitations.
pub async fn accept(host: &Arc<Host>, places: &[Place]) -> anyhow::Result<Note> {
    let pick = |ledger: &Ledger, place: &Place| {
        let both = ledger.invitations.get(&place.person)?;
        Some(if DEVICES.contains(&place.seat) { &both.device } else { &both.guardian }.clone())
    };
    let all = |ledger: &Ledger| places.iter().map(|place| pick(ledger, place)).collect();
    let invitations: Vec<_> = host.post.wait(all).await;
    let accept = move |node: &mut Node| invitations.iter().map(|it| node.accept(it)).collect();
    let work = |phone: kinfold::Phone| async move { phone.call(accept).await.context("accepting") };
    let acceptances: Vec<_> = host.with(places[0], Need::Offline, work).await?;
    Ok(Note::Accepted(places.iter().copied().zip(acceptances).collect()))
}

/// The holders of a person at home here, with the guardians in these seats, once all accepted.
pub fn holders(ledger: &Ledger, person: Person, seats: Range<Seat>) -> Option<Holders> {
    let guardians = phones(ledger, person, seats)?;
    Some(Holders { guardians, friends: Vec::new(), threshold: THRESHOLD as u8, wait_s: 0 })
}

fn phones(ledger: &Ledger, person: Person, seats: Range<Seat>) -> Option<Vec<PeerKey>> {
    seats.map(|seat| Some(ledger.acceptances.get(&person.seat(seat))?.phone())).collect()
}

async fn set_up(host: &Arc<Host>, band: u32) -> anyhow::Result<()> {
    let mine = |seat| host.layout.mine(seat, host.layout.band(band));
    let wards = || GUARDIANS.map(|seat| mine(seat).collect::<Vec<_>>());
    let others = || OTHER_DEVICES.flat_map(mine);
    for step in [Step::Invite, Step::Accept, Step::Found, Step::Guard, Step::FetchKeys] {
        let mark = Mark::SetUp(step as u8, band);
        if host.has_reached(mark) {
            continue;
        }
        if let Some(before) = (step as u8).checked_sub(1) {
            let done =
                |ledger: &Ledger, partner| ledger.reached(partner, Mark::SetUp(before, band));
            host.post.until(|ledger| host.layout.positions().all(|it| done(ledger, it))).await;
        }
        match step {
            Step::Invite => {
                let all = join_all(mine(0).map(|place| host.insist(move || invite(host, place))));
                host.post.write(Note::Invited(all.await))?;
            }
            Step::Accept => {
                let phones: Vec<_> = others().map(|place| vec![place]).chain(wards()).collect();
                let all = phones.iter().map(|places| host.insist(|| accept(host, places)));
                join_all(all).await.into_iter().try_for_each(|note| host.post.write(note))?;
            }
            Step::Found => {
                join_all(mine(0).map(|place| host.insist(move || found(host, place)))).await;
            }
            Step::Guard => {
                let phones: Vec<_> = wards().collect();
                join_all(phones.iter().map(|places| host.insist(|| guard(host, places)))).await;
            }
            Step::FetchKeys => {
                let devices = DEVICES.flat_map(mine);
                join_all(devices.map(|place| host.insist(move || fetch_keys(host, place)))).await;
            }
        }
        host.reach(mark).await?;
    }
    Ok(())
}

async fn invite(host: &Arc<Host>, place: Place) -> anyhow::Result<(Person, Invitations)> {
    let invite = |node: &mut Node| {
        if node.own_journal().is_none() {
            node.create_identity()?;
        }
        Ok(Invitations {
            device: node.invite(Role::Device)?,
            guardian: node.invite(Role::Guardian)?,
        })
    };
    let work = |phone: kinfold::Phone| async move { phone.call(invite).await.context("inviting") };
    Ok((place.person, host.with(place, Need::Offline, work).await?))
}

async fn found(host: &Arc<Host>, place: Place) -> anyhow::Result<()> {
    let (person, journal) = (place.person, host.journal(place.person)?);
    let gather = |ledger: &Ledger| {
        let seats = OTHER_DEVICES.chain(GUARDIANS);
        let all = seats.map(|seat| ledger.acceptances.get(&person.seat(seat)).cloned());
        let devices = phones(ledger, person, OTHER_DEVICES)?;
        Some((all.collect::<Option<Vec<_>>>()?, devices, holders(ledger, person, GUARDIANS)?))
    };
    let (acceptances, devices, holders) = host.post.wait(gather).await;
    let found = move |node: &mut Node| {
        if node.status(journal)?.identity.is_none() {
            acceptances.iter().try_for_each(|acceptance| node.admit(acceptance))?;
            node.found(&devices, &holders)?;
        }
        Ok(())
    };
    let work = |phone: kinfold::Phone| async move {
        phone.call(found).await?;
        sync(&phone).await
    };
    host.with(place, Need::Offline, work).await.context("founding")
}

async fn guard(host: &Arc<Host>, places: &[Place]) -> anyhow::Result<()> {
    let journals = places.iter().map(|place| host.journal(place.person));
    let journals = journals.collect::<anyhow::Result<Vec<_>>>()?;
    let phases =
        move |node: &mut Node| journals.iter().map(|&it| Ok(node.status(it)?.phase)).collect();
    let work = |phone: kinfold::Phone| async move {
        sync(&phone).await?;
        let phases: Vec<_> = phone.call(phases).await?;
        ensure!(phases.iter().all(|&phase| phase == Phase::Active), "a journal has not arrived");
        Ok(())
    };
    host.with(places[0], Need::Offline, work).await.context("taking a guardian's seats")
}

async fn fetch_keys(host: &Arc<Host>, place: Place) -> anyhow::Result<()> {
    let journal = host.journal(place.person)?;
    let work = |phone: kinfold::Phone| async move {
        if phone.view(journal).await.is_err() {
            sync(&phone).await?;
            phone.view(journal).await?;
        }
        Ok(())
    };
    host.with(place, Need::Offline, work).await.context("fetching a device's keys")
}
