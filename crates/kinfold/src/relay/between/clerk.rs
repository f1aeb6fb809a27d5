//! Passing one request of the operator to the core's [`Clerk`], and its replies back.

use std::convert::Infallible;
use std::io;
use std::sync::Arc;
use std::task::Waker;

use kinfold_core::backup::{Clerk, Reply, Request};

use super::Context;
use crate::cells::greeting::Greeting;
use crate::net::Reader;
use crate::relay::guest::{Bell, Watched, commit_if_due};

/// Answers, and stops once the operator hangs up. `may_give` if that has the key which signs layouts.
pub async fn answer(
    context: &Context,
    (theirs, may_give): (Greeting, bool),
    mut reader: Reader,
) -> io::Result<Infallible> {
    let request: Request =
        postcard::from_bytes(&reader.next_frame().await?).map_err(io::Error::other)?;
    if request.gives() && !may_give {
        return Err(io::Error::other("only the key that signs layouts may give mailboxes"));
    }
    let (bell, connection) = (Arc::<Bell>::default(), reader.connection.clone());
    let (mailboxes, waker) = (&context.opening.mailboxes, Some(Waker::from(bell.clone())));
    let mut clerk = Clerk::new(mailboxes, (request, theirs.layout_number), waker);
    let reply = async move {
        loop {
            let reply;
            (clerk, reply) = poll(context, clerk).await?;
            let Some(reply) = reply else {
                bell.rung().await;
                continue;
            };
            let frame = postcard::to_stdvec(&reply).map_err(io::Error::other)?;
            connection.room().await;
            connection.send_now(frame);
            if !matches!(reply, Reply::Entries(_)) {
                return std::future::pending().await;
            }
        }
    };
    tokio::select! {
        failed = reply => failed,
        more = reader.next_frame() => {
            more.and(Err(io::Error::other("the operator has sent more than one request")))
        }
    }
}

/// On a thread that may wait for the disk.
async fn poll(context: &Context, mut clerk: Clerk) -> io::Result<(Clerk, Option<Reply>)> {
    let (service, opening) = (context.service.clone(), context.opening.clone());
    let work = move || {
        let watched = Watched(service.clone());
        let reply = watched.report(clerk.poll(&|| service.clock.now()));
        commit_if_due(&service, &opening);
        // The clerk goes first, since the supervisor takes the opening's end for that of all who use the disk.
        (clerk, reply, opening)
    };
    let (clerk, reply, _) = context.service.waits.spawn(work).await?;
    Ok((clerk, reply?))
}
