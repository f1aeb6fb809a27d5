//! R14 and R5 on real nodes, against a plain model of what the users did.
//!
//! Two devices put and delete a few keys, amid short wakes, wiped relays, old backups and damage.
//! The model knows only what each write's device showed before it, and which saves were hit.
//! Each sound save must end acknowledged or listed as an orphan, and no replaced value may return unasked.

use std::collections::BTreeMap;

use kinfold_core::crypto::Rng;

use super::*;

const KEYS: [&str; 3] = ["one", "two", "three"];
const DEVICES: [usize; 2] = [OWNER, SECOND];
/// In the stories from this seed on, damage hits the same save on both devices.
const HITS_BOTH: u64 = 1_000_000;

/// A put or a delete. A put's value starts with its number in the story.
struct Deed {
    device: usize,
    key: &'static str,
    is_put: bool,
    save: Head,
    /// The puts that it replaces: those that were shown, and those that they replace.
    replaces: BTreeSet<usize>,
    /// Those, and any that it replaces if its device held them, or had lost them.
    may_replace: BTreeSet<usize>,
    /// The ends of its rows, which are signatures.
    rows: BTreeSet<Vec<u8>>,
    may_be_lost: bool,
}

struct Story {
    world: World,
    rng: Rng,
    deeds: Vec<Deed>,
    /// Of each device: a data folder, and how many deeds there were by then.
    backups: [Option<(Snapshot, usize)>; 2],
    told: Vec<String>,
    hits_both: bool,
    /// How often damage has struck. Each third time it spares the second copy.
    damages: u64,
    /// The facts that each fact names.
    follows: BTreeMap<FactId, BTreeSet<FactId>>,
    /// Of each device: the facts of which a fault has taken its last copy.
    taken: [BTreeSet<FactId>; 2],
}

impl Story {
    fn pick<T: Copy>(&mut self, among: &[T]) -> T {
        among[self.rng.below(among.len() as u64) as usize]
    }

    /// Each row of a run, with its number among all rows.
    fn runs(&self, device: usize) -> Vec<(u64, Vec<u8>)> {
        let rows = self.world.peers[device].disk.snapshot();
        let runs = (0..).zip(rows.rows()).filter(|(_, (key, _))| key[5] == RUNS);
        runs.map(|(number, (_, row))| (number, row[row.len() - 32..].to_vec())).collect()
    }

    /// The facts in a device's rows, whether held or parked. It notes what they name.
    fn stored(&mut self, device: usize) -> BTreeSet<FactId> {
        let (rows, mut facts) = (self.world.peers[device].disk.snapshot(), BTreeSet::new());
        for run in rows.rows().filter_map(|(key, row)| tap::run_in_row(key, row)) {
            let mut named = run.follows;
            for fact in run.facts {
                self.follows
                    .entry(fact)
                    .or_default()
                    .extend(std::mem::replace(&mut named, vec![fact]));
                facts.insert(fact);
            }
        }
        facts
    }

    /// Whether a loss explains that `deed` is an orphan. A parked one needs an ancestor that is still
    /// gone. One that is held came back, or an ancestor did, only after its seat had left.
    fn has_lost_ancestor(&mut self, deed: usize) -> bool {
        let Deed { device, save, .. } = self.deeds[deed];
        let (stored, is_held) =
            (self.stored(device), self.world.fact_ids(device).contains(&save.fact));
        let (mut below, mut due) = (BTreeSet::from([save.fact]), vec![save.fact]);
        while let Some(fact) = due.pop() {
            due.extend(
                self.follows.get(&fact).into_iter().flatten().filter(|it| below.insert(**it)),
            );
        }
        below.intersection(&self.taken[device]).any(|fact| is_held || !stored.contains(fact))
    }

    fn shown(&mut self, device: usize, key: &str, scope: Scope) -> Result<Vec<usize>> {
        Ok(self.world.get(device, key, scope)?.iter().map(|value| value[0].into()).collect())
    }

