//! The task that runs one connection's [`Front`], on a relay of a service of cells.
//!
//! It never waits for the disk. Each of its legs is a guest on a task of its own, here or on another relay.

use std::io;
use std::pin::pin;
use std::sync::Arc;
use std::task::Waker;

use futures_util::future::OptionFuture;
use kinfold_core::{Call, Forwarder, Front};
use tokio::time::sleep_until;

use super::guest::{self, Bell, Watched};
use super::supervisor::{Opening, Service};
use crate::net::{Reader, Received};

pub async fn converse(
    (service, opening): (Arc<Service>, Arc<Opening>),
    forwarder: Arc<Forwarder>,
    reader: Reader,
) -> io::Result<()> {
    let (connection, bell, clock) =
        (reader.connection.clone(), Arc::<Bell>::default(), &service.clock);
    let waker = Some(Waker::from(bell.clone()));
    let mut front = Box::new(Front::new(&forwarder, reader.dialler(), waker, clock.now()));
    // A read cannot be given up halfway, so it outlasts each turn of the loop.
    let read = async |mut reader: Reader| (reader.next().await, reader);
    let mut next = pin!(read(reader));
    while front.take_frames(clock.now()).into_iter().all(|it| connection.send(it))
        && !front.is_over()
    {
        let due = front.next_timer().and_then(|at_ms| clock.instant(at_ms));
        tokio::select! {
            biased;
            (received, reader) = &mut next, if front.takes_frames() => {
                next.set(read(reader));
                match received? {
                    Received::Frame(mut frame) => {
                        let berth = frame.take_berth(&connection.host);
                        front.receive_in(&frame, berth, clock.now());
                    }
                    Received::Arriving(bytes) => front.note_arriving(bytes, clock.now()),
                    Received::List(_) => {}
                }
                front.take_calls().into_iter().for_each(|call| take(&service, &opening, call));
            }
            () = bell.rung() => {}
            Some(()) = OptionFuture::from(due.map(|at| Box::pin(sleep_until(at.into())))) => {}
        }
    }
    drop(front);
    connection.close();
    loop {
        let (received, reader) = next.as_mut().await;
        received?;
        next.set(read(reader));
    }
}

/// Starts what a front, here or on another relay, wants of this relay's mailboxes.
pub fn take(service: &Arc<Service>, opening: &Arc<Opening>, call: Call) {
    let (host, service, opening) = (&opening.host, service.clone(), opening.clone());
    match call {
        Call::Visit(dialler, pipe) => {
            host.spawn(guest::attend_leg(service, opening, dialler, pipe))
        }
        Call::Courier(courier) => _ = opening.forwarder.as_ref().map(|it| courier.admit(it)),
        Call::Search(search) => host.spawn(async move {
            let watched = Watched(service.clone());
            let run = move || {
                let (search, now) = (search, watched.0.clock.now());
                opening
                    .forwarder
                    .as_ref()
                    .map(|forwarder| watched.report(search.run(forwarder, now)))
            };
            service.waits.on_disk_thread(false, run).await.ok();
        }),
    }
}
