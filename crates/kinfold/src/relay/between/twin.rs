//! Passing frames between one connection and the core's [`TwinLink`].
//!
//! Reading and writing go on side by side, so two twins that both have much to say never wait for each other. Each
//! way has one frame in hand. The rest wait in the socket, or in the core's bounded queues.

use std::convert::Infallible;
use std::io;
use std::sync::Arc;
use std::task::Waker;

use kinfold_core::{Revision, TwinLane, TwinLink};
use tokio::sync::OwnedMutexGuard;
use tokio::task::JoinHandle;

use super::Context;
use super::lanes::Turn;
use crate::net::{Body, Connection, Reader};
use crate::relay::guest::{Bell, Watched, commit_if_due};

/// Runs until the connection or the link ends, and says why.
pub async fn pump(
    context: &Context,
    (turn, lane, revision): (&mut Turn, TwinLane, Revision),
    mut reader: Reader,
) -> io::Result<Infallible> {
    if revision > Revision::FIRST {
        exchange_lists(context, &mut reader).await?;
    }
    // While the last link's work is stuck on the disk, the twin must get no greeting.
    let held = turn.worker().await;
    let (bell, connection) = (Arc::<Bell>::default(), reader.connection.clone());
    let (waker, now) = (Waker::from(bell.clone()), context.service.clock.now());
    let link = Arc::new(TwinLink::new(
        &context.opening.mailboxes,
        (turn.relay().site, lane, revision),
        Some(waker),
        now,
    ));
    turn.succeed(&connection);
    tokio::select! {
        ended = write(&link, &bell, &connection) => ended,
        ended = read(context, (held, lane), &link, reader) => ended,
    }
}

async fn exchange_lists(context: &Context, reader: &mut Reader) -> io::Result<()> {
    let Context { service, between, opening, .. } = context;
    reader.connection.send_now(between.lists.share());
    between.lists.take(&reader.next_frame().await?, &service.settings.directory);
    between
        .lists
        .recall((service.credentials.key, &service.settings.directory), &opening.mailboxes);
    Ok(())
}

async fn write(link: &TwinLink, bell: &Bell, connection: &Connection) -> io::Result<Infallible> {
    loop {
        if let Some(end) = link.end() {
            return Err(io::Error::other(end.to_string()));
        }
        tokio::select! {
            biased;
            () = connection.room() => match link.take_frame() {
                Some(frame) => connection.send_now(frame),
                None => bell.rung().await,
            },
            () = bell.rung() => {}
        }
    }
}

async fn read(
    context: &Context,
    (held, lane): (OwnedMutexGuard<()>, TwinLane),
    link: &Arc<TwinLink>,
    mut reader: Reader,
) -> io::Result<Infallible> {
    let (held, mut workers) = (Arc::new(held), Vec::new());
    let spawn = |work: Work| {
        let (link, held, shared) = (link.clone(), held.clone(), context.clone());
        context.service.waits.spawn(move || {
            let Context { service, opening, .. } = &shared;
            // The link goes first, since the supervisor takes the opening's end for that of all who use the disk.
            let (link, _held, watched) = (link, held, Watched(service.clone()));
            let clock = || service.clock.now();
            watched.report(match work {
                Work::Frame(frame) => link.receive(&frame, clock()).map(drop),
                Work::Inflow => link.work(&clock),
            })?;
            commit_if_due(service, opening);
            io::Result::Ok(())
        })
    };
    loop {
        let frame = reader.next_frame().await?;
        if lane != TwinLane::Rounds {
            spawn(Work::Frame(frame)).await??;
            continue;
        }
        let Context { service, opening, .. } = context;
        let count = Watched(service.clone()).report(link.receive(&frame, service.clock.now()))?;
        commit_if_due(service, opening);
        workers.retain(|worker: &JoinHandle<_>| !worker.is_finished());
        workers.extend((0..count).map(|_| spawn(Work::Inflow)));
        while let Some(worker) = workers.pop_if(|_| !link.takes_frames()) {
            worker.await??;
        }
    }
}

/// What may wait for the disk.
enum Work {
    Frame(Body),
    Inflow,
}