    fn write(&mut self, device: usize) {
        let (key, kind) = (self.pick(&KEYS), self.pick(&["put", "put", "large", "if", "delete"]));
        let Ok(shown) = self.shown(device, key, Scope::Latest) else { return };
        let versions =
            self.world.call(device, |node| node.get(&key.into(), Scope::Latest)).unwrap();
        let live = shown.iter().zip(&versions).filter(|it| it.1.state != SaveState::Orphaned);
        let value = vec![self.deeds.len() as u8; if kind == "large" { 70_000 } else { 1 }];
        let (before, held) = (self.runs(device), self.world.fact_ids(device));
        let saved = self.world.call(device, |node| match kind {
            "delete" => node.delete(&key.into()),
            "if" => {
                let versions = node.get(&key.into(), Scope::Latest)?;
                node.put_if(&key.into(), &value, &Vec::from_iter(versions.iter().map(|it| it.save)))
            }
            _ => node.put(&key.into(), &value),
        });
        let Ok(save) = saved else { return };
        let mut replaces = BTreeSet::from_iter(shown.iter().copied());
        // An orphan has replaced nothing.
        replaces.extend(live.flat_map(|(put, _)| &self.deeds[*put].replaces));
        let mut may_replace = BTreeSet::new();
        for (number, deed) in self.deeds.iter().enumerate().filter(|(_, it)| it.key == key) {
            let is_own = deed.device == device && kind != "if";
            // No read shows a delete, so even a conditional write ends one that is an orphan.
            may_replace.extend((deed.device == device && !deed.is_put).then_some(number));
            let is_live = |world: &mut World| {
                world.call(device, |node| node.save_state(&deed.save)) != Ok(SaveState::Orphaned)
            };
            // It replaces a delete and the value that this hides, even if the delete is lost later.
            let hides = !deed.is_put && held.contains(&deed.save.fact) && is_live(&mut self.world);
            may_replace.extend(
                deed.replaces
                    .iter()
                    .filter(|it| hides && held.contains(&self.deeds[**it].save.fact)),
            );
            may_replace.extend(hides.then_some(number));
            if is_own || shown.contains(&number) {
                may_replace.extend(deed.may_replace.iter().chain([&number]));
            }
            replaces.extend(is_own.then_some(number));
        }
        let rows = self.runs(device).into_iter().map(|(_, end)| end);
        let rows = rows.filter(|end| before.iter().all(|it| it.1 != *end)).collect();
        let (number, is_put) = (self.deeds.len(), kind != "delete");
        self.told.push(format!("#{number}: {device} {kind} {key} over {shown:?} as {save:?}"));
        let may_be_lost = false;
        let deed = Deed { device, key, is_put, save, replaces, may_replace, rows, may_be_lost };
        self.deeds.push(deed);
    }

    /// It mostly hits a recent save.
    fn damage(&mut self, device: usize) {
        let mut runs = self.runs(device);
        if self.rng.below(3) > 0 {
            let recent = &self.deeds[self.deeds.len().saturating_sub(6)..];
            runs.retain(|(_, end)| recent.iter().any(|deed| deed.rows.contains(end)));
        }
        let Some((row, end)) = runs.get(self.rng.below(runs.len().max(1) as u64) as usize) else {
            return;
        };
        self.damages += 1;
        self.hit(device, *row, end);
        if self.hits_both
            && let Some((row, _)) = self.runs(1 - device).into_iter().find(|it| it.1 == *end)
        {
            self.hit(1 - device, row, end);
        }
        if self.rng.below(2) == 0 {
            self.wipe();
        }
        match self.rng.below(3) {
            0 => self.wake(&[device, 2, 3, 4]),
            1 => self.wake(&[device]),
            _ => {}
        }
    }

    fn hit(&mut self, device: usize, row: u64, end: &[u8]) {
        let rows = self.world.peers[device].disk.snapshot();
        let (key, value) = rows.rows().nth(row as usize).unwrap();
        let copy = tap::second_copy_key(self.world.journal, key, value);
        let is_spared =
            self.damages.is_multiple_of(3) && rows.rows().any(|it| Some(it.0) == copy.as_deref());
        // A run that a peer has given back may hold several saves, or chunks that end in another run.
        let run = tap::run_in_row(key, value).unwrap();
        for it in self.deeds.iter_mut().filter(|it| it.device == device && !is_spared) {
            let has_chunks = run.log == it.save.log && run.log.lane == Lane::Bulk;
            it.may_be_lost |=
                it.rows.contains(end) || run.facts.contains(&it.save.fact) || has_chunks;
        }
        self.stored(device);
        self.taken[device].extend(run.facts.iter().filter(|_| !is_spared));
        self.told.push(format!("{device} has damage in {:?}, one copy: {is_spared}", run.facts));
        match is_spared {
            true => _ = self.world.peers[device].disk.rot(row).unwrap(),
            false => rot_both(&self.world, device, row),
        }
        self.world.scrub(device);
    }

