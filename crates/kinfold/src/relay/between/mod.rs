//! The connections between the relays of a service of cells.
//!
//! They have a port of their own, on which each relay proves its own key. Whoever proves a key that the layout lacks
//! is dropped before a byte of theirs is read. Each connection is one task, so none can hold up another.

mod bans;
mod clerk;
mod doubles;
mod lanes;
mod layouts;
mod trunk;
mod twin;

use std::convert::Infallible;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use kinfold_core::layout::{Kept, Layout, Post};
use kinfold_core::{
    CELL_WAIT_MS, CellFigures, Forwarder, Mailboxes, Membership, PeerKey, Revision, Time, TwinLane,
};
use parking_lot::{Mutex, RwLock};
use serde::Serialize;
use tokio::sync::watch;
use tokio::time::{Instant, sleep};

use self::doubles::Doubles;
use self::lanes::{Lane, Lanes, Turn};
use super::lists::KeptLists;
use super::metrics::check_health;
use super::supervisor::{Opening, Service};
use crate::cells::greeting::{Greeting, Purpose};
use crate::cells::kept::KeptFiles;
use crate::cells::{PeerStatus, RelayStatus, open_given_key};
use crate::net::{Credentials, Entry, Host, Reader, Settings};
use crate::{Error, Listener, RelayOptions, Result, Traffic};

/// The pause before the next dial doubles from the first of these to the second.
const REDIAL_MIN: Duration = Duration::from_millis(20);
const REDIAL_MAX: Duration = Duration::from_millis(500);

/// A relay's part in its service, for as long as it runs.
pub struct Between {
    /// No layout changes any of it but the address.
    pub post: Post,
    pub lists: KeptLists,
    view: RwLock<Arc<View>>,
    /// The highest layout that it has met. While that has yet to be saved and to take effect, it works with no twin.
    met: watch::Sender<Layout>,
    /// Held while it is synced and takes effect.
    kept: Mutex<Kept>,
    files: KeptFiles,
    /// Its own, as it greets other relays.
    run: u64,
    doubles: Doubles,
    credentials: Credentials,
    settings: Settings,
    listener: Listener,
}

/// What follows from one layout.
struct View {
    layout: Arc<Layout>,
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
    host: Arc<Host>,
}

impl Between {
    /// Reads the layout and takes the port, if the relay is part of cells.
    pub fn open(options: &RelayOptions, service: PeerKey) -> Result<Option<Arc<Self>>> {
        let Some(cells) = &options.cells else { return Ok(None) };
        let files = KeptFiles::of(cells, options);
        let (kept, secret) = (files.load(service)?, open_given_key(&cells.own_key_file)?);
        let post = layouts::post_in(&kept.layout, PeerKey(secret.public()))?;
        let (lanes, listen) =
            (Lanes::new(&kept.layout, &post, None), cells.listen_for(&post, options)?);
        options.pass_issuers_in_service(listen)?;
        Ok(Some(Arc::new(Self {
            listener: Listener::bind_for(Entry::BETWEEN_RELAYS, listen)?,
            credentials: Credentials::new(&secret),
            settings: Settings::between_relays(),
            view: RwLock::new(Arc::new(View { layout: Arc::new(kept.layout.clone()), lanes })),
            met: watch::Sender::new(kept.layout.clone()),
            kept: Mutex::new(kept),
            files,
            run: u64::from_le_bytes(crate::files::entropy()?.as_chunks().0[0]),
            doubles: Doubles::default(),
            lists: KeptLists::load(&options.data, options.operator),
            post,
        })))
    }

    /// The one under which it works.
    pub fn layout(&self) -> Arc<Layout> {
        self.view().layout.clone()
    }

    /// Its place among its twins, unless it only forwards.
    pub fn membership(&self) -> Option<Membership> {
        Some(Membership { layout: self.layout(), cell: self.post.cell?, site: self.post.site })
    }

    pub fn forwarder(&self, mailboxes: &Arc<Mailboxes>, options: &RelayOptions) -> Arc<Forwarder> {
        Forwarder::new(mailboxes, self.layout(), self.post.clone(), options.phones_max())
    }

