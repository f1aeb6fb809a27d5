//! Sending the requests of a backup, a restore or an import to whichever relays of a cell can answer them.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use kinfold_core::backup::{Entry, Reply, Request};
use kinfold_core::crypto::SigningSecret;
use kinfold_core::layout::{Layout, Post};
use kinfold_core::{Cell, PeerKey};
use parking_lot::Mutex;
use tokio::time::{sleep, timeout};

use super::Operator;
use super::greeting::{Greeting, Purpose};
use super::status::{Asker, PATIENCE};
use crate::{Error, Result};

/// How long a relay may take over one reply. That is two rounds, and the work between them.
const REPLY_PATIENCE: Duration = Duration::from_secs(60);
/// A command waits for a cell for this long, or for as long as it has already run.
const CELL_PATIENCE_MIN: Duration = Duration::from_secs(30);
const PAUSE: Duration = Duration::from_millis(200);
/// A relay that has failed is asked last for this long.
const AVOID: Duration = Duration::from_secs(30);

/// The operator's side of the relays' [clerks](kinfold_core::backup::Clerk). Each request has a connection of its own.
pub(super) struct Clerks {
    operator: tokio::sync::Mutex<Operator>,
    layout: Mutex<Arc<Layout>>,
    asker: Asker,
    failed_at: Mutex<BTreeMap<PeerKey, Instant>>,
    began: Instant,
}

/// Why a cell has not answered. It may yet.
pub(super) struct Setback(String);

/// Where a request goes: to a cell of a layout, and first to the site that has this turn.
pub(super) type Route<'a> = (&'a Layout, Cell, usize);

impl Clerks {
    /// It proves `secret` to the relays, and goes by the latest layout that any of them has.
    pub async fn new(operator: &Operator, secret: &SigningSecret) -> Self {
        let Operator { secret: service, layout, layout_file } = operator;
        let (service, layout_file) =
            (SigningSecret::from_bytes(service.to_bytes()), layout_file.clone());
        let clerks = Self {
            operator: Operator { secret: service, layout: layout.clone(), layout_file }.into(),
            layout: Arc::new(layout.clone()).into(),
            asker: Asker::new(secret),
            failed_at: Mutex::default(),
            began: Instant::now(),
        };
        clerks.follow().await;
        clerks
    }

    pub fn layout(&self) -> Arc<Layout> {
        self.layout.lock().clone()
    }

