//! Returning guardians on very slow paths, and how long others wait meanwhile.

use std::time::{Duration, Instant};

use kinfold::puppets::GUARDIANS;
use tokio::task::JoinSet;
use tokio::time::timeout;

use super::load::{make, make_at};
use super::{Bench, RELAY_CORES_MAX};
use crate::size::size;

pub const PHONES: usize = size(500, 5);
const BYTES_PER_S: u32 = 8_000;
/// This often, one guardian returns on a fast path and one phone saves.
const PROBES: usize = size(40, 2);
const PROBE_EVERY: Duration = Duration::from_millis(size(1_000, 10));
const PATIENCE: Duration = Duration::from_secs(120);

impl Bench {
    pub fn slow_readers(&self, phones: usize) {
        let behind = phones.div_ceil(GUARDIANS) + PROBES;
        let mut bands = self.fill(behind + PROBES, behind);
        let (behind, saving) = bands.split_at_mut(behind);
        let (fast, slow) = behind.split_at_mut(PROBES);
        let (mut server, runtime) = (self.start(true, RELAY_CORES_MAX), self.load.runtime.handle());

        let mut crowd = JoinSet::new();
        for phone in 0..phones {
            let (relay, call) =
                (server.contact.clone(), slow[phone / GUARDIANS].fetch(phone % GUARDIANS));
            crowd.spawn_on(async move { make_at(&relay, call, BYTES_PER_S).await }, runtime);
        }
        let mut probes = [JoinSet::new(), JoinSet::new()];
        for (fast, saving) in fast.iter_mut().zip(saving) {
            std::thread::sleep(PROBE_EVERY);
            let save = vec![saving.save(|journal| (journal == 0).into()), saving.fetch(0)];
            for (probes, calls) in probes.iter_mut().zip([vec![fast.fetch(0)], save]) {
                let (relay, start) = (server.contact.clone(), Instant::now());
                let probe = async move {
                    for call in calls {
                        timeout(PATIENCE, make(&relay, call)).await.ok();
                    }
                    start.elapsed()
                };
                probes.spawn_on(probe, runtime);
            }
        }
        println!("beside {phones} phones that read {BYTES_PER_S} bytes a second:");
        for (name, probes) in ["a returning guardian", "a save and its fetch"].iter().zip(probes) {
            let mut times = runtime.block_on(probes.join_all());
            times.sort();
            println!("{name}: p50 {:.1?}, longest {:.1?}", times[PROBES / 2], times[PROBES - 1]);
        }
        let reading = server.process.read();
        println!("{} `busy`, peak {} MiB", reading.counters.busy_sent, reading.peak_bytes >> 20);
    }
}
