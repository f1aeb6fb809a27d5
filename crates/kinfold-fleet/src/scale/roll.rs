//! The roll call. Of many machines some never start, so the fleet is made of those that answer.

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::path::Path;
use std::time::Duration;

use tokio::net::TcpListener;
use tokio::sync::watch;

use super::gate::{Question, ask, hear, reply};
use super::{bind, records};

const FILE: &str = "absent.json";

/// The places in the list of addresses of the machines that did not answer.
pub type Absent = BTreeSet<u64>;

/// Answers the roll call at `gates`, and returns its result. That is kept in the folder `out`.
pub async fn answer(gates: &str, index: usize, out: &Path) -> anyhow::Result<Absent> {
    if let Some(absent) = records::load(&out.join(FILE))? {
        return Ok(absent);
    }
    let absent = ask(gates, &Question::Present(index as u64)).await;
    records::store(&out.join(FILE), &absent)?;
    Ok(absent)
}

/// On the first machine: waits until all have answered, or two in three have and no other has for
/// `patience`. Returns the result, and the listener from which to tell it to latecomers.
pub async fn call(
    address: SocketAddr,
    machines: u64,
    patience: Duration,
    out: &Path,
) -> anyhow::Result<(Absent, TcpListener)> {
    let listener = bind(address).await?;
    if let Some(absent) = records::load(&out.join(FILE))? {
        return Ok((absent, listener));
    }
    let (absent, result) = (watch::Sender::new((1..machines).collect()), watch::Sender::new(None));
    let take = async {
        loop {
            let Ok((stream, _)) = listener.accept().await else { continue };
            let (absent, mut result) = (absent.clone(), result.subscribe());
            tokio::spawn(async move {
                let (stream, Question::Present(index)) = hear(stream).await? else { return Ok(()) };
                absent.send_if_modified(|absent: &mut Absent| absent.remove(&index));
                reply(stream, async { Ok(result.wait_for(Option::is_some).await?.clone()) }).await
            });
        }
    };
    let enough = async {
        let mut changes = absent.subscribe();
        while !changes.borrow_and_update().is_empty() {
            let quiet = tokio::time::timeout(patience, changes.changed()).await.is_err();
            if quiet && 3 * changes.borrow().len() as u64 <= machines {
                break;
            }
        }
    };
    tokio::select! { () = take => {}, () = enough => {} }
    let absent = absent.borrow().clone();
    records::store(&out.join(FILE), &absent)?;
    result.send_replace(Some(absent.clone()));
    Ok((absent, listener))
}
