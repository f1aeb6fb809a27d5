//! A host process: its share of the phones, and the thread that keeps their schedule.

use std::collections::HashMap;
use std::net::Ipv4Addr;
use std::path::PathBuf;
use std::sync::{Arc, OnceLock};
use std::thread;

use anyhow::Context;
use kinfold::{Config, Listener, PeerKey};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::runtime::Builder;

use super::child;
use super::clock::Clock;
use super::handset::{self, Handset, Site};
use super::usage::{Meter, Usage};
use crate::history::{Event, Writer};
use crate::script::{Step, Window};

/// Phones that share one network thread. Spare threads wake each other for every frame.
const PHONES_PER_THREAD: usize = 500;

/// What the runner tells a host. [`Order::Load`] comes first.
#[derive(Serialize, Deserialize)]
pub enum Order {
    Load(Load),
    /// For the phone of this name.
    Phone(String, handset::Order),
    /// During set-up, brings the phone of this name online or takes it offline.
    Online(String, bool),
    /// A push for the phone with this key, if that is here, and the window that it gives.
    Push(PeerKey, Option<Window>),
    /// Follows the schedule, and then stops every phone.
    Start(Clock),
    /// Writes out the history, and reports [`Report::Finished`].
    Finish,
}

/// A host's share of a script.
#[derive(Serialize, Deserialize)]
pub struct Load {
    pub config: Config,
    pub listens: bool,
    pub history: PathBuf,
    pub phones: Vec<Tenant>,
    /// In order of time.
    pub schedule: Vec<Cue>,
    pub end: f64,
}

/// A phone of this host.
#[derive(Serialize, Deserialize)]
pub struct Tenant {
    pub name: String,
    pub home: PathBuf,
    pub clock_s: f64,
}

/// Something that happens to a phone at a script time.
#[derive(Serialize, Deserialize)]
pub struct Cue {
    pub at: f64,
    pub phone: String,
    pub change: Change,
}

#[derive(Serialize, Deserialize)]
pub enum Change {
    Online(bool),
    Step(Step),
}

/// What a host tells the runner.
#[derive(Serialize, Deserialize)]
pub enum Report {
    Phone(handset::Report),
    /// With the most script seconds by which a cue was late.
    Finished {
        usage: Usage,
        lag: f64,
    },
}

/// The lines of this host's history, in order of time.
struct Log {
    clock: OnceLock<Clock>,
    writer: Mutex<Writer>,
}

type Handsets = HashMap<String, Handset>;

/// The body of a host's process.
pub fn serve() -> anyhow::Result<()> {
    let mut orders = child::orders();
    let Some(Order::Load(mut load)) = orders.next() else { anyhow::bail!("no script came") };
    let threads = load.phones.len() / PHONES_PER_THREAD + 1;
    let runtime = Builder::new_multi_thread().worker_threads(threads).enable_all().build()?;
    let _entered = runtime.enter();
    let writer = Mutex::new(Writer::create(&load.history)?);
    let log = Arc::new(Log { clock: OnceLock::new(), writer });
    let listen = || Listener::bind((Ipv4Addr::LOCALHOST, 0).into());
    let site = Arc::new(Site {
        runtime: runtime.handle().clone(),
        listener: load.listens.then(listen).transpose()?,
        config: load.config,
        record: Box::new({
            let log = log.clone();
            move |event| log.record(event)
        }),
        report: Box::new(|report| child::report(&Report::Phone(report))),
    });
    let spawn =
        |Tenant { name, home, clock_s }| (name.clone(), Handset::spawn(&site, name, home, clock_s));
    let handsets: Arc<Handsets> = Arc::new(load.phones.into_iter().map(spawn).collect());

    let (mut meter, mut timer) = (Meter::default(), None);
    for order in orders {
        match order {
            Order::Load(_) => anyhow::bail!("a second script came"),
            Order::Phone(name, order) => handsets[&name].send(order),
            Order::Online(name, online) => handsets[&name].set_online(online),
            Order::Push(key, window) => {
                if let Some((phone, _)) = handsets.iter().find(|(_, it)| it.key() == Some(key)) {
                    log.record(Event::Pushed { phone: phone.clone() });
                    let window = window.filter(|window| window.end < load.end);
                    let (phone, handsets, log) = (phone.clone(), handsets.clone(), log.clone());
                    runtime.spawn(async move {
                        wake(&handsets[&phone], phone.clone(), window?, &log).await
                    });
                }
            }
            Order::Start(clock) => {
                meter = Meter::start()?;
                let clock = *log.clock.get_or_init(|| clock);
                let (handsets, schedule) = (handsets.clone(), std::mem::take(&mut load.schedule));
                timer = Some(thread::spawn(move || follow(schedule, load.end, clock, &handsets)));
            }
            Order::Finish => {
                let lag = timer.take().and_then(|timer| timer.join().ok());
                let lag = lag.context("the schedule was not followed to its end")?;
                log.writer.lock().flush()?;
                child::report(&Report::Finished { usage: meter.read()?, lag });
            }
        }
    }
    std::process::exit(0)
}

/// Keeps a phone online for as long as `window` lasts, from whenever this busy host gets to it.
async fn wake(handset: &Handset, phone: String, window: Window, log: &Log) -> Option<()> {
    let clock = log.clock.get()?;
    tokio::time::sleep(clock.until(window.start)).await;
    let until = clock.now() + (window.end - window.start);
    if !handset.is_lost() {
        log.record(Event::Woken { phone, until });
        handset.set_woken(true);
        tokio::time::sleep(clock.until(until)).await;
        handset.set_woken(false);
    }
    Some(())
}

/// Gives each cue at its time, and returns the worst lag. It has a thread of its own and waits for
/// no phone, so that windows end on time on a busy host.
fn follow(schedule: Vec<Cue>, end: f64, clock: Clock, handsets: &Handsets) -> f64 {
    let mut lag = 0.0_f64;
    for Cue { at, phone, change } in schedule {
        thread::sleep(clock.until(at));
        match change {
            Change::Online(online) => handsets[&phone].set_online(online),
            Change::Step(step) => handsets[&phone].send(handset::Order::Step(step)),
        }
        lag = lag.max(clock.now() - at);
    }
    thread::sleep(clock.until(end));
    handsets.values().for_each(|handset| handset.set_online(false));
    handsets.values().for_each(|handset| handset.send(handset::Order::Stop));
    lag
}

impl Log {
    fn record(&self, event: Event) {
        let mut writer = self.writer.lock();
        let now = self.clock.get().map_or(0.0, |clock| clock.now().max(0.0));
        if let Err(error) = writer.write(now, event) {
            let why = format!("cannot write the history: {error}");
            child::report(&Report::Phone(handset::Report::Failed(why)));
        }
    }
}
