//! Seeded histories through up to three successors, with a thief, removals, full journals, kills, lost data
//! folders, lost phones and compactions. The oracle knows only what each app had read before it saved.

use std::collections::{BTreeMap, BTreeSet};

use kinfold_core::crypto::Rng;
use kinfold_core::memory::{Fault, Point};

use super::*;

const DEVICES: [usize; 3] = [OWNER, SECOND, SPARE[5]];
const THIEF: usize = SPARE[6];
const KEYS: [&str; 5] = ["a", "b", "c", "d", "e"];

/// A put or a delete. A value is known by its length.
struct Save {
    device: usize,
    key: &'static str,
    value: Option<u64>,
    replaces: Vec<u64>,
    /// Its device's own pending values of that key that went with a data folder. It replaces those too (R5).
    dismisses: Vec<u64>,
    is_acknowledged: bool,
    /// It is a thief's, or was pending when its device lost its data or its seat.
    may_be_lost: bool,
    /// It is a thief's, and no save of the owner's descends from it.
    is_void: bool,
}

struct Storm {
    world: World,
    rng: Rng,
    saves: Vec<Save>,
    /// Those of the present identity, and of the one before.
    guardians: [[usize; 5]; 2],
    /// The devices that may hold a save of the thief's.
    tainted: BTreeSet<usize>,
    /// Those that are not lost for good.
    devices: Vec<usize>,
    /// The values that each has shown as acknowledged.
    confirmed: BTreeSet<(usize, u64)>,
    /// The pending values and copies of its own that each has lost.
    wiped: BTreeMap<(usize, &'static str), Vec<u64>>,
}

impl Storm {
    fn pick<T: Copy>(&mut self, all: &[T]) -> T {
        all[self.rng.below(all.len() as u64) as usize]
    }

    fn device(&mut self) -> usize {
        self.pick(&self.devices.clone())
    }

    fn shown(&mut self, device: usize, key: &str, scope: Scope) -> Result<Vec<u64>> {
        let versions = self.world.call(device, |node| node.get(&key.into(), scope))?;
        Ok(versions.iter().map(|it| it.bytes).collect())
    }

    fn status(&mut self, device: usize) -> Option<Status> {
        let own = self.world.own(device)?;
        self.world.call(device, |node| node.status(own)).ok()
    }

    fn edit(&mut self, device: usize) {
        let key = self.pick(&KEYS);
        let Ok(replaces) = self.shown(device, key, Scope::Latest) else { return };
        let least = self.pick(&[None, Some(1), Some(1), Some(70_000)]);
        let value = least.map(|it| it + self.saves.len() as u64);
        let saved = self.world.call(device, |node| match value {
            Some(length) => node.put(&key.into(), &bytes(1, length as usize)),
            None => node.delete(&key.into()),
        });
        println!("{device} saves {key} = {value:?} over {replaces:?}: {:?}", saved.as_ref().err());
        if saved.is_err() {
            return;
        }
        if self.tainted.contains(&device)
            && self.status(device).is_some_and(|it| it.epoch == Some(0))
        {
            self.saves.iter_mut().for_each(|it| it.is_void = false);
        }
        let (is_acknowledged, may_be_lost, is_void) = (false, device == THIEF, device == THIEF);
        self.saves.push(Save {
            device,
            key,
            value,
            replaces,
            dismisses: self.wiped.get(&(device, key)).cloned().unwrap_or_default(),
            is_acknowledged,
            may_be_lost,
            is_void,
        });
    }

    fn meet(&mut self, phones: &[usize]) {
        println!("{phones:?} meet");
        self.world.only(phones);
        self.world.run_for(60_000);
        self.world.only(&[]);
        self.world.frames.clear();
        for &device in phones.iter().filter(|it| DEVICES.contains(it)) {
            for key in KEYS {
                let settled = self.shown(device, key, Scope::Settled).unwrap_or_default();
                self.confirmed.extend(settled.into_iter().map(|value| (device, value)));
            }
        }
        if phones.iter().any(|it| *it == THIEF || self.tainted.contains(it)) {
            self.tainted.extend(phones.iter().filter(|it| DEVICES.contains(it)));
        }
    }

    fn wake(&mut self, device: usize, is_metered: bool) {
        self.world.peers[device].node.as_mut().unwrap().set_metered(is_metered);
        print!("metered {is_metered}: ");
        self.meet(&[&self.guardians[0][..], &[device]].concat());
        let is_clear = |it: Status| it.phase == Phase::Active && it.pending_facts == 0;
        if self.status(device).is_some_and(is_clear) {
            let own = self.saves.iter_mut().filter(|it| it.device == device);
            own.for_each(|it| it.is_acknowledged = true);
        }
    }

    fn risk_pending(&mut self, device: usize) {
        let pending = self.saves.iter_mut().filter(|it| it.device == device && !it.is_acknowledged);
        pending.for_each(|it| it.may_be_lost = true);
    }