    fn wipe(&mut self) {
        self.told.push("the relay is wiped".into());
        wipe_relay(&mut self.world);
    }

    fn restore(&mut self, device: usize) {
        let before = self.stored(device);
        let Some((backup, deeds)) = &self.backups[device] else { return };
        self.deeds[*deeds..].iter_mut().for_each(|it| it.may_be_lost |= it.device == device);
        self.told.push(format!("{device} goes back to before #{deeds}"));
        self.world.peers[device].disk.restore_data(backup);
        let after = self.stored(device);
        self.taken[device].extend(before.difference(&after));
        self.world.restart(device);
    }

    fn wake(&mut self, phones: &[usize]) {
        let frames = (self.rng.below(4) == 0).then(|| self.rng.below(40) as usize);
        self.told.push(format!("{phones:?} wake, for {frames:?} frames"));
        match frames {
            Some(frames) => {
                phones.iter().for_each(|phone| self.world.set_online(*phone, true));
                self.world.run_frames(frames);
            }
            None => self.world.only(phones),
        }
        self.world.only(&[]);
    }

    fn step(&mut self) {
        let device = self.pick(&DEVICES);
        match self.rng.below(20) {
            0..8 => (0..=self.rng.below(3)).for_each(|_| self.write(device)),
            8..11 => self.damage(device),
            11 => self.wake(&[device]),
            12..15 => self.wake(&DEVICES),
            15 => self.wake(&[device, 6]),
            16 => self.wake(&[device, 2, 3, 4]),
            17 => self.wipe(),
            18 => {
                let backup = self.world.peers[device].disk.snapshot();
                self.told.push(format!("{device} makes a backup"));
                self.backups[device] = Some((backup, self.deeds.len()));
            }
            _ => self.restore(device),
        }
    }

    /// What is wrong once all have met.
    fn verdict(&mut self) -> Option<String> {
        self.world.only(&ROSTER);
        self.world.run_for(120_000);
        for key in KEYS {
            let shown = DEVICES.map(|device| self.shown(device, key, Scope::Settled));
            let [Ok(first), Ok(second)] = &shown else { return Some(format!("stuck: {shown:?}")) };
            if first != second || BTreeSet::from_iter(first).len() < first.len() {
                return Some(format!("differs: {key} shows {shown:?}"));
            }
            let has_lost = DEVICES.map(|device| self.world.status(device).lost_facts > 0);
            let orphans =
                DEVICES.map(|device| self.world.call(device, |it| it.orphans(None, 99)).unwrap());
            let is_listed = |put: &Deed| orphans[put.device].iter().any(|it| it.save == put.save);
            let state = |it: &Deed| self.world.call(it.device, |node| node.save_state(&it.save));
            let states = Vec::from_iter(self.deeds.iter().map(state).map(Result::unwrap));
            let is_orphan = |number: usize| states[number] == SaveState::Orphaned;
            let versions = self.world.call(OWNER, |node| node.get(&key.into(), Scope::Settled));
            if versions.unwrap().iter().any(|it| self.deeds.iter().all(|deed| deed.save != it.save))
            {
                return Some(format!("unasked: {key} shows a save that no user made"));
            }
            let has_cause = Vec::from_iter(
                (0..states.len()).map(|it| is_orphan(it) && self.has_lost_ancestor(it)),
            );
            let deeds = || self.deeds.iter().enumerate();
            for (number, deed) in deeds().filter(|(_, it)| it.key == key) {
                if first.contains(&number) {
                    let mut settled = deeds().filter(|it| states[it.0] == SaveState::Acknowledged);
                    if let Some((by, _)) = settled.find(|(_, it)| it.replaces.contains(&number)) {
                        return Some(format!("back: #{number} shows, though #{by} replaced it"));
                    }
                    continue;
                }
                let is_replaced = deeds().any(|(by, it)| {
                    it.may_replace.contains(&number) && (!is_orphan(by) || is_orphan(number))
                });
                let is_settled_delete = !deed.is_put && states[number] == SaveState::Acknowledged;
                let is_reported = (is_listed(deed) && has_cause[number])
                    || (deed.may_be_lost && has_lost[deed.device]);
                if !(is_replaced || is_settled_delete || is_reported) {
                    return Some(format!("lost: #{number} is gone, and {key} shows {first:?}"));
                }
            }
        }
        None
    }

