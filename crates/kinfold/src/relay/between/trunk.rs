//! Passing frames between one connection and the core's [`Trunk`]. Nothing here waits for the disk.

use std::convert::Infallible;
use std::io;
use std::pin::pin;
use std::sync::Arc;
use std::task::Waker;
use std::time::Duration;

use kinfold_core::layout::Layout;
use kinfold_core::{Revision, Trunk};
use tokio::time::{Instant, sleep_until};

use super::Context;
use super::lanes::Turn;
use crate::driver::Clock;
use crate::net::{Connection, Reader};
use crate::relay::front;
use crate::relay::guest::Bell;

/// How often a trunk is looked at, whatever it carries. A relay that falls silent is so found before a phone needs it.
const BEAT: Duration = Duration::from_millis(250);

/// Runs until the connection or the trunk ends, and says why.
pub async fn pump(
    context: &Context,
    (turn, layout, revision): (&mut Turn, &Layout, Revision),
    mut reader: Reader,
) -> io::Result<Infallible> {
    let Context { service, opening, .. } = context;
    let (bell, connection) = (Arc::<Bell>::default(), reader.connection.clone());
    let forwarder = opening.forwarder.as_ref().ok_or(io::ErrorKind::Unsupported)?;
    let trunk =
        Trunk::new(forwarder, (turn.relay(), layout, revision), Some(Waker::from(bell.clone())));
    turn.succeed(&connection);
    let read = async {
        loop {
            let calls = trunk.receive(&reader.next_frame().await?);
            calls.into_iter().for_each(|call| front::take(service, opening, call));
        }
    };
    tokio::select! {
        // Reading comes first, or a relay that has been kept waiting would blame the other for it.
        biased;
        ended = read => ended,
        ended = write(&trunk, (&bell, &service.clock), &connection) => ended,
    }
}

async fn write(
    trunk: &Trunk,
    (bell, clock): (&Bell, &Clock),
    connection: &Connection,
) -> io::Result<Infallible> {
    let (mut beat, mut is_drained) = (pin!(sleep_until(Instant::now())), false);
    loop {
        if let Some(end) = trunk.end() {
            return Err(io::Error::other(end.to_string()));
        }
        tokio::select! {
            biased;
            () = &mut beat => {
                beat.as_mut().reset(Instant::now() + BEAT);
                trunk.probe(clock.now());
                is_drained = false;
            }
            () = connection.room(), if !is_drained => match trunk.take_frame(clock.now()) {
                Some(frame) => connection.send_now(frame),
                None => is_drained = true,
            },
            () = bell.rung() => is_drained = false,
        }
    }
}
