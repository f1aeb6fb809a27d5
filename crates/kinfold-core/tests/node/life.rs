//! The everyday life of one identity, day after day, and what each stretch of it costs.
//!
//! Two devices, five guardians and one relay. No two phones are ever online together, and each
//! wake starts its app afresh. Of every 20 operations, 15 are rotations, 3 are guardian
//! changes, one recovers after both devices are lost, and the next adds a second device. An owner
//! of one device keeps it, and rotates in place of those two.

// The nodes run on virtual time. The real clock only measures them.
#![allow(clippy::disallowed_methods)]

use std::collections::BTreeMap;
use std::time::Instant;

use kinfold_core::memory::MemoryDisk;
use kinfold_core::*;

use crate::world::*;

const DAY_S: u64 = 24 * 3600;
const OPERATIONS_A_YEAR: u64 = 175;
/// A new phone's first copy of the journal is no ordinary wake. A metered one may take a week.
const NEW_DAYS: u64 = 8;
/// An owner of one device takes this long to read the code of a release to her guardians.
const ASKING_DAYS: u64 = 7;
/// The keys that the saves which add none write again and again.
const HOT_KEYS: u64 = 100;
/// The table that holds a journal's runs, in the sixth byte of a row's key.
const FACT_TABLE: u8 = 12;

#[derive(Clone, Copy)]
pub struct Workload {
    /// As small saves add keys, large values are deleted, so that this much stays live.
    pub live_bytes: usize,
    /// The size of each large value. One of them is overwritten every day.
    pub large_bytes: usize,
    pub small_bytes: usize,
    /// Small saves before each wake of the devices. Every second one adds a key.
    pub saves_a_wake: u64,
    pub wakes_a_day: u64,
    /// How many of every 3 guardian changes replace the oldest guardian. The rest only deal anew.
    pub newcomers: u64,
    pub quota_bytes: u64,
    pub has_one_device: bool,
}

/// What a stretch of days cost. Wakes are those of phones that are neither new nor metered.
#[derive(Debug, Default)]
pub struct Figures {
    pub epochs: u64,
    /// What a guardian's rows grew by in an epoch, without the facts.
    pub epoch_bytes: u64,
    pub guardian: Costs,
    pub device: Costs,
    /// A small save of a key that every earlier device has written too.
    pub overwrite_us: Samples,
    /// The most that a guardian's rows took.
    pub disk_bytes: u64,
    /// What the new device of the last recovery sent and received.
    pub recovery_bytes: u64,
    pub recovery_ms: u64,
    /// How often the owner was told to ask her guardians for a release.
    pub times_told: u64,
}

#[derive(Debug, Default)]
pub struct Costs {
    pub wake_bytes: Samples,
    /// Opening the phone and its whole wake, with the relay's part.
    pub wake_us: Samples,
    pub vault_bytes: Samples,
}

#[derive(Debug, Default)]
pub struct Samples(Vec<u64>);

pub struct Life {
    world: World,
    workload: Workload,
    day: u64,
    devices: Vec<usize>,
    /// The oldest first.
    guardians: Vec<usize>,
    /// Each phone that wakes: those above, and a newcomer.
    phones: BTreeMap<usize, Phone>,
    /// The operation under way, and the guardians once it is done.
    open: Option<(OperationId, Vec<usize>)>,
    operations: u64,
    /// The day since which the owner's status has shown the code of a release.
    told_day: Option<u64>,
    /// The seed and length of each live value.
    values: BTreeMap<String, (u64, usize)>,
    live_bytes: usize,
    saves: u64,
    unacknowledged: Vec<(usize, Head)>,
    figures: Figures,
    chain_before: (u64, u64),
}

#[derive(Clone, Copy)]
struct Phone {
    since_day: u64,
    /// Whether it is metered six days in seven.
    metered: bool,
}

