//! Sets up a group's identities. Its first host deals out the bands to whichever host is free, so
//! a slow machine founds fewer. Each host then installs its own phones of every band, and the
//! wakes of a quorum fill the mailboxes. Each step is noted, and may be repeated after a crash.

use std::sync::Arc;

use anyhow::{Context, bail};
use futures_util::{StreamExt, TryStreamExt, stream};
use tokio::task::spawn_blocking;

use super::host::{Host, Stage};
use super::layout::{GUARDIANS, Position, THRESHOLD};
use super::ledger::{Ledger, Mark, Note};
use super::phones::{Need, fill};
use super::{address, nursery, parcel};

const DEALER: Position = 0;
/// Bands that a host takes in at once, so that it has work while one waits for the relays.
const BANDS_AT_ONCE: usize = 4;
/// Phones of a band that are written at once, so that they share the file system's syncs.
const INSTALLS_AT_ONCE: usize = 8;

/// Returns once the whole group is set up. It fails if a host is lost before that, because every
/// identity of the group would lack a phone.
pub async fn run(host: &Arc<Host>, stage: Stage) -> anyhow::Result<()> {
    let bands = host.scenario().identities / host.layout.band;
    let work = async {
        let all = stream::iter(0..bands).map(|band| take_in(host, band));
        let taken = all.buffer_unordered(BANDS_AT_ONCE).try_collect::<()>();
        tokio::try_join!(deal(host, bands), raise(host, stage, bands), taken)?;
        host.meet(stage, Mark::Began(stage.number)).await
    };
    let lost = host.post.wait(|ledger| {
        ledger.gone.iter().copied().find(|&it| !ledger.reached(it, Mark::Began(stage.number)))
    });
    tokio::select! {
        biased;
        position = lost => bail!("the group leaves the run, because its host {position} is lost"),
        result = work => result?,
    }
    for band in 0..bands {
        host.layout.positions().try_for_each(|to| parcel::discard(&host.machine.data, band, to))?;
    }
    Ok(())
}

async fn deal(host: &Arc<Host>, bands: u32) -> anyhow::Result<()> {
    while host.layout.me == DEALER && host.post.ledger().dealt.len() < bands as usize {
        let free = |ledger: &Ledger| host.layout.positions().find(|&it| owed(ledger, it).is_none());
        host.post.publish(Note::Dealt(host.post.wait(free).await)).await?;
    }
    Ok(())
}

/// The band that a host has been dealt and has not founded.
fn owed(ledger: &Ledger, host: Position) -> Option<u32> {
    let last = ledger.dealt.iter().rposition(|&to| to == host)? as u32;
    (!ledger.reached(host, Mark::Raised(last))).then_some(last)
}

async fn raise(host: &Arc<Host>, stage: Stage, bands: u32) -> anyhow::Result<()> {
    let next = |ledger: &Ledger| {
        let band = owed(ledger, host.layout.me);
        (band.is_some() || ledger.dealt.len() >= bands as usize).then_some(band)
    };
    while let Some(band) = host.post.wait(next).await {
        let here = host.clone();
        let invitations = spawn_blocking(move || {
            let Host { layout, machine, .. } = &*here;
            let raised = nursery::raise(layout, band, &here.seed(stage), |it| here.config(it))?;
            for to in layout.positions() {
                let images = raised.images.iter().filter(|it| layout.host(it.phone) == to);
                parcel::keep(&machine.data, band, to, &images.collect::<Vec<_>>())?;
            }
            anyhow::Ok(raised.invitations)
        });
        host.post.write(Note::Invited(invitations.await?.context("founding a band")?))?;
        host.reach(Mark::Raised(band)).await?;
    }
    Ok(())
}

async fn take_in(host: &Arc<Host>, band: u32) -> anyhow::Result<()> {
    if !host.has_reached(Mark::Installed(band)) {
        install(host, band).await?;
        host.reach(Mark::Installed(band)).await?;
    }
    if host.machine.relays.is_empty() || host.has_reached(Mark::Mailed(band)) {
        return Ok(());
    }
    // A mailbox that is new to its journal is current only once a quorum has filled it.
    for seat in GUARDIANS.take(THRESHOLD) {
        let guardian = host.layout.my_guardian(seat, band);
        let work = |phone| async move { fill(&phone).await.context("filling mailboxes") };
        // A mailbox that stays empty is filled by the journal's next member who wakes.
        host.attempt(|| host.with(guardian, Need::Offline, work)).await;
    }
    host.post.write(Note::Reached(Mark::Mailed(band)))
}

async fn install(host: &Arc<Host>, band: u32) -> anyhow::Result<()> {
    let raised = |ledger: &Ledger| {
        ledger
            .dealt
            .get(band as usize)
            .copied()
            .filter(|&by| ledger.reached(by, Mark::Raised(band)))
    };
    let from = &address(host.partner(host.post.wait(raised).await), 0);
    let fetch =
        || async { parcel::fetch(from, band, host.layout.me).await.context("fetching phones") };
    let installs = stream::iter(host.insist(fetch).await).map(|image| {
        let home = host.home(image.phone);
        async { spawn_blocking(move || image.install(&home)).await?.context("installing a phone") }
    });
    installs.buffer_unordered(INSTALLS_AT_ONCE).try_collect().await
}
