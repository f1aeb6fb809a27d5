//! What the model's devices write, read and compact. A run is one save, with up to one write of each of two keys.

/// One bit for each run.
pub type Set = u16;

pub const DEVICES: usize = 4;
const RUNS_MAX: usize = 14;

pub fn bit(run: usize) -> Set {
    1 << run
}

pub fn has(set: Set, run: usize) -> bool {
    set & bit(run) != 0
}

pub fn each(mut set: Set) -> impl Iterator<Item = usize> {
    std::iter::from_fn(move || {
        let run = (set != 0).then(|| set.trailing_zeros() as usize)?;
        set &= set - 1;
        Some(run)
    })
}

pub fn union(set: Set, of: impl Fn(usize) -> Set) -> Set {
    each(set).fold(0, |all, run| all | of(run))
}

pub fn those(set: Set, is_wanted: impl Fn(usize) -> bool) -> Set {
    union(set, |run| if is_wanted(run) { bit(run) } else { 0 })
}

fn newest(set: Set) -> Set {
    set.checked_ilog2().map_or(0, |run| 1 << run)
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Rule {
    Chosen,
    /// A write ends also what a batch has moved.
    LeavesNothing,
    RepeatsPendingLists,
    /// A rider is in the main lane, and counts for every seat.
    HeedsAnyRider,
    /// A write leaves to a batch what one of its ancestors has ended.
    SparesWhatIsEnded,
    /// It says nothing of the values that only another device's pending write has listed.
    GivesNoHint,
    /// A batch's delete has only the spares that a put needs.
    MovesAsItPuts,
    /// A compaction keeps a write only for its hashes, and takes any hash of a current write for an end.
    CompactsByHashes,
    /// A compaction takes a spare whose batch is settled for an end, though the next write need not repeat it.
    TrustsSpares,
}

/// What the last device is to the first.
#[derive(Clone, Copy, PartialEq)]
pub enum Life {
    Apart,
    /// A snapshot, which has its seat and knows of no loss.
    Fork,
    /// The same phone after a repair. It saves in new logs, and dismisses by place the saves that it has lost.
    Damaged,
}

#[derive(Clone, Copy)]
pub struct Scope {
    pub rule: Rule,
    pub saves: usize,
    /// How many of the [`KINDS`] are tried.
    pub kinds: usize,
    /// How many writes a list names, and how many spares it has that are not needed.
    pub hashes_max: u32,
    pub spares_few: u32,
    pub life: Life,
}

/// For each key whether it is put or deleted, if either, and whether a value is large.
pub const KINDS: [([Option<bool>; 2], bool); 10] = [
    ([Some(true), None], false),
    ([Some(true), None], true),
    ([Some(false), Some(true)], false),
    ([Some(false), Some(true)], true),
    ([None, Some(true)], false),
    ([None, Some(true)], true),
    ([Some(true), Some(false)], false),
    ([Some(true), Some(false)], true),
    ([Some(true), Some(true)], false),
    ([Some(true), Some(true)], true),
];

#[derive(Clone, Copy, Debug, Default)]
pub struct Save {
    pub device: usize,
    pub kind: usize,
    pub held: Set,
    pub settled: Set,
}

#[derive(Clone, Copy, Debug, Default)]
pub struct Write {
    pub hashes: Set,
    pub places: Set,
    /// What a rider names. That is no write of the key.
    pub rides: Set,
    pub spared: Set,
    /// By spared value, the batch that it is left to.
    batches: [u8; RUNS_MAX],
}

impl Write {
    fn spare(&mut self, value: usize, batch: usize) {
        (self.spared, self.batches[value]) = (self.spared | bit(value), batch as u8);
    }
}

#[derive(Clone, Copy, Default)]
pub struct Run {
    pub save: Save,
    pub below: Set,
    pub keys: [Write; 2],
}

#[derive(Clone, Copy)]
pub struct Journal {
    pub scope: Scope,
    pub runs: [Run; RUNS_MAX],
    pub len: usize,
    /// By device, the main lane and then the bulk lane.
    logs: [[Set; 2]; DEVICES],
    pub bulk: Set,
    pub riders: Set,
    /// By key, the writes that have their bodies, and the puts.
    pub writes: [Set; 2],
    pub puts: [Set; 2],
    /// By device, what it holds and what it knows to be settled.
    pub knows: [(Set, Set); DEVICES],
}

impl Journal {
    pub fn new(scope: Scope) -> Self {
        let (runs, len, logs, bulk, riders, writes, puts, knows) = Default::default();
        Self { scope, runs, len, logs, bulk, riders, writes, puts, knows }
    }

    pub fn all(&self) -> Set {
        bit(self.len) - 1
    }

    pub fn closure(&self, set: Set) -> Set {
        set | union(set, |run| self.runs[run].below)
    }

    pub fn made_by(&self, device: usize) -> Set {
        self.logs[device][0] | self.logs[device][1]
    }

    pub fn of_seat(&self, device: usize) -> Set {
        match self.scope.life != Life::Apart && [0, DEVICES - 1].contains(&device) {
            true => self.made_by(0) | self.made_by(DEVICES - 1),
            false => self.made_by(device),
        }
    }

    /// The writes whose lists a save can trust.
    pub fn firm(&self, save: &Save) -> Set {
        save.settled | self.of_seat(save.device) & save.held
    }

    /// The saves of its phone that a save's device knows to have lost.
    pub fn lost(&self, save: &Save) -> Set {
        let is_damaged = self.scope.life == Life::Damaged && save.device == DEVICES - 1;
        let first_here = each(self.made_by(save.device)).next().unwrap_or(self.len);
        if is_damaged { self.made_by(0) & (bit(first_here) - 1) & !save.held } else { 0 }
    }

    pub fn deletes(&self, key: usize) -> Set {
        self.writes[key] & !self.puts[key]
    }

    /// Every set of runs from `least` to `most` that has its ancestors.
    pub fn cuts(&self, least: Set, most: Set, visit: &mut impl FnMut(Set)) {
        let Some(next) = each(most & !least).next() else { return visit(least) };
        self.cuts(least, those(most, |it| !has(self.closure(bit(it)), next)), visit);
        self.cuts(least | bit(next), most, visit);
    }

    /// What the write of `key` in `run` ends. That only grows with the `view`.
    fn ends(&self, run: usize, key: usize, view: Set) -> Set {
        let Run { save, below, keys } = &self.runs[run];
        let (write, view) = (&keys[key], view | below);
        let heeded = if self.scope.rule == Rule::HeedsAnyRider {
            Set::MAX
        } else {
            self.made_by(save.device)
        };
        let ridden = union(below & self.riders & heeded, |it| self.runs[it].keys[key].rides);
        let come = those(write.spared, |value| has(view, write.batches[value].into()));
        (below | write.hashes | write.places | ridden) & !write.spared | come
    }

    fn ended_by(&self, writes: Set, key: usize, view: Set) -> Set {
        union(writes & self.writes[key], |run| self.ends(run, key, view))
    }

    /// The writes of `key` that show in `view`, by the rule.
    pub fn shown(&self, key: usize, view: Set) -> Set {
        view & self.writes[key] & !self.ended_by(view, key, view)
    }

    fn last(&self, key: usize, view: Set) -> Set {
        self.logs
            .as_flattened()
            .iter()
            .fold(0, |all, log| all | newest(log & view & self.writes[key]))
    }

    /// What the last writes of `key` in `view` spare.
    fn spared(&self, key: usize, view: Set) -> Set {
        union(self.last(key, view), |run| self.runs[run].keys[key].spared)
    }

    /// The writes that show, as an index finds them: from the last of each log.
    pub fn found(&self, key: usize, view: Set) -> Set {
        let last = self.last(key, view);
        (last | self.spared(key, view) & view & self.writes[key]) & !self.ended_by(last, key, view)
    }

    /// Whether a compaction that is planned on `settled` may drop these replaced writes of `key`.
    pub fn may_drop(&self, key: usize, settled: Set, dropped: Set) -> bool {
        let (current, last) = (self.found(key, settled), self.last(key, settled));
        let staying = settled & self.writes[key] & !current & !dropped;
        let hashes = |run: usize| self.runs[run].keys[key].hashes;
        let named = |run: usize| {
            let (it, riders) = (&self.runs[run].keys[key], self.runs[run].below & self.riders);
            it.hashes | it.places | union(riders, |it| self.runs[it].keys[key].rides)
        };
        let hidden = match self.scope.rule {
            Rule::CompactsByHashes => {
                union(last & dropped, hashes)
                    & !union(current, |it| hashes(it) | self.runs[it].below)
            }
            _ => {
                (last | self.spared(key, settled) | union(last & !current, named))
                    & self.ended_by(last & dropped, key, settled)
                    & !self.ended_by(
                        current,
                        key,
                        if self.scope.rule == Rule::TrustsSpares { settled } else { 0 },
                    )
            }
        };
        // One that has no room for all takes the oldest of each log.
        let is_in_order = |log: &Set| staying & log & newest(dropped & log).saturating_sub(1) == 0;
        hidden & !dropped == 0 && self.logs.as_flattened().iter().all(is_in_order)
    }

    pub fn save(&mut self, save: Save) {
        let (ops, is_large) = KINDS[save.kind];
        let keys = || (0..2).filter(|key| ops[*key].is_some());
        let firm = self.firm(&save);
        let mut parents = firm & !self.bulk;
        if is_large {
            parents |= self.made_by(save.device)
                | keys().fold(0, |all, key| all | self.writes[key] & firm);
        }
        let mut run = Run { save, below: self.closure(parents), ..Run::default() };
        let mut rider = run;
        for key in keys() {
            (run.keys[key], rider.keys[key].rides) = self.write(&save, key, run.below);
        }
        if rider.keys.iter().any(|it| it.rides != 0) {
            let is_bulk = is_large && self.scope.rule != Rule::HeedsAnyRider;
            rider.below = self
                .closure(firm & !self.bulk | if is_bulk { self.made_by(save.device) } else { 0 });
            (self.riders, run.below) = (self.riders | bit(self.len), run.below | bit(self.len));
            self.push(rider, is_bulk);
        }
        for key in keys() {
            self.writes[key] |= bit(self.len);
            self.puts[key] |= if ops[key] == Some(true) { bit(self.len) } else { 0 };
        }
        self.knows[save.device] = (save.held | run.below | bit(self.len), save.settled);
        self.push(run, is_large);
    }

    /// The write of `key` with the ancestors `below`, and what needs riders.
    fn write(&self, save: &Save, key: usize, below: Set) -> (Write, Set) {
        let (Scope { rule, hashes_max, spares_few, .. }, mut write) =
            (self.scope, Write::default());
        let (held, list_of) =
            (save.held & self.writes[key], |run: usize| &self.runs[run].keys[key]);
        let batches =
            if rule == Rule::LeavesNothing { 0 } else { self.deletes(key) & held & !below };
        let unshown = !self.found(key, save.held);
        let leaves = |batch| self.ends(batch, key, below) | list_of(batch).spared & unshown;
        let mut left = union(batches, leaves) & self.writes[key] & !(self.deletes(key) & held);
        if rule != Rule::SparesWhatIsEnded {
            left &= !self.ended_by(below, key, below);
        }
        let trusted = if rule == Rule::RepeatsPendingLists { held } else { held & self.firm(save) };
        let repeated = |spell: fn(&Write) -> Set| {
            union(trusted, |run| spell(list_of(run)) & self.ends(run, key, below)) & !below
        };
        write.places = self.lost(save) & self.writes[key] | repeated(|it| it.places);
        write.hashes = (held & !below | repeated(|it| it.hashes)) & !left;
        let nameable = held
            | union(batches, |it| list_of(it).hashes | list_of(it).spared)
            | union(save.held & self.riders, |it| list_of(it).rides);
        let needed = left
            & (self.found(key, below) | self.found(key, save.settled) | write.places & nameable);
        let is_move = KINDS[save.kind].0[key] == Some(false) && rule != Rule::MovesAsItPuts;
        let moved = if is_move { held & self.puts[key] & !left & !below } else { 0 };
        for value in each(needed).chain(each(left & (held | repeated(|it| it.hashes)) & !below)) {
            let ending = each(batches).find(|it| has(self.ends(*it, key, below), value));
            let sparing = each(batches).find(|it| has(list_of(*it).spared, value));
            let batch = ending.or(sparing.map(|it| list_of(it).batches[value].into()));
            let batch = batch.expect("a batch");
            let apart = those(moved, |it| !has(self.runs[it].below, batch));
            if has(needed | held & self.ended_by(apart, key, below), value)
                || write.spared.count_ones() < spares_few
            {
                write.spare(value, batch);
            }
        }
        let mut rides = 0;
        while write.hashes.count_ones() > hashes_max {
            rides |= bit(write.hashes.trailing_zeros() as usize);
            write.hashes &= !rides;
        }
        let ridden = union(below & self.riders & self.made_by(save.device), |it| list_of(it).rides);
        let gives_hints = rule != Rule::GivesNoHint && KINDS[save.kind].0[key] == Some(true);
        let mut hints = Vec::new();
        for by in each(write.hashes & held & !trusted) {
            hints.extend(each(list_of(by).hashes).map(|value| (value, by)));
        }
        for by in each(trusted).map(list_of) {
            let all = each(by.spared).map(|value| (value, by.batches[value].into()));
            hints.extend(all.filter(|(_, batch)| has(by.hashes & !save.settled, *batch)));
        }
        for (value, by) in hints.into_iter().filter(|_| gives_hints) {
            if !has(held | write.hashes | write.places | write.spared | rides | ridden, value)
                && write.spared.count_ones() < spares_few
            {
                write.spare(value, by);
            }
        }
        (write, rides & !ridden)
    }

    fn push(&mut self, run: Run, is_bulk: bool) {
        self.logs[run.save.device][usize::from(is_bulk)] |= bit(self.len);
        self.bulk |= if is_bulk { bit(self.len) } else { 0 };
        self.runs[self.len] = run;
        self.len += 1;
    }
}