    /// Begins to take connections for `opening`, and to dial the relays that do not dial this one.
    pub fn join(self: &Arc<Self>, service: &Arc<Service>, opening: &Arc<Opening>) -> Joined {
        let host = Host::new(&self.settings, self.credentials.clone(), &service.killed);
        let (service, between, opening) = (service.clone(), self.clone(), opening.clone());
        let context = Context { service, between, opening, host: host.clone() };
        self.view().lanes.all().for_each(|lane| context.watch(lane));
        host.spawn(context.clone().keep_saving());
        self.listener.add(&host, move |reader| Box::pin(context.clone().answer(reader)));
        Joined(host, self.clone())
    }

    /// Frees the port for good.
    pub fn close_port(&self) {
        self.listener.close_port();
    }

    pub fn twins(&self) -> Vec<PeerStatus> {
        self.view().lanes.status(|purpose| TwinLane::ALL.map(Purpose::Twin).contains(&purpose))
    }

    /// The relays that it has trunks to.
    pub fn trunks(&self) -> Vec<PeerStatus> {
        self.view().lanes.status(|purpose| purpose == Purpose::Trunk)
    }

    pub fn traffic(&self) -> Traffic {
        self.settings.meter.read()
    }

    /// A relay is of no use to phones if it reaches neither twin, or no relay of any cell.
    pub fn check_health(&self, opening: &Opening, now: Time) -> Result<()> {
        let unserved = opening.forwarder.as_ref().map(|it| it.unserved_cells(now).len());
        let fault = |twin: PeerStatus| Some(format!("{}: {}", twin.name, twin.fault?));
        let is_alone = |it: CellFigures| it.twins.iter().all(|it| it.silent_ms >= CELL_WAIT_MS);
        match self.twins().into_iter().map(fault).collect::<Option<Vec<_>>>() {
            Some(faults) if !faults.is_empty() => {
                Err(Error::Io(format!("it reaches no twin ({})", faults.join("; "))))
            }
            _ if opening.mailboxes.cell_figures(now).is_some_and(is_alone) => {
                Err(Error::Io("it reaches no twin that replies".into()))
            }
            _ if opening.mailboxes.is_making_way(now) => {
                Err(Error::Io("its rounds are late, while a twin's are in time".into()))
            }
            _ if unserved == Some(self.layout().busy_cells().len()) => {
                Err(Error::Io("it reaches no relay that serves, in any cell".into()))
            }
            _ => Ok(()),
        }
    }

    fn greeting(&self, purpose: Purpose, layout: &Layout) -> Greeting {
        Greeting { run: self.run, ..Greeting::new(purpose, layout) }
    }

    fn view(&self) -> Arc<View> {
        self.view.read().clone()
    }

    /// The present one, for as long as that has `lane`.
    fn view_with(&self, lane: &Arc<Lane>) -> Option<Arc<View>> {
        Some(self.view()).filter(|view| view.lanes.has(lane))
    }
}

impl Drop for Joined {
    fn drop(&mut self) {
        self.1.listener.remove(&self.0);
        self.0.cut();
    }
}

impl Context {
    /// Begins the task that a lane needs on this side.
    fn watch(&self, lane: &Arc<Lane>) {
        if self.between.post.dials(&lane.relay) {
            self.host.spawn(self.clone().keep_dialling(lane.clone()));
        }
        if lane.purpose == Purpose::Trunk {
            self.host.spawn(self.clone().keep_asking(lane.clone()));
        }
    }

    async fn keep_dialling(self, lane: Arc<Lane>) {
        let mut pause = REDIAL_MIN;
        while let Some(view) = self.between.view_with(&lane) {
            let (start, mut turn) = (Instant::now(), lane.begin());
            let dial = async {
                let mut reader = self.host.dial_relay(&lane.relay).await?;
                let connection = reader.connection.clone();
                let talk = async {
                    let own = self.between.greeting(lane.purpose, &view.layout);
                    let (theirs, doubles) =
                        (own.exchange(&mut reader).await?, &self.between.doubles);
                    self.agree((&view.layout, theirs), &mut reader).await?;
                    if theirs.has_other_run {
                        return Err(doubles.note_refusal());
                    }
                    let _presence = doubles.admit((lane.relay.key, theirs.run), &connection)?;
                    self.pump((&mut turn, &view.layout, theirs.revision), reader).await
                };
                connection.run(talk).await
            };
            let Err(error) = dial.await;
            turn.end(&error);
            if self.between.layout().number() != view.layout.number() {
                pause = REDIAL_MIN;
                continue;
            }
            pause =
                if start.elapsed() > REDIAL_MAX { REDIAL_MIN } else { REDIAL_MAX.min(2 * pause) };
            sleep(pause).await;
        }
    }

