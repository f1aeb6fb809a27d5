//! One scripted phone: its actor, its folder, and a real [`Phone`] for as long as it is awake.
//!
//! A task carries out its orders in turn. Only the end of a window does not wait for that task.

use std::path::PathBuf;
use std::sync::Arc;
use std::task::Waker;
use std::time::Duration;

use anyhow::Context;
use kinfold::{Config, Direct, Hook, Listener, PeerKey, Phone, PhoneOptions};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::runtime::Handle;
use tokio::sync::Notify;
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};

use super::folder;
use crate::actor::{Actor, Effects, Input, LOST, Letter};
use crate::history::Event;
use crate::script::{Action, Fault, Identity, Step};

/// How often a phone looks at whether its set-up is over.
const READY_POLL: Duration = Duration::from_millis(100);

/// What the phones of one process share.
pub struct Site {
    /// Where their tasks run.
    pub runtime: Handle,
    /// The port on which other phones reach them, if they listen.
    pub listener: Option<Listener>,
    /// Their settings, apart from the name.
    pub config: Config,
    /// Takes a line of the history. A `held` line comes before any receipt for it leaves.
    pub record: Box<dyn Fn(Event) + Send + Sync>,
    /// Takes everything else that they have to say.
    pub report: Box<dyn Fn(Report) + Send + Sync>,
}

/// A handle on one phone. It starts offline, and holds no thread, file or socket while asleep.
pub struct Handset {
    orders: UnboundedSender<Order>,
    shared: Arc<Shared>,
}

/// Something for a phone to do.
#[derive(Debug, Serialize, Deserialize)]
pub enum Order {
    /// Set up this identity, by letters alone, and report [`Report::Done`].
    Found(Identity),
    /// Report [`Report::Done`] once it holds each genesis, and as a device its keys.
    AwaitReady,
    /// Reopen, and from then on dial other phones, or only answer them.
    Dial(bool),
    /// Do a line of the script.
    Step(Step),
    /// Take what someone passed by hand.
    Letter(Letter),
    /// Finish the earlier orders, close, and report [`Report::Done`].
    Stop,
}

/// What a phone has to say outside the history.
#[derive(Debug, Serialize, Deserialize)]
pub enum Report {
    /// Pass this on by hand.
    Letter(Letter),
    /// The phone of this name has done what an order asked.
    Done(String),
    /// A phone cannot go on, for this reason.
    Failed(String),
}

struct Shared {
    site: Arc<Site>,
    actor: Mutex<Actor>,
    radio: Mutex<Radio>,
    /// Tells the task that the actor or the radio changed.
    changed: Notify,
}

#[derive(Default)]
struct Radio {
    online: bool,
    /// It is in one of its own windows, and in this many that pushes gave it.
    in_window: bool,
    woken: i32,
    lost: bool,
    key: Option<PeerKey>,
    connected: Option<Phone>,
}

struct Task {
    name: String,
    home: PathBuf,
    clock_s: f64,
    shared: Arc<Shared>,
    phone: Option<Phone>,
    /// What the actor was last told of the radio.
    online: bool,
    dials: bool,
    lost: bool,
    founding: bool,
    awaiting_ready: bool,
}

impl Handset {
    /// Starts the phone `name`, whose files go in `home` and whose clock is `clock_s` ahead.
    pub fn spawn(site: &Arc<Site>, name: String, home: PathBuf, clock_s: f64) -> Self {
        let (orders, inbox) = unbounded_channel();
        let shared = Arc::new(Shared {
            site: site.clone(),
            actor: Mutex::new(Actor::new(&name)),
            radio: Mutex::default(),
            changed: Notify::new(),
        });
        let task = Task {
            name,
            home,
            clock_s,
            shared: shared.clone(),
            phone: None,
            online: false,
            dials: true,
            lost: false,
            founding: false,
            awaiting_ready: false,
        };
        site.runtime.spawn(task.run(inbox));
        Self { orders, shared }
    }

    /// Begins or ends a window. An end takes effect before this returns, however busy the host is.
    pub fn set_online(&self, online: bool) {
        self.tune(|radio| radio.in_window = online);
    }

    /// Begins or ends a window that a push gave it.
    pub fn set_woken(&self, woken: bool) {
        self.tune(|radio| radio.woken += if woken { 1 } else { -1 });
    }

