//! The connections between the relays of a service of cells.
//!
//! They have a port of their own, on which each relay proves its own key. Whoever proves a key that the layout lacks
//! is dropped before a byte of theirs is read. Each connection is one task, so none can hold up another.

mod lanes;
mod trunk;
mod twin;

use std::convert::Infallible;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use kinfold_core::layout::{Layout, Post};
use kinfold_core::{Forwarder, Mailboxes, Membership, PeerKey, Time};
use tokio::time::{Instant, sleep};

use self::lanes::{Lane, Lanes, Turn};
use super::keeper::{Opening, Service};
use super::metrics::check_health;
use crate::cells::greeting::{Greeting, Purpose};
use crate::cells::{PeerStatus, RelayStatus};
use crate::net::{Credentials, Entry, Host, Reader, Settings};
use crate::{Error, Listener, RelayOptions, Result, Traffic};

/// The pause before the next dial doubles from the first of these to the second.
const REDIAL_MIN: Duration = Duration::from_millis(20);
const REDIAL_MAX: Duration = Duration::from_millis(500);

/// A relay's part in its service, for as long as it runs.
pub struct Between {
    pub layout: Arc<Layout>,
    pub post: Post,
    credentials: Credentials,
    settings: Settings,
    listener: Listener,
    lanes: Lanes,
}

/// One opening's connections with other relays. Dropping it ends them.
pub struct Joined(Arc<Host>, Arc<Between>);

/// What the task of such a connection works with.
#[derive(Clone)]
struct Context {
    service: Arc<Service>,
    between: Arc<Between>,
    opening: Arc<Opening>,
}

impl Between {
    /// Reads the layout and takes the port, if the relay is part of cells.
    pub fn open(options: &RelayOptions, service: PeerKey) -> Result<Option<Arc<Self>>> {
        let Some(cells) = &options.cells else { return Ok(None) };
        let (layout, post, secret) = cells.open(service)?;
        Ok(Some(Arc::new(Self {
            listener: Listener::bind_for(Entry::BETWEEN_RELAYS, cells.listen_for(&post, options)?)?,
            credentials: Credentials::new(&secret),
            settings: Settings::between_relays(),
            lanes: Lanes::new(&layout, &post),
            layout: Arc::new(layout),
            post,
        })))
    }

    /// Its place among its twins, unless it only forwards.
    pub fn membership(&self) -> Option<Membership> {
        Some(Membership {
            layout: self.layout.clone(),
            cell: self.post.cell?,
            site: self.post.site,
        })
    }

    pub fn forwarder(&self, mailboxes: &Arc<Mailboxes>, options: &RelayOptions) -> Arc<Forwarder> {
        Forwarder::new(mailboxes, self.layout.clone(), self.post.clone(), options.phones_max())
    }

    /// Begins to take connections for `opening`, and to dial the relays that do not dial this one.
    pub fn join(self: &Arc<Self>, service: &Arc<Service>, opening: &Arc<Opening>) -> Joined {
        let host = Host::new(&self.settings, self.credentials.clone(), &service.killed);
        let context =
            Context { service: service.clone(), between: self.clone(), opening: opening.clone() };
        for lane in self.lanes.all().filter(|lane| self.post.dials(&lane.relay)) {
            host.spawn(context.clone().keep_dialling(host.clone(), lane.clone()));
        }
        self.listener.add(&host, move |reader| Box::pin(context.clone().answer(reader)));
        Joined(host, self.clone())
    }

    /// Frees the port for good.
    pub fn close_port(&self) {
        self.listener.close_port();
    }

    pub fn twins(&self) -> Vec<PeerStatus> {
        self.lanes.status(|purpose| matches!(purpose, Purpose::Twin(_)))
    }

    /// The relays that it has trunks to.
    pub fn trunks(&self) -> Vec<PeerStatus> {
        self.lanes.status(|purpose| purpose == Purpose::Trunk)
    }

    pub fn traffic(&self) -> Traffic {
        self.settings.meter.read()
    }