impl Life {
    pub fn new(workload: Workload) -> Self {
        let mut world =
            World::unfounded(1, |limits| limits.journal_bytes_max = workload.quota_bytes);
        let devices = if workload.has_one_device { vec![OWNER] } else { vec![OWNER, SECOND] };
        world.journal = world.found(OWNER, &devices[1..], &GUARDIANS, 0);
        let phone = |index| (index, Phone { since_day: 0, metered: [3, 5].contains(&index) });
        let mut life = Self {
            world,
            workload,
            day: 0,
            phones: devices.iter().copied().chain(GUARDIANS).map(phone).collect(),
            devices,
            guardians: GUARDIANS.to_vec(),
            open: None,
            operations: 0,
            told_day: None,
            values: BTreeMap::new(),
            live_bytes: 0,
            saves: 0,
            unacknowledged: Vec::new(),
            figures: Figures::default(),
            chain_before: (0, 0),
        };
        life.world.only(&[]);
        for index in 1..workload.live_bytes / workload.large_bytes {
            life.save(OWNER, format!("album/{index:04}"), workload.large_bytes);
        }
        life.wake_until("the first saves are acknowledged", Self::all_acknowledged);
        life.chain_before = life.chain();
        life
    }

    /// It panics if a save or an operation is refused, or if a guardian is asked to shorten a wait.
    /// They do say yes to releases, since a recovery comes during each wait. With one device, they
    /// do so only once the owner has been told to ask them.
    pub fn live_a_day(&mut self) {
        for wake in 0..self.workload.wakes_a_day {
            self.operate();
            self.write(wake);
            self.wake_all();
            self.world.pass(DAY_S / self.workload.wakes_a_day);
        }
        let is_told = self.world.status(self.devices[0]).release_code.is_some();
        self.figures.times_told += u64::from(is_told && self.told_day.is_none());
        self.told_day = is_told.then(|| self.told_day.unwrap_or(self.day));
        self.day += 1;
    }

    /// The figures since they were last taken.
    pub fn take_figures(&mut self) -> Figures {
        let (epoch, chain_bytes) = self.chain();
        let before = std::mem::replace(&mut self.chain_before, (epoch, chain_bytes));
        self.figures.epochs = epoch - before.0;
        self.figures.epoch_bytes = (chain_bytes - before.1) / self.figures.epochs;
        std::mem::take(&mut self.figures)
    }

    /// How many operations it has begun.
    pub fn operations(&self) -> u64 {
        self.operations
    }

    /// Loses both devices, recovers, and compares every live value. Returns how many there are.
    pub fn recover_and_compare(&mut self) -> usize {
        self.wake_until("the last operation is done", |life| !life.is_operating());
        self.recover();
        for (key, &(seed, bytes)) in &self.values {
            let restored = self.world.settled(self.devices[0], key);
            assert!(restored == [value(seed, bytes)], "{key} was not restored");
        }
        self.values.len()
    }

    fn write(&mut self, wake: u64) {
        let Workload { large_bytes, small_bytes, .. } = self.workload;
        let mut device = self.devices[(self.day + wake) as usize % self.devices.len()];
        // A device that is still being added cannot save.
        if self.is_new(device) && self.world.status(device).phase != Phase::Active {
            device = self.devices[0];
        }
        if wake == 0 {
            self.save(device, "database".into(), large_bytes);
        }
        for index in 0..self.workload.saves_a_wake {
            let key = match index % 2 {
                0 => format!("notes/{}", self.saves),
                _ => format!("settings/{}", self.saves % HOT_KEYS),
            };
            self.save(device, key, small_bytes);
        }
        if self.live_bytes >= self.workload.live_bytes + large_bytes
            && let Some(entry) = self.values.first_entry().filter(|it| it.key().contains("album"))
        {
            let (key, (_, bytes)) = entry.remove_entry();
            let delete = self.world.call(device, |node| node.delete(&key.as_str().into()));
            self.unacknowledged.push((device, delete.unwrap()));
            self.live_bytes -= bytes;
        }
    }