    /// Its key, once it has been open.
    pub fn key(&self) -> Option<PeerKey> {
        self.shared.radio.lock().key
    }

    /// Whether it is gone for good.
    pub fn is_lost(&self) -> bool {
        self.shared.radio.lock().lost
    }

    fn tune(&self, change: impl FnOnce(&mut Radio)) {
        let mut radio = self.shared.radio.lock();
        change(&mut radio);
        let online = (radio.in_window || radio.woken > 0) && !radio.lost;
        radio.online = online;
        if let Some(phone) = radio.connected.take_if(|_| !online) {
            self.shared.site.begin(async move { phone.disconnect().await });
        }
        self.shared.changed.notify_one();
    }

    /// Queues an order. One that comes after [`Order::Stop`] is dropped.
    pub fn send(&self, order: Order) {
        if let Order::Step(Step { action: Action::Fault { fault: Fault::Lose, .. }, .. }) = order {
            self.shared.radio.lock().lost = true;
            self.set_online(false);
        }
        let _ = self.orders.send(order);
    }
}

impl Site {
    /// Makes a call on a phone now, from any thread. Calls take their turn when first polled.
    fn begin<T: Send + 'static>(&self, call: impl Future<Output = T> + Send + 'static) {
        let _entered = self.runtime.enter();
        let mut call = Box::pin(call);
        if call.as_mut().poll(&mut std::task::Context::from_waker(Waker::noop())).is_pending() {
            self.runtime.spawn(call);
        }
    }
}

impl Shared {
    fn note(&self, event: &kinfold::Event) {
        let mut actor = self.actor.lock();
        if let Some(line) = actor.note(event.clone()) {
            (self.site.record)(line);
        }
        if actor.has_work() {
            self.changed.notify_one();
        }
    }
}

impl Task {
    async fn run(mut self, mut inbox: UnboundedReceiver<Order>) {
        loop {
            let first = tokio::select! {
                order = inbox.recv() => Some(order.unwrap_or(Order::Stop)),
                () = self.shared.changed.notified() => None,
                () = tokio::time::sleep(READY_POLL), if self.awaiting_ready => None,
            };
            // Boxed, so that a sleeping phone's task stays small.
            let report = match Box::pin(self.turn(first, &mut inbox)).await {
                Ok(true) => continue,
                Ok(false) => Report::Done(self.name.clone()),
                Err(error) => Report::Failed(format!("phone {:?}: {error:#}", self.name)),
            };
            return self.report(report);
        }
    }

    /// Takes all waiting orders, so that they share one flush. Returns whether to go on.
    async fn turn(
        &mut self,
        first: Option<Order>,
        inbox: &mut UnboundedReceiver<Order>,
    ) -> anyhow::Result<bool> {
        for order in first.into_iter().chain(std::iter::from_fn(|| inbox.try_recv().ok())) {
            match order {
                Order::Found(identity) => {
                    self.founding = true;
                    self.take(Input::Found(identity));
                }
                Order::Dial(dials) => {
                    self.dials = dials;
                    self.close().await?;
                }
                Order::AwaitReady => self.awaiting_ready = true,
                Order::Step(Step { line, action: Action::Fault { fault, .. }, .. }) => {
                    if let Err(why) = self.suffer(fault).await? {
                        self.record(Event::Refused { line, why: why.into() });
                    }
                }
                Order::Step(step) => self.take(Input::Step(step)),
                Order::Letter(letter) => self.take(Input::Letter(letter)),
                Order::Stop => {
                    self.act().await?;
                    self.close().await?;
                    return Ok(false);
                }
            }
        }
        if !self.lost {
            self.act().await?;
            self.follow_radio().await?;
            self.follow_setup().await?;
        }
        Ok(true)
    }

    fn take(&mut self, input: Input) {
        match input {
            input if !self.lost => self.shared.actor.lock().push(input),
            Input::Letter(letter) => self.post(letter.bounce()),
            Input::Step(Step { line, .. }) => {
                self.record(Event::Refused { line, why: LOST.into() })
            }
            Input::Found(_) => {}
        }
    }

    /// Lets the actor make its calls, and passes on what came of them once they are durable.
    async fn act(&mut self) -> anyhow::Result<()> {
        let online = self.shared.radio.lock().online;
        if std::mem::replace(&mut self.online, online) != online {
            self.shared.actor.lock().set_online(online);
        }
        if self.lost || !self.has_work() {
            return Ok(());
        }
        let (phone, shared) = (self.open().await?, self.shared.clone());
        let effects = phone.call(move |node| Ok(shared.actor.lock().act(node)?)).await?;
        self.pass_on(effects);
        Ok(())
    }