    /// Asks the cell's relays in turn until `needed` of them have answered, and returns their last replies.
    /// `take` gets the entries that come before those, also from a relay that then fails.
    pub async fn ask(
        &self,
        ((layout, cell, turn), needed): (Route<'_>, usize),
        request: &Request,
        mut take: impl FnMut(Vec<Entry>) -> Result<()>,
    ) -> Result<Result<Vec<Reply>, Setback>> {
        let frame = postcard::to_stdvec(request).map_err(|it| Error::Io(it.to_string()))?;
        let mut posts = Vec::from_iter(layout.relays_of(cell));
        let is_avoided = |post: &Post| {
            self.failed_at.lock().get(&post.key).is_some_and(|at| at.elapsed() < AVOID)
        };
        posts.sort_by_cached_key(|post| (is_avoided(post), (post.site.index() + turn) % 3));
        let (mut replies, mut faults) = (Vec::new(), Vec::new());
        for post in posts {
            match self.ask_relay((post, layout), frame.clone(), &mut take).await {
                Ok(Err(error)) => return Err(error),
                Ok(Ok(reply)) => replies.push(reply),
                Err(fault) => {
                    self.failed_at.lock().insert(post.key, Instant::now());
                    faults.push(format!("{}: {fault}", post.name));
                }
            }
            if replies.len() == needed {
                return Ok(Ok(replies));
            }
        }
        Ok(Err(Setback(format!("cell {cell} ({})", faults.join("; ")))))
    }

    /// Waits a little, unless the setbacks have gone on `since` too long ago. Returns what to tell the operator.
    pub async fn bear(&self, Setback(what): Setback, since: Instant) -> Result<String> {
        if since.elapsed() > CELL_PATIENCE_MIN.max(since - self.began) {
            return Err(Error::Io(format!("gave up waiting for {what}")));
        }
        sleep(PAUSE).await;
        self.follow().await;
        Ok(format!("Waiting for {what}."))
    }

    /// Goes by the latest layout that any relay has.
    pub async fn follow(&self) {
        // Whoever has the lock is doing the same.
        let Ok(mut operator) = self.operator.try_lock() else { return };
        let reports = operator.status().await;
        if operator.follow(&reports) {
            *self.layout.lock() = Arc::new(operator.layout().clone());
            self.failed_at.lock().clear();
        }
    }

    /// After the outer error a twin may do better. The inner one ends the command.
    async fn ask_relay(
        &self,
        (post, layout): (&Post, &Layout),
        frame: Vec<u8>,
        take: &mut impl FnMut(Vec<Entry>) -> Result<()>,
    ) -> io::Result<Result<Reply>> {
        let mut reader = within(PATIENCE, self.asker.0.dial_relay(post)).await?;
        let connection = reader.connection.clone();
        connection.watch_closely();
        let talk = async {
            within(PATIENCE, Greeting::new(Purpose::Clerk, layout).exchange(&mut reader)).await?;
            reader.connection.send_now(frame);
            loop {
                let frame = within(REPLY_PATIENCE, reader.next_frame()).await?;
                match postcard::from_bytes(&frame).map_err(io::Error::other)? {
                    Reply::Refused(why) => return Err(io::Error::other(why)),
                    Reply::Invalid(why) => {
                        return Ok(Err(Error::Invalid(format!("relay {}: {why}", post.name))));
                    }
                    Reply::Entries(entries) => {
                        if let Err(error) = take(entries) {
                            return Ok(Err(error));
                        }
                    }
                    last => return Ok(Ok(last)),
                }
            }
        };
        connection.run(talk).await
    }
}

async fn within<T>(patience: Duration, work: impl Future<Output = io::Result<T>>) -> io::Result<T> {
    let silence = || io::Error::other(format!("no answer in {} s", patience.as_secs()));
    timeout(patience, work).await.unwrap_or_else(|_| Err(silence()))
}

pub(super) fn unexpected() -> Error {
    Error::Io("a relay has answered another question than the one that it was asked".into())
}

#[cfg(test)]
mod tests {
    use kinfold_core::JournalId;
    use kinfold_core::backup::Source;
    use kinfold_fleet::ports::Ports;

    use super::*;
    use crate::cells::{Description, LocalRelay, SETTINGS};
    use crate::{Relay, RelayOptions};

    #[tokio::test(flavor = "multi_thread")]
    async fn a_stranger_may_not_read_and_only_the_signer_of_layouts_may_give() {
        let ports = |_| {
            let [listen, address] = [(); 2].map(|()| Ports::claim_for_good().unwrap());
            LocalRelay { listen, metrics: None, relays_listen: address, address }
        };
        let (dir, description) =
            (tempfile::tempdir().unwrap(), Description::local(1, (0..3).map(ports)));
        let (file, mut relays) = (dir.path().join("service.toml"), Vec::new());
        description.init(dir.path()).and_then(|_| description.save(&file)).unwrap();
        for relay in &description.relays {
            let options = RelayOptions::load(&dir.path().join(&relay.name).join(SETTINGS));
            relays.push(Relay::start(options.unwrap()).await.unwrap());
        }
        let operator = Operator::load(&file).unwrap().unwrap();
        // It waits until the cell is sure.
        operator.backup(&dir.path().join("backup"), |_| {}).await.unwrap();
        let is_answered = async |secret: &SigningSecret, request| {
            let (clerks, route) = (Clerks::new(&operator, secret).await, (operator.layout(), 0, 0));
            clerks.ask((route, 1), request, |_| Ok(())).await.unwrap().is_ok()
        };
        let list = Request::List(JournalId([0; 32]), JournalId([1; 32]));
        let give = Request::Give(Source::Backup, Vec::new());
        let own_key = crate::open_key_file(&dir.path().join("relay-0/own.key")).unwrap();
        for (secret, expected) in [
            (&operator.layout_key().unwrap(), [true, true]),
            (&operator.secret, [true, false]),
            (&own_key, [false, false]),
            (&SigningSecret::from_bytes([7; 32]), [false, false]),
        ] {
            assert_eq!(
                [is_answered(secret, &list).await, is_answered(secret, &give).await],
                expected
            );
        }
    }
}