    /// What is wrong once each device has kept its orphans.
    fn verdict_on_keeping(&mut self) -> Option<String> {
        for device in DEVICES {
            let lost = self.world.status(device).lost_facts;
            while let Some(orphan) =
                self.world.call(device, |it| it.orphans(None, 1)).unwrap().pop()
            {
                let deed = self.deeds.iter().position(|it| it.save == orphan.save && it.is_put);
                self.world.call(device, |node| node.keep_orphan(&orphan)).unwrap();
                self.world.run_for(60_000);
                let shown = self.shown(1 - device, &orphan.key.name, Scope::Settled).unwrap();
                if shown != Vec::from_iter(deed) {
                    return Some(format!("kept: {} shows {shown:?} for {deed:?}", orphan.key.name));
                }
            }
            let after = counts(&mut self.world, device);
            if after != (0, 0, lost) {
                return Some(format!("kept: {device} counts {after:?}, and had lost {lost}"));
            }
        }
        None
    }
}

fn play(seed: u64) -> Story {
    let (mut world, rng) = (World::new(1), Rng::new(Hash::of("story", &seed).0));
    world.only(&[]);
    let (deeds, backups, told, follows, taken) = Default::default();
    let mut story = Story {
        world,
        rng,
        deeds,
        backups,
        told,
        hits_both: seed >= HITS_BOTH,
        damages: seed,
        follows,
        taken,
    };
    for _ in 0..6 + seed % 4 * 6 {
        if seed % 5 == 1 && story.rng.below(8) == 0 {
            let device = story.pick(&DEVICES);
            let asked = story.world.call(device, |node| node.propose(Operation::ReplaceKey));
            story.told.push(format!("{device} replaces its key: {}", asked.is_ok()));
        }
        story.step();
    }
    story
}

fn tell(seed: u64) -> Option<String> {
    let mut story = play(seed);
    story
        .verdict()
        .or_else(|| story.verdict_on_keeping())
        .map(|why| format!("seed {seed}: {why}\n  {}", story.told.join("\n  ")))
}

/// Stories in which saving again by guessing brought a replaced value back, one in which it hid a loss, and
/// three in which a lost save returns as an orphan.
const TELLING: [u64; 16] =
    [123, 202, 342, 475, 562, 587, 759, 802, 878, 1034, 1107, 1343, 2958, 726, 2361, 2991];

#[test]
fn each_device_shows_what_its_users_did() {
    let count = std::env::var("KINFOLD_TEST_SEEDS").map_or(20, |seeds| seeds.parse().unwrap());
    let seeds = Vec::from_iter((0..count).chain(HITS_BOTH..HITS_BOTH + count).chain(TELLING));
    let wrong = std::thread::scope(|scope| {
        let parts = seeds.chunks(seeds.len().div_ceil(4));
        let tell_all = |part: &[u64]| Vec::from_iter(part.iter().copied().filter_map(tell));
        let threads = Vec::from_iter(parts.map(|part| scope.spawn(move || tell_all(part))));
        Vec::from_iter(threads.into_iter().flat_map(|thread| thread.join().unwrap()))
    });
    assert!(wrong.is_empty(), "{} of {}:\n{}", wrong.len(), seeds.len(), wrong.join("\n"));
}

#[test]
fn saves_behind_a_fact_that_both_devices_lost_are_listed_without_another_save() {
    for seed in [3139, 5742, 7629] {
        let mut story = play(seed);
        assert_eq!(story.verdict(), None, "seed {seed}");
        DEVICES.into_iter().for_each(|device| _ = story.world.put(device, "other", b"any"));
        assert_eq!(story.verdict(), None, "seed {seed}, after more saves");
    }
}

#[test]
fn a_new_key_adopts_a_backups_saves_that_were_parked_when_it_won() {
    assert_eq!(tell(4866), None);
}

#[test]
fn a_device_keeps_the_receipts_that_came_ahead_of_the_facts_which_its_repair_took_in() {
    assert_eq!(tell(HITS_BOTH + 665), None);
}