    fn save(&mut self, device: usize, key: String, bytes: usize) {
        self.saves += 1;
        let value = value(self.saves, bytes);
        let start = Instant::now();
        let save = self.world.call(device, |node| node.put(&key.as_str().into(), &value));
        if key.starts_with("settings") {
            self.figures.overwrite_us.0.push(start.elapsed().as_micros() as u64);
        }
        let save = save.unwrap_or_else(|error| panic!("day {}: {error}", self.day));
        self.unacknowledged.push((device, save));
        self.live_bytes += bytes;
        self.live_bytes -= self.values.insert(key, (self.saves, bytes)).map_or(0, |old| old.1);
    }

    /// Begins the next operation if it is due and the last one is done.
    fn operate(&mut self) {
        if self.is_operating() || self.operations * 365 > self.day * OPERATIONS_A_YEAR {
            return;
        }
        self.operations += 1;
        let (owner, mut guardians) = (self.devices[0], self.guardians.clone());
        let operation = match self.operations % 20 {
            0 | 1 if self.workload.has_one_device => Operation::Rotate,
            0 => return self.recover(),
            1 if self.devices.len() == 1 => {
                let phone = self.new_phone(false);
                self.devices.push(phone);
                Operation::AddDevice(self.world.enlist(owner, Role::Device, &[phone])[0])
            }
            5 | 10 | 15 => {
                if (self.operations % 20 / 5) <= self.workload.newcomers {
                    let newcomer = self.new_phone(self.phones[&guardians.remove(0)].metered);
                    self.world.enlist(owner, Role::Guardian, &[newcomer]);
                    guardians.push(newcomer);
                }
                let guardians =
                    guardians.iter().map(|phone| self.world.peers[*phone].key).collect();
                let friends = Vec::new();
                Operation::SetHolders(Holders { guardians, threshold: 3, friends, wait_s: 0 })
            }
            _ => Operation::Rotate,
        };
        self.open = Some((self.world.propose(owner, operation), guardians));
    }

    fn is_operating(&mut self) -> bool {
        let Some((id, guardians)) = &self.open else { return false };
        match self.world.operation(self.devices[0], *id) {
            OperationState::Done(_) => {
                let seated = [&self.devices[..], guardians].concat();
                self.phones.retain(|phone, _| seated.contains(phone));
                (self.guardians, self.open) = (guardians.clone(), None);
            }
            OperationState::Refused(why) => panic!("day {}: {why}", self.day),
            _ => {}
        }
        self.open.is_some()
    }

    /// The owner cannot save meanwhile, and so has the guardians open their apps until it is done.
    fn recover(&mut self) {
        self.wake_until("all saves are acknowledged", Self::all_acknowledged);
        self.phones.retain(|phone, _| !self.devices.contains(phone));
        self.devices = vec![self.new_phone(false)];
        let id = self.world.recover(self.devices[0], &self.guardians);
        self.open = Some((id, self.guardians.clone()));
        (self.figures.recovery_bytes, self.figures.recovery_ms) = (0, 0);
        self.wake_until("the recovery is done", |life| !life.is_operating());
    }

    fn all_acknowledged(&mut self) -> bool {
        self.unacknowledged.retain(|(device, save)| !self.world.acked(*device, *save));
        self.unacknowledged.is_empty()
    }

    fn wake_until(&mut self, what: &str, is_done: fn(&mut Self) -> bool) {
        // Those are no ordinary wakes.
        let costs = [&mut self.figures.guardian, &mut self.figures.device].map(std::mem::take);
        let done = (0..30).any(|_| {
            self.wake_all();
            is_done(self)
        });
        assert!(done, "day {}: it waits in vain until {what}", self.day);
        [self.figures.guardian, self.figures.device] = costs;
    }

    /// Wakes the device that saved last, the guardians, and then the other device, whose next
    /// writes therefore replace those saves.
    fn wake_all(&mut self) {
        let writer = self.unacknowledged.last().map(|(device, _)| *device);
        let mut phones = Vec::from_iter(self.phones.keys().copied());
        phones.sort_by_key(|phone| (Some(*phone) != writer, self.devices.contains(phone)));
        phones.into_iter().for_each(|phone| self.wake(phone));
    }