    fn wipe(&mut self, device: usize) {
        println!("{device} loses its data folder");
        self.risk_pending(device);
        let phone = self.world.peers[device].key;
        for key in KEYS {
            let shown = self.world.call(device, |node| node.get(&key.into(), Scope::Latest));
            let own = shown
                .iter()
                .flatten()
                .filter(|it| it.device == phone && it.state == SaveState::Pending);
            self.wiped.entry((device, key)).or_default().extend(own.map(|it| it.bytes));
        }
        self.world.peers[device].disk.wipe();
        self.world.restart(device);
    }

    fn copy(&mut self, device: usize, partial: bool) {
        if self.keeps_former(device) {
            let copied = self.world.call(device, |node| node.succeed(partial));
            println!("{device} copies, partial {partial}: {:?}", copied.map(|it| it.copied));
        }
    }

    fn keeps_former(&mut self, device: usize) -> bool {
        self.world.call(device, Node::former_journal).is_ok_and(|it| it.is_some())
    }

    fn abandon(&mut self, device: usize) {
        let done = self.world.call(device, |node| node.abandon_former(false));
        println!("{device} abandons: {done:?}");
    }

    fn set_quota(&mut self, bytes: u64) {
        println!("the quota is {bytes}");
        for device in self.devices.clone() {
            self.world.peers[device].config.limits.journal_bytes_max = bytes;
            self.world.restart(device);
        }
    }

    /// The thief's removal commits, and he then tells his saves to devices that may not know.
    fn steal(&mut self) {
        self.wake(THIEF, false);
        let (remover, stolen) = (self.device(), self.world.peers[THIEF].key);
        let removal = self.world.propose(remover, Operation::RemoveDevice(stolen));
        self.wake(remover, false);
        assert!(self.world.done(remover, removal));
        (0..4).for_each(|_| self.edit(THIEF));
        for _ in 0..2 {
            let device = self.device();
            self.meet(&[THIEF, device]);
        }
    }

    fn reseat(&mut self, device: usize, by: usize) {
        let is_active = |it: Status| it.phase == Phase::Active;
        if device == by || ![device, by].iter().all(|it| self.status(*it).is_some_and(is_active)) {
            return;
        }
        println!("{by} removes {device}, and adds it again");
        self.risk_pending(device);
        let phone = self.world.peers[device].key;
        self.wake(by, false);
        self.world.propose(by, Operation::RemoveDevice(phone));
        self.wake(by, false);
        self.world.enlist(by, Role::Device, &[device]);
        self.copy(device, true);
        let addition = self.world.propose(by, Operation::AddDevice(phone));
        self.wake(by, false);
        assert!(self.world.done(by, addition));
        self.wake(device, false);
    }

    fn step(&mut self, is_rough: bool) {
        let (device, other) = (self.device(), self.device());
        match self.rng.below(if is_rough { 35 } else { 27 }) {
            0..8 => self.edit(device),
            8..11 => self.meet(&[device, other]),
            draw @ 11..18 => self.wake(device, draw > 15),
            draw @ 18..23 => self.copy(device, draw > 19),
            23..26 => self.abandon(device),
            26 => self.meet(&[&self.guardians[1][..], &[device]].concat()),
            27 => {
                let (after, error) =
                    (self.rng.below(30) as u32, DiskError::Failed("killed".into()));
                let fault = Fault { point: Point::Write, after, error, lands: after % 2 == 0 };
                self.world.peers[device].disk.set_fault(Some(fault));
                self.copy(device, true);
                self.world.peers[device].disk.set_fault(None);
                self.world.restart(device);
            }
            28 => self.wipe(device),
            29 => self.reseat(device, other),
            30 if self.status(device).is_some_and(|it| it.phase == Phase::Active) => {
                println!("{device} compacts");
                self.compact(device);
            }
            32 if self.devices.len() == DEVICES.len() && device == other => {
                println!("{device} is lost");
                self.devices.retain(|it| *it != device);
                let own = self.saves.iter_mut().filter(|it| it.device == device);
                own.for_each(|it| it.may_be_lost = true);
            }
            33 => {
                println!("{device} replaces its key");
                self.wake(device, false);
                drop(self.world.call(device, |node| node.propose(Operation::ReplaceKey)));
                self.copy(device, true);
                self.wake(device, false);
            }
            34 => {
                println!("{device} has a short wake");
                let awake = self.guardians[0].into_iter().chain([device]);
                awake.for_each(|it| self.world.set_online(it, true));
                self.world.step(4_000, self.rng.below(150) as usize);
                self.world.only(&[]);
            }
            _ => {
                let used_bytes = self.status(device).map_or(0, |it| it.bytes);
                self.set_quota(used_bytes.max(200_000) + 30_000);
            }
        }
    }

    fn compact(&mut self, device: usize) {
        let awake = [&self.guardians[0][..], &self.devices].concat();
        self.tainted.extend(DEVICES);
        for days in [8, 0, 31, 8, 1] {
            if days == 0 {
                drop(self.world.call(device, |node| node.propose(Operation::Compact)));
            }
            crate::deletion::pass_days(&mut self.world, days, &awake);
            self.world.approve_all(&self.guardians[0]);
            self.meet(&awake);
        }
    }

