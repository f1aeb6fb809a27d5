//! The days of a world, which lives in one folder from run to run.

use std::fs;
use std::path::Path;
use std::time::Instant;

use futures_util::{StreamExt, stream};
use itertools::Itertools;
use kinfold::crypto::Rng;
use serde::{Deserialize, Serialize};

use crate::costs::{Costs, Kind};
use crate::people::{BANDS, DEVICES, GUARDIANS, Phones, WAKES, Wake};
use crate::relays::{Places, Relays};
use crate::size::size;

/// It is missing during a run, so a world whose run has failed is never used again.
const STATE_FILE: &str = "world.json";
const DAY_S: u32 = 24 * 3600;
const MEASURED_DAYS: u32 = size(3, 1);
const AWAY_DAYS: u32 = size(3, 1);
/// In so many rounds all phones learn of a founding, or of the last save's receipts.
const QUIET_ROUNDS: u32 = 4;

pub struct World {
    state: State,
    phones: Phones,
    /// How many devices are awake at once, and how many guardians.
    at_once: (usize, usize),
    costs: Costs,
    relays: Relays,
}

#[derive(Serialize, Deserialize)]
struct State {
    places: Places,
    rounds: u32,
    /// By person and device.
    saved: Vec<[u64; DEVICES]>,
}

/// A round is a quarter of a day, in which each phone wakes once.
#[derive(Clone, Copy, PartialEq)]
enum Round {
    Usual,
    WithoutSaves,
    WithoutGuardians,
}

impl World {
    pub async fn age(folder: &Path, program: &Path, days: u32, (wards, is_cell): (usize, bool)) {
        fs::create_dir_all(folder).unwrap();
        let state = match folder.read_dir().unwrap().next() {
            Some(_) => State::read(folder),
            None => {
                let places = Places::make(folder, program, is_cell);
                State { places, rounds: 0, saved: vec![[0; DEVICES]; BANDS * wards] }
            }
        };
        let people = state.saved.len();
        let (mut world, began) = (Self::start(folder, program, state, people), Instant::now());
        world.at_once = (people, people);
        if world.state.rounds == 0 {
            all((0..BANDS).map(|band| world.phones.clone().found_band(band, wards)), BANDS).await;
            world.live(QUIET_ROUNDS, Round::WithoutSaves).await;
        }
        while world.age_days() < days {
            world.live(WAKES, Round::Usual).await;
            if world.age_days() % 10 == 0 {
                println!("day {} after {:.0?}", world.age_days(), began.elapsed());
            }
        }
        world.stop();
    }

    pub async fn play(folder: &Path, program: &Path) {
        let state = State::read(folder);
        let wards = state.wards();
        let mut world = Self::start(folder, program, state, wards + 2);
        let (age_days, since) = (world.age_days(), world.state.saved.clone());
        world.live(WAKES, Round::Usual).await;

        println!("measuring relays {:?}", world.relays.process_ids());
        world.take_costs();
        world.live(MEASURED_DAYS * WAKES, Round::Usual).await;
        let costs = world.take_costs();
        world.live(AWAY_DAYS * WAKES, Round::WithoutGuardians).await;
        println!("the guardians return");
        world.costs = costs;
        world.wake_guardians(0..GUARDIANS, Kind::Returning).await;
        let costs = world.take_costs();

        println!("checking");
        world.live(QUIET_ROUNDS, Round::WithoutSaves).await;
        let check = |(person, device): (usize, usize)| {
            world.phones.clone().check(person, device, world.state.saved[person], since[person])
        };
        all((0..since.len()).cartesian_product(0..DEVICES).map(check), world.at_once.0).await;
        world.stop();
        costs.print(age_days, wards);
    }

    fn start(folder: &Path, program: &Path, state: State, cached: usize) -> Self {
        let contacts = state.places.contacts(folder, program);
        let relays = state.places.start(folder, program, cached);
        fs::remove_file(folder.join(STATE_FILE)).ok();
        let phones = Phones { folder: folder.into(), contacts, slept_s: 0 };
        // Guardians that are online together would find their mailboxes loaded.
        let at_once = (state.wards().div_ceil(2), 1);
        Self { state, phones, at_once, costs: Costs::new(relays.process_ids()), relays }
    }

    fn stop(self) {
        drop(self.relays);
        let state = serde_json::to_vec(&self.state).unwrap();
        fs::write(self.phones.folder.join(STATE_FILE), state).unwrap();
    }

    fn age_days(&self) -> u32 {
        self.state.rounds / WAKES
    }

    fn take_costs(&mut self) -> Costs {
        std::mem::replace(&mut self.costs, Costs::new(self.relays.process_ids()))
    }

    /// A third of the guardians wakes after each of a person's devices. The bands always take turns.
    async fn live(&mut self, rounds: u32, round: Round) {
        for _ in 0..rounds {
            self.state.rounds += 1;
            self.phones.slept_s = self.state.rounds * (DAY_S / WAKES);
            let mut rng = Rng::new(*blake3::hash(&self.state.rounds.to_le_bytes()).as_bytes());
            for device in 0..DEVICES {
                let wakes = self.state.saved.iter_mut().enumerate().map(|(person, saved)| {
                    let wake = match round {
                        Round::WithoutSaves => Wake { person, device, saves: 0..0, rotates: false },
                        _ => Wake::draw(&mut rng, person, device, saved[device]),
                    };
                    saved[device] = saved[device].max(wake.saves.end);
                    self.phones.clone().wake_device(wake)
                });
                self.costs.charge(Kind::Device, wakes.len(), all(wakes, self.at_once.0)).await;
                if round != Round::WithoutGuardians {
                    self.wake_guardians((device..GUARDIANS).step_by(DEVICES), Kind::Guardian).await;
                }
            }
        }
    }

    async fn wake_guardians(&mut self, seats: impl Iterator<Item = usize>, kind: Kind) {
        let wake = |(seat, band)| self.phones.clone().wake_guardian(band, seat);
        let wakes = Vec::from_iter(seats.cartesian_product(0..BANDS).map(wake));
        self.costs.charge(kind, wakes.len(), all(wakes, self.at_once.1)).await;
    }
}

impl State {
    fn wards(&self) -> usize {
        self.saved.len() / BANDS
    }

    fn read(folder: &Path) -> Self {
        let path = folder.join(STATE_FILE);
        let state = fs::read(&path).expect("the folder has no world whose last run ended well");
        serde_json::from_slice(&state).unwrap()
    }
}

async fn all(tasks: impl IntoIterator<Item: Future<Output = ()> + Send + 'static>, at_once: usize) {
    let running = stream::iter(tasks).map(tokio::spawn).buffer_unordered(at_once);
    running.for_each(async |ended| ended.unwrap()).await;
}