    /// A relay is of no use to phones if it reaches neither twin, or no relay of any cell.
    pub fn check_health(&self, opening: &Opening, now: Time) -> Result<()> {
        let unserved = opening.forwarder.as_ref().map(|it| it.unserved_cells(now).len());
        let fault = |twin: PeerStatus| Some(format!("{}: {}", twin.name, twin.fault?));
        match self.twins().into_iter().map(fault).collect::<Option<Vec<_>>>() {
            Some(faults) if !faults.is_empty() => {
                Err(Error::Io(format!("it reaches no twin ({})", faults.join("; "))))
            }
            _ if unserved == Some(self.layout.cells().len()) => {
                Err(Error::Io("it reaches no relay that serves, in any cell".into()))
            }
            _ => Ok(()),
        }
    }

    fn greeting(&self, purpose: Purpose) -> Greeting {
        Greeting::new(purpose, &self.layout)
    }
}

impl Drop for Joined {
    fn drop(&mut self) {
        self.1.listener.remove(&self.0);
        self.0.cut();
    }
}

impl Context {
    async fn keep_dialling(self, host: Arc<Host>, lane: Arc<Lane>) {
        let mut pause = REDIAL_MIN;
        loop {
            let (start, mut turn) = (Instant::now(), lane.begin());
            let dial = async {
                let mut reader = host.dial_relay(&lane.relay).await?;
                let connection = reader.connection.clone();
                let talk = async {
                    let own = self.between.greeting(lane.purpose);
                    own.agree_with(own.exchange(&mut reader).await?)?;
                    self.pump(&mut turn, reader).await
                };
                connection.run(talk).await
            };
            let Err(error) = dial.await;
            turn.end(&error);
            pause =
                if start.elapsed() > REDIAL_MAX { REDIAL_MIN } else { REDIAL_MAX.min(2 * pause) };
            sleep(pause).await;
        }
    }

    async fn answer(self, mut reader: Reader) {
        let Between { layout, lanes, .. } = &*self.between;
        let (peer, connection) = (reader.peer, reader.connection.clone());
        let is_operator = peer == layout.service();
        if !is_operator && layout.relay_with(peer).is_none() {
            return tracing::debug!(?peer, "dropped a stranger on the port for relays");
        }
        connection.watch_closely();
        let mut turn = None;
        let talk = async {
            let theirs = Greeting::receive(&mut reader).await?;
            let own = self.between.greeting(theirs.purpose);
            own.send(&connection).await?;
            if is_operator && theirs.purpose == Purpose::Status {
                return self.tell_status(reader).await;
            }
            let lane = lanes.all().find(|it| (it.relay.key, it.purpose) == (peer, theirs.purpose));
            let refusal = || io::Error::other("that key may not come for that");
            let turn = turn.insert(lane.ok_or_else(refusal)?.begin());
            own.agree_with(theirs)?;
            self.pump(turn, reader).await
        };
        let Err(error) = connection.run(talk).await;
        match turn {
            Some(turn) => turn.end(&error),
            None => tracing::debug!(?peer, %error, "a connection on the port for relays ended"),
        }
    }

    async fn pump(&self, turn: &mut Turn, reader: Reader) -> io::Result<Infallible> {
        match turn.purpose() {
            Purpose::Twin(lane) => twin::pump(self, (turn, lane), reader).await,
            Purpose::Trunk => trunk::pump(self, turn, reader).await,
            Purpose::Status => Err(io::ErrorKind::Unsupported.into()),
        }
    }

    /// Answers, and waits until the operator hangs up.
    async fn tell_status(&self, mut reader: Reader) -> io::Result<Infallible> {
        let Self { service, between, opening } = self;
        let status = RelayStatus {
            release: env!("CARGO_PKG_VERSION").into(),
            layout_number: between.layout.number(),
            layout: between.layout.digest(),
            unhealthy: check_health(service).err().map(|error| error.to_string()),
            mailboxes: opening.mailboxes.journal_count().unwrap_or(0),
            held_bytes: opening.mailboxes.counters().held_bytes,
            held_bytes_max: service.options.limits.total_bytes_max,
            phones: opening.host.connection_count(),
            cell: opening.mailboxes.cell_figures(service.clock.now()),
            twins: between.twins(),
            trunks: between.trunks(),
        };
        reader.connection.send_now(serde_json::to_vec(&status)?);
        reader.next_frame().await?;
        Err(io::Error::other("the operator said more than a greeting"))
    }
}
