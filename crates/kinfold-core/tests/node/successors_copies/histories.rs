//! Seeded histories in which three devices edit, copy, sleep and abandon in any order.

use std::collections::{BTreeMap, BTreeSet};

use kinfold_core::crypto::Rng;

use super::*;

const DEVICES: [usize; 3] = [OWNER, SECOND, SPARE[5]];
const KEYS: [&str; 3] = ["a", "b", "c"];

/// Each value has a length of its own, by which it is known.
struct History {
    world: World,
    rng: Rng,
    saved: BTreeMap<u64, &'static str>,
    replaced: BTreeSet<u64>,
}

impl History {
    fn pick<T: Copy>(&mut self, all: &[T]) -> T {
        all[self.rng.below(all.len() as u64) as usize]
    }

    fn shown(&mut self, device: usize, key: &str, scope: Scope) -> Result<Vec<u64>> {
        let versions = self.world.call(device, |node| node.get(&key.into(), scope))?;
        Ok(versions.iter().map(|it| it.bytes).collect())
    }

    fn edit(&mut self, device: usize) {
        let key = self.pick(&KEYS);
        let Ok(seen) = self.shown(device, key, Scope::Latest) else { return };
        self.replaced.extend(seen);
        let Some(least) = self.pick(&[None, Some(1), Some(1), Some(70_000)]) else {
            return delete(&mut self.world, device, key);
        };
        let length = least + self.saved.len();
        self.world.put(device, key, &bytes(1, length));
        self.saved.insert(length as u64, key);
    }

    fn live_in_former(&mut self) {
        for _ in 0..20 {
            let pair = [self.pick(&DEVICES), self.pick(&DEVICES)];
            self.edit(pair[0]);
            if self.pick(&[true, false, false]) {
                self.world.only(&pair);
                self.world.only(&[]);
            }
        }
    }

    fn live_in_successor(&mut self) {
        for _ in 0..40 {
            let device = self.pick(&DEVICES);
            match self.rng.below(8) {
                0 => self.edit(device),
                1 | 2 => self.copy_again(device),
                3 => drop(self.world.call(device, |node| node.abandon_former(false))),
                other => self.wake(device, other > 4),
            }
        }
    }

    fn copy_again(&mut self, device: usize) {
        if self.world.call(device, Node::former_journal).unwrap().is_some() {
            drop(self.world.call(device, |node| node.succeed(true)));
        }
    }

    fn wake(&mut self, device: usize, is_metered: bool) {
        self.world.peers[device].node.as_mut().unwrap().set_metered(is_metered);
        wake(&mut self.world, &[device]);
    }
}

#[test]
fn no_history_loses_a_value_or_brings_one_back() {
    for seed in 0..24 {
        let mut world = World::unfounded(0, |_| {});
        world.journal = world.found(OWNER, &DEVICES[1..], &GUARDIANS, 0);
        world.only(&[&DEVICES[..], &GUARDIANS].concat());
        world.only(&[]);
        let (saved, replaced) = Default::default();
        let mut it = History { world, rng: Rng::new([seed; 32]), saved, replaced };
        it.live_in_former();
        succeed(&mut it.world);
        it.world.found(OWNER, &DEVICES[1..], &NEXT, 0);
        it.live_in_successor();
        DEVICES.repeat(3).into_iter().for_each(|device| it.wake(device, false));
        for device in DEVICES {
            let doubted = orphans(&mut it.world, device);
            for (value, key) in it.saved.clone() {
                let shown = it.shown(device, key, Scope::Settled).unwrap();
                let count = shown.iter().filter(|other| **other == value).count();
                let is_doubted = doubted.iter().any(|orphan| orphan.bytes == Some(value));
                match it.replaced.contains(&value) {
                    true => assert_eq!(count, 0, "seed {seed}: {value} is back"),
                    false => assert!(
                        count == 1 || (count == 0 && is_doubted),
                        "seed {seed}: {value} shows {count} times"
                    ),
                }
            }
        }
    }
}