    fn pass_on(&self, effects: Effects) {
        effects.events.into_iter().for_each(|event| self.record(event));
        self.post(effects.letters);
    }

    /// Connects in a window, and closes the phone outside one.
    async fn follow_radio(&mut self) -> anyhow::Result<()> {
        if self.online {
            let phone = self.open().await?;
            let mut radio = self.shared.radio.lock();
            if radio.online && radio.connected.is_none() {
                radio.connected = Some(phone.clone());
                self.shared.site.begin(async move { phone.connect().await });
            }
        } else if !self.has_work() && !self.founding {
            self.close().await?;
        }
        if self.has_work() {
            self.shared.changed.notify_one();
        }
        Ok(())
    }

    async fn follow_setup(&mut self) -> anyhow::Result<()> {
        if self.founding {
            let actor = self.shared.actor.lock();
            if let Some(why) = actor.founding_error() {
                anyhow::bail!("cannot set up its identity: {why}");
            }
            self.founding = actor.is_founding();
            if !self.founding {
                self.report(Report::Done(self.name.clone()));
                self.shared.changed.notify_one();
            }
        }
        if self.awaiting_ready {
            let (phone, shared) = (self.open().await?, self.shared.clone());
            if phone.call(move |node| Ok(shared.actor.lock().is_ready(node)?)).await? {
                self.awaiting_ready = false;
                self.report(Report::Done(self.name.clone()));
            }
        }
        Ok(())
    }

    /// Does a fault to the phone's process and files. The inner error is why it cannot happen.
    async fn suffer(&mut self, fault: Fault) -> anyhow::Result<Result<(), &'static str>> {
        if self.lost {
            return Ok(Err(LOST));
        }
        if matches!(fault, Fault::Restore { .. }) && !folder::has_backup(&self.home) {
            return Ok(Err("there is no backup"));
        }
        self.act().await?;
        if let Fault::Backup { .. } = fault {
            // A phone that has never been awake has no files yet.
            self.open().await?;
            self.close().await?;
        } else if let Some(phone) = self.release() {
            phone.kill().await;
        }
        let home = self.home.clone();
        let files = tokio::task::spawn_blocking(move || folder::suffer(&home, fault));
        files.await?.with_context(|| format!("cannot change the files in {:?}", self.home))?;
        match fault {
            Fault::Backup { .. } => {}
            Fault::Lose => {
                self.lost = true;
                let effects = self.shared.actor.lock().lose();
                self.pass_on(effects);
            }
            _ => self.shared.actor.lock().restarted(),
        }
        Ok(Ok(()))
    }

    /// The phone, opened offline if it was asleep.
    async fn open(&mut self) -> anyhow::Result<Phone> {
        if let Some(phone) = &self.phone {
            return Ok(phone.clone());
        }
        let (site, shared) = (&self.shared.site, self.shared.clone());
        let direct = if self.dials { site.config.direct } else { Direct::Never };
        let options = PhoneOptions {
            config: Config {
                name: self.name.clone(),
                report_held: true,
                direct,
                ..site.config.clone()
            },
            listener: site.listener.clone(),
            online: false,
            clock_offset_s: self.clock_s as i64,
            on_event: Some(Hook::new(move |event| shared.note(event))),
            ..PhoneOptions::new(&self.home)
        };
        let phone = self.phone.insert(Phone::open(options).await?).clone();
        self.shared.radio.lock().key = Some(phone.key());
        Ok(phone)
    }

    async fn close(&mut self) -> anyhow::Result<()> {
        if let Some(phone) = self.release() {
            phone.close().await?;
        }
        Ok(())
    }

    fn release(&mut self) -> Option<Phone> {
        self.phone.take().inspect(|_| self.shared.radio.lock().connected = None)
    }

    fn has_work(&self) -> bool {
        self.shared.actor.lock().has_work()
    }

    fn post(&self, letters: impl IntoIterator<Item = Letter>) {
        letters.into_iter().for_each(|letter| self.report(Report::Letter(letter)));
    }

    fn record(&self, event: Event) {
        (self.shared.site.record)(event);
    }

    fn report(&self, report: Report) {
        (self.shared.site.report)(report);
    }
}