    fn wake(&mut self, index: usize) {
        let Phone { since_day, metered } = self.phones[&index];
        let is_metered = metered && self.day % 7 != index as u64 % 7;
        let may_release = !self.workload.has_one_device
            || self.told_day.is_some_and(|day| self.day >= day + ASKING_DAYS);
        let (start, world) = (Instant::now(), &mut self.world);
        world.restart(index);
        world.peers[index].node.as_mut().unwrap().set_metered(is_metered);
        world.only(&[index]);
        for question in world.call(index, Node::questions).unwrap() {
            assert!(!matches!(question.subject, Subject::Compaction(_)), "day {}", self.day);
            let is_asked = may_release || !matches!(question.subject, Subject::Release { .. });
            if is_asked && question.answer == Answer::Open && self.guardians.contains(&index) {
                world.call(index, |node| node.answer(question.journal, question.id, true)).unwrap();
                world.run();
            }
        }
        world.only(&[]);
        let (elapsed, counters) = (start.elapsed(), world.counters(index));
        let bytes = counters.bytes_sent + counters.bytes_received;
        world.frames.clear();
        world.peers[index].events.clear();
        assert_eq!(world.peers[index].failures, []);

        let (is_new, figures) = (self.is_new(index), &mut self.figures);
        if self.devices == [index] && self.day == since_day && since_day > 0 {
            figures.recovery_bytes += bytes;
            figures.recovery_ms += elapsed.as_millis() as u64;
        }
        let costs = match self.devices.contains(&index) {
            _ if metered || is_new => return,
            true => &mut figures.device,
            false if self.guardians.contains(&index) => {
                figures.disk_bytes = figures.disk_bytes.max(counters.held_bytes);
                &mut figures.guardian
            }
            false => return,
        };
        let Ok(VaultContents::Current(vault)) = self.world.peers[index].disk.vault().load() else {
            panic!("phone {index} has no vault");
        };
        costs.wake_bytes.0.push(bytes);
        costs.wake_us.0.push(elapsed.as_micros() as u64);
        costs.vault_bytes.0.push(vault.len() as u64);
    }

    fn is_new(&self, phone: usize) -> bool {
        self.day < self.phones[&phone].since_day + NEW_DAYS
    }

    /// An empty phone, in the place of one that no longer wakes.
    fn new_phone(&mut self, metered: bool) -> usize {
        let index = (0..PHONES).find(|index| !self.phones.contains_key(index)).unwrap();
        self.world.peers[index].disk = MemoryDisk::default();
        self.world.restart(index);
        self.phones.insert(index, Phone { since_day: self.day, metered });
        index
    }

    /// The epoch of the oldest guardian that is not metered, and its rows without the facts.
    fn chain(&mut self) -> (u64, u64) {
        let guardian = *self.guardians.iter().find(|it| !self.phones[it].metered).unwrap();
        let snapshot = self.world.peers[guardian].disk.snapshot();
        let rows = snapshot.rows().filter(|(key, _)| key[5] != FACT_TABLE);
        let bytes = rows.map(|(key, value)| (key.len() + value.len()) as u64).sum();
        (self.world.view(guardian).unwrap().epoch, bytes)
    }
}

impl Samples {
    pub fn mean(&self) -> u64 {
        self.0.iter().sum::<u64>() / self.0.len() as u64
    }

    pub fn percentile(&self, percent: usize) -> u64 {
        *self.0.clone().select_nth_unstable(self.0.len() * percent / 100).1
    }

    pub fn max(&self) -> u64 {
        *self.0.iter().max().unwrap()
    }
}

fn value(seed: u64, bytes: usize) -> Vec<u8> {
    let mut value = vec![0; bytes];
    blake3::Hasher::new().update(&seed.to_le_bytes()).finalize_xof().fill(&mut value);
    value
}
