//! The heap that idle links take, on a lone relay and in a cell, and that which a full cache takes.

use std::time::{Duration, Instant};

use futures_util::{StreamExt, stream};
use kinfold::Contact;
use kinfold::cells::SETTINGS;
use kinfold::limits::Limits;
use kinfold::puppets::{Band, Call, JOURNALS};
use kinfold_fleet::ports::Ports;

use super::{Cell, PHONES, POLL, found};
use crate::Bench;
use crate::load::{hold, in_parallel};
use crate::process::{Process, Service, relay_contact};
use crate::size::size;

/// One guardian comes with every ten of these.
pub const DEVICES: usize = size(900, 20);
/// The facts of each mailbox, on average.
const FACTS: usize = 10;
/// The cache's size, for each mailbox that is read. That overfills it.
const CACHE_BYTES_EACH: usize = 2500;
const SETTLE: Duration = Duration::from_millis(300);
/// By then a commit that nobody waits for has let go of its mailboxes.
const COMMITTED: Duration = Duration::from_millis(1500);
/// A relay that has been late takes all its phones again after half a minute of calm.
const PATIENCE: Duration = Duration::from_secs(600);

impl Bench {
    pub fn idle_crowd(&self, devices: usize) {
        // Mailboxes that stay loaded count against `cache_bytes`, and so are left out.
        let limits = Limits { cached_journals_max: 1, ..Limits::relay() };
        let (home, address) = (self.home.join("lone"), Ports::claim_for_good().unwrap());
        let contact = relay_contact(&home, address);
        let lone = Service { is_relay: true, home, address, limits, memory_bytes_max: u64::MAX };
        let mut wards = self.idle_links("a lone relay", Process::start(&lone), &contact, devices);

        let cell = Cell::open(self);
        let mut relays = [0, 1, 2].map(|index| {
            let (home, address) = (cell.folders[index].clone(), cell.options(index).listen);
            Process::start(&Service { home, address, limits: lone.limits.clone(), ..lone })
        });
        relays.iter_mut().enumerate().for_each(|(index, relay)| cell.await_sure(index, relay));
        let [dialled, _second, _third] = relays;
        self.idle_links("a relay of a cell", dialled, &cell.contact(0), devices);

        let cache_bytes = wards.len() * JOURNALS * CACHE_BYTES_EACH;
        let [empty, full] = [1, cache_bytes].map(|bytes| {
            std::fs::write(lone.home.join(SETTINGS), format!("cache_bytes = {bytes}")).unwrap();
            let (home, limits) = (lone.home.clone(), Limits::relay());
            let mut relay = Process::start(&Service { home, limits, ..lone });
            self.load.make_all(&contact, wards.iter_mut().map(|it| it.fetch(0)).collect(), 1);
            await_no_links(&mut relay);
            std::thread::sleep(COMMITTED);
            relay.heap_bytes() as f64
        });
        let times = (full - empty) / cache_bytes as f64;
        println!("a full cache takes {times:.2} times `cache_bytes`");
    }

    /// Returns the guardians' bands.
    fn idle_links(
        &self,
        name: &str,
        mut relay: Process,
        contact: &Contact,
        devices: usize,
    ) -> Vec<Band> {
        let mut own = in_parallel(&mut Vec::from_iter(0..devices as u64), |number| {
            let (mut band, founding) = Band::found(u64::MAX - *number, 1);
            self.load.make(contact, founding.followed_by(band.save(|_| 1)));
            band
        });
        let mut wards =
            in_parallel(&mut Vec::from_iter(0..devices.div_ceil(10) as u64), |number| {
                let (band, call) = found(*number, FACTS);
                self.load.make(contact, call);
                band
            });
        let mut each = |bands: &mut [Band], call: fn(&mut Band) -> Call| {
            let start = Instant::now();
            loop {
                let calls = bands.iter_mut().map(|band| self.load.prepare(call(band))).collect();
                match self.heap_of_each(&mut relay, contact, calls) {
                    Some(bytes) => break bytes,
                    None => assert!(start.elapsed() < PATIENCE, "{name} never serves all links"),
                }
            }
        };
        let device = each(&mut own, |it| it.wake(0, 1));
        let guardian = each(&mut wards, |it| it.fetch(0));
        println!("{name}: {device} bytes for an idle device, {guardian} for an idle guardian");
        wards
    }

    /// What the relay frees as each link ends, after its call and a rest. That cannot be told if a twin serves some.
    fn heap_of_each(
        &self,
        relay: &mut Process,
        contact: &Contact,
        calls: Vec<Call>,
    ) -> Option<u64> {
        let count = calls.len() as u64;
        let holding = stream::iter(calls).map(|call| hold(contact, call)).buffer_unordered(PHONES);
        let sockets: Vec<_> = self.load.runtime.block_on(holding.collect());
        std::thread::sleep(COMMITTED);
        let held_bytes = relay.heap_bytes();
        let serves_all = relay.read().counters.links == count;
        drop(sockets);
        await_no_links(relay);
        serves_all.then(|| (held_bytes - relay.heap_bytes()) / count)
    }
}

fn await_no_links(relay: &mut Process) {
    let start = Instant::now();
    while relay.read().counters.links > 0 {
        assert!(start.elapsed() < Duration::from_secs(30), "the links do not end");
        std::thread::sleep(POLL);
    }
    std::thread::sleep(SETTLE);
}