    async fn answer(self, mut reader: Reader) {
        let (view, peer, connection) =
            (self.between.view(), reader.peer, reader.connection.clone());
        let View { layout, lanes } = &*view;
        let is_operator = [layout.service(), layout.signer()].contains(&peer);
        let is_retired = layout.plan().retired.iter().any(|it| it.key == peer);
        if !is_operator && !is_retired && layout.relay_with(peer).is_none() {
            return tracing::debug!(?peer, "dropped a stranger on the port for relays");
        }
        connection.watch_closely();
        let mut turn = None;
        let talk = async {
            let theirs = Greeting::receive(&mut reader).await?;
            let lane = lanes.all().find(|it| (it.relay.key, it.purpose) == (peer, theirs.purpose));
            let presence =
                lane.map(|_| self.between.doubles.admit((peer, theirs.run), &connection));
            let has_other_run = matches!(presence, Some(Err(_)));
            let own = Greeting { has_other_run, ..self.between.greeting(theirs.purpose, layout) };
            own.send(&connection).await?;
            let refusal = || io::Error::other("that key may not come for that");
            match theirs.purpose {
                Purpose::Status if is_operator => return self.tell_status(theirs, reader).await,
                Purpose::Ban if is_operator => return self.take_ban(reader).await,
                Purpose::Command if peer == layout.signer() => return self.obey(reader).await,
                Purpose::Clerk if is_operator => {
                    return clerk::answer(&self, (theirs, peer == layout.signer()), reader).await;
                }
                Purpose::Layout => {}
                _ if is_operator => return Err(refusal()),
                _ => {}
            }
            turn = lane.map(Lane::begin);
            self.agree((layout, theirs), &mut reader).await?;
            if has_other_run {
                // A hang-up might overtake the greeting.
                reader.next_frame().await.ok();
            }
            let _presence = presence.transpose()?;
            self.pump((turn.as_mut().ok_or_else(refusal)?, layout, theirs.revision), reader).await
        };
        let Err(error) = connection.run(talk).await;
        match turn {
            Some(turn) => turn.end(&error),
            None => tracing::debug!(?peer, %error, "a connection on the port for relays ended"),
        }
    }

    /// `layout` is the one that both sides have named.
    async fn pump(
        &self,
        (turn, layout, revision): (&mut Turn, &Layout, Revision),
        reader: Reader,
    ) -> io::Result<Infallible> {
        match turn.purpose() {
            Purpose::Twin(lane) => tokio::select! {
                biased;
                outdated = self.between.until_outdated(layout) => Err(outdated),
                doubled = self.between.doubles.until_refused() => Err(doubled),
                ended = twin::pump(self, (turn, lane, revision), reader) => ended,
            },
            Purpose::Trunk => trunk::pump(self, (turn, layout, revision), reader).await,
            Purpose::Status
            | Purpose::Command
            | Purpose::Layout
            | Purpose::Clerk
            | Purpose::Ban => Err(io::ErrorKind::Unsupported.into()),
        }
    }

    async fn tell_status(&self, theirs: Greeting, reader: Reader) -> io::Result<Infallible> {
        let Self { service, between, opening, .. } = self;
        let layout = between.layout();
        let status = RelayStatus {
            release: env!("CARGO_PKG_VERSION").into(),
            layout_number: layout.number(),
            layout: layout.digest(),
            later_layout: (layout.number() > theirs.layout_number).then(|| Layout::clone(&layout)),
            unhealthy: check_health(service).err().map(|error| error.to_string()),
            mailboxes: opening.mailboxes.journal_count().unwrap_or(0),
            held_bytes: opening.mailboxes.counters().held_bytes,
            held_bytes_max: service.options.limits.total_bytes_max,
            generation: Some(opening.mailboxes.generation()),
            phones: opening.host.connection_count(),
            cell: opening.mailboxes.cell_figures(service.clock.now()),
            twins: between.twins(),
            trunks: between.trunks(),
        };
        tell_operator(reader, &status).await
    }
}

/// Answers, and waits until the operator hangs up.
async fn tell_operator(mut reader: Reader, answer: &impl Serialize) -> io::Result<Infallible> {
    reader.connection.send_now(serde_json::to_vec(answer)?);
    reader.next_frame().await?;
    Err(io::Error::other("the operator has said more than one question"))
}