    fn succeed(&mut self) {
        let founder = self.device();
        println!("{founder} succeeds");
        self.world.call(founder, |node| node.succeed(true)).unwrap();
        let others = Vec::from_iter(self.devices.iter().copied().filter(|it| *it != founder));
        for _ in 0..self.rng.below(8) {
            let (device, other) = (self.device(), self.device());
            self.edit(device);
            self.meet(&[device, other]);
        }
        self.guardians.swap(0, 1);
        self.world.journal = self.world.found(founder, &others, &self.guardians[0], 0);
        let is_metered = self.pick(&[false, true]);
        self.wake(founder, is_metered);
    }

    /// Each device does what its refusals advise, until it can give up the former identity.
    fn finish(&mut self) {
        self.set_quota(1 << 26);
        for round in 0..5 {
            for device in self.devices.clone() {
                if round == 0 || self.keeps_former(device) {
                    if round > 1 {
                        self.meet(&[&self.guardians[1][..], &self.devices].concat());
                    }
                    self.copy(device, round > 1);
                    self.wake(device, false);
                    self.abandon(device);
                }
            }
        }
        // What is left lacks facts that nobody has any more.
        for device in self.devices.clone() {
            if self.keeps_former(device) {
                assert!(self.world.call(device, |node| node.succeed(false)).is_err(), "stuck");
                self.world.call(device, |node| node.abandon_former(true)).unwrap();
            }
        }
    }

    /// Whether `value` is among the `found`, or a save that replaces it accounts for its absence.
    fn is_kept(&self, value: u64, found: &BTreeSet<u64>) -> bool {
        let mut later = self.saves.iter().filter(|it| {
            !it.is_void && (it.replaces.contains(&value) || it.dismisses.contains(&value))
        });
        found.contains(&value) || later.any(|it| it.value.is_none_or(|it| self.is_kept(it, found)))
    }

    fn check(&mut self, device: usize) {
        let shown = KEYS.map(|key| (key, self.shown(device, key, Scope::Settled).unwrap()));
        let orphans = orphans(&mut self.world, device);
        let mut found = BTreeSet::from_iter(orphans.iter().filter_map(|it| it.bytes));
        println!("{device} shows {shown:?}, and has the orphans {found:?}");
        let shown = BTreeMap::from(shown);
        found.extend(shown.values().flatten());
        let is_honest =
            |value| self.saves.iter().any(|it| it.value == Some(value) && it.device != THIEF);
        for &(_, value) in self.confirmed.iter().filter(|it| it.0 == device && is_honest(it.1)) {
            assert!(self.is_kept(value, &found), "the acknowledged {value} is lost");
        }
        if self.saves.iter().all(|it| !it.may_be_lost) {
            let is_replaced = |value| self.saves.iter().any(|it| it.replaces.contains(&value));
            let stale = orphans.iter().filter_map(|it| it.bytes).find(|it| is_replaced(*it));
            assert!(
                stale.is_none() || self.devices.len() < DEVICES.len(),
                "{stale:?} stays an orphan"
            );
        }
        for save in self.saves.iter().filter(|it| !it.may_be_lost) {
            let count = |value| shown[save.key].iter().filter(|it| **it == value).count();
            save.replaces.iter().for_each(|it| assert_eq!(count(*it), 0, "{it} is back"));
            let Some(value) = save.value else { continue };
            assert!(count(value) < 2, "{value} shows twice");
            assert!(self.is_kept(value, &found), "{value} is lost");
        }
    }
}

fn storm(seed: u64) {
    println!("seed {seed}");
    let mut world = World::unfounded(0, |_| {});
    world.journal = world.found(OWNER, &[SECOND, DEVICES[2], THIEF], &GUARDIANS, 0);
    world.only(&[&DEVICES[..], &GUARDIANS, &[THIEF]].concat());
    world.only(&[]);
    let (rng, (saves, tainted, confirmed, wiped)) =
        (Rng::new(Hash::of("storm", &seed).0), Default::default());
    let mut it = Storm {
        world,
        rng,
        saves,
        guardians: [GUARDIANS, NEXT],
        tainted,
        devices: DEVICES.into(),
        confirmed,
        wiped,
    };
    (0..30).for_each(|_| it.step(false));
    if seed & 1 == 1 {
        it.steal();
    }
    for _ in 0..=(seed >> 1) % 3 {
        (0..it.rng.below(12)).for_each(|_| it.step(false));
        it.succeed();
        (0..it.rng.below(50)).for_each(|_| it.step(seed & 12 != 0));
        it.finish();
    }
    it.devices.repeat(3).into_iter().for_each(|device| it.wake(device, false));
    it.devices.clone().into_iter().for_each(|device| it.check(device));
}

/// `STORM_SEEDS=100..2000` runs others.
#[test]
fn no_storm_loses_a_value_or_brings_one_back() {
    let seeds = std::env::var("STORM_SEEDS").unwrap_or("0..32".into());
    let (first, end) = seeds.split_once("..").unwrap();
    let seeds = first.parse().unwrap()..end.parse().unwrap();
    let failed = seeds.filter(|seed| std::panic::catch_unwind(|| storm(*seed)).is_err());
    assert_eq!(Vec::from_iter(failed), [0u64; 0]);
}
