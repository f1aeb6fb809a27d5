//! Passing frames between one connection and the core's [`TwinLink`].
//!
//! Reading and writing go on side by side, so two twins that both have much to say never wait for each other. Each
//! way has one frame in hand. The rest wait in the socket, or in the core's bounded queue.

use std::convert::Infallible;
use std::io;
use std::sync::Arc;
use std::task::Waker;

use kinfold_core::{TwinLane, TwinLink};

use super::Context;
use super::lanes::Turn;
use crate::net::{Connection, Reader};
use crate::relay::guest::{Bell, Watched, commit_due_cells};

/// Runs until the connection or the link ends, and says why.
pub async fn pump(
    context: &Context,
    (turn, lane): (&mut Turn, TwinLane),
    reader: Reader,
) -> io::Result<Infallible> {
    let (bell, connection) = (Arc::<Bell>::default(), reader.connection.clone());
    let (waker, now) = (Waker::from(bell.clone()), context.service.clock.now());
    let link = Arc::new(TwinLink::new(
        &context.opening.mailboxes,
        (turn.relay().site, lane),
        Some(waker),
        now,
    ));
    turn.succeed(&connection);
    tokio::select! {
        ended = write(&link, &bell, &connection) => ended,
        ended = read(context, turn, &link, reader) => ended,
    }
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
    turn: &Turn,
    link: &Arc<TwinLink>,
    mut reader: Reader,
) -> io::Result<Infallible> {
    loop {
        let frame = reader.next_frame().await?;
        let (held, link, shared) = (turn.worker().await, link.clone(), context.clone());
        let work = move || {
            let Context { service, opening, .. } = &shared;
            // The link goes first, since the keeper takes the opening's end for that of all who use the disk.
            let (link, _held, watched) = (link, held, Watched(service.clone()));
            watched.report(link.receive(&frame, service.clock.now()))?;
            commit_due_cells(service, opening);
            io::Result::Ok(())
        };
        context.service.waits.spawn(work).await??;
    }
}
