//! How writes are named to a replica that may hold only some of them, or none (R5).
//!
//! A position is not enough, since a snapshot of the whole disk signs the same positions again. But
//! it does so in another *sitting*: the time from a phone's opening to its closing. So each write
//! carries a random name of its sitting, and a [`Stretch`] names all of one sitting's writes at once.

#[cfg(test)]
mod model;

use serde::{Deserialize, Serialize};

use super::Env;
use crate::limits::RUN_FACTS_MAX;
use crate::{FactId, Head, LogId};

/// Where the notes of turns begin, past any count of a batch.
const FIRST_TURN: u64 = 2 * RUN_FACTS_MAX as u64;
/// The note of a batch's first write, which is just before those.
const OPENING: u64 = FIRST_TURN - 1;
/// Where the notes of earlier moves begin, past any turn.
const FIRST_MOVE: u64 = 1 << 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(in crate::node) struct Sitting(pub [u8; 3]);

/// What tells a write from another at its position. Writes of earlier releases have none.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(in crate::node) struct Imprint {
    pub sitting: Sitting,
    /// Its author's wall clock.
    pub saved_s: u64,
}

/// Some of the writes from one position of a log to another.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(in crate::node) struct Stretch {
    pub log: LogId,
    pub first: u64,
    pub last: u64,
    pub which: Which,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(in crate::node) enum Which {
    /// Those without an imprint.
    Bare,
    /// The same, but they are replaced only in a view that includes this write of 0.6.0.
    Behind(Head),
    /// Those of this period, and of this sitting unless several were joined.
    Imprinted { sitting: Option<Sitting>, from_s: u64, span_s: u64 },
}

/// A value that a write replaces only in a view which has the batch that deleted it.
#[derive(Clone, Copy, PartialEq)]
pub(in crate::node) struct Spare {
    pub value: Head,
    /// The fact before that delete.
    pub batch: Head,
}

/// A stretch, and one bit for each key that its writes may have.
pub(in crate::node) type Keyed = (Stretch, u64);

impl Imprint {
    pub fn of(sitting: Option<Sitting>, saved_s: Option<u64>) -> Option<Self> {
        Some(Self { sitting: sitting?, saved_s: saved_s? })
    }
}

impl Spare {
    /// One that no batch ever ends.
    pub fn for_good(value: Head) -> Self {
        Self { value, batch: Head { fact: FactId::default(), ..value } }
    }

    /// The same for an orphan that would have ended the value which is saved again beside it.
    pub fn undecided(orphan: Head) -> Self {
        let Self { value, batch } = Self::for_good(orphan);
        Self { value, batch: Head { seq: batch.seq.saturating_add(1), ..batch } }
    }

    /// The empty ranges by which a list has it.
    pub fn listed(self) -> [Stretch; 2] {
        [(1, self.value), (2, self.batch)]
            .map(|(first, it)| Stretch { first, ..Stretch::by_hash(it) })
    }

    pub fn all_in(list: &[Stretch]) -> impl Iterator<Item = Self> {
        list.windows(2).filter_map(|pair| match (pair[0].which, pair[1].which) {
            (Which::Behind(value), Which::Behind(batch)) => {
                Some(Self { value, batch }).filter(|it| it.listed() == pair)
            }
            _ => None,
        })
    }
}

impl Stretch {
    /// Just one write.
    pub fn of(Head { log, seq, .. }: Head, imprint: Option<Imprint>) -> Self {
        let which = imprint.map_or(Which::Bare, |Imprint { sitting, saved_s }| Which::Imprinted {
            sitting: Some(sitting),
            from_s: saved_s,
            span_s: 0,
        });
        Self { log, first: seq, last: seq, which }
    }

    /// Just the write at `head`, which its author must have seen. So this counts in any log, where a range
    /// could cover saves yet to come. To releases up to 0.9.0 it is an empty range, which they pass over.
    pub fn by_hash(head: Head) -> Self {
        Self { log: head.log, first: 0, last: 0, which: Which::Behind(head) }
    }

    /// The write that it names [by hash](Self::by_hash).
    pub fn hash(&self) -> Option<Head> {
        match *self {
            Self { first: 0, last: 0, which: Which::Behind(head), .. } => Some(head),
            _ => None,
        }
    }

    /// The empty range by which a write in `log` says that it is of a batch with puts.
    pub fn of_batch(log: LogId) -> Self {
        Self { log, first: 1, last: 0, which: Which::Bare }
    }

    /// The one by which it says that it is the first of that batch.
    pub fn opening(log: LogId) -> Self {
        Self { first: OPENING, ..Self::of_batch(log) }
    }

    /// The one by which it says how many of that batch's writes are `left`, itself included.
    pub fn counting(log: LogId, left: u64) -> Self {
        Self { first: left + 1, ..Self::of_batch(log) }
    }

    /// That number, if it is such a range.
    pub fn left_of_batch(&self) -> Option<u64> {
        self.first.checked_sub(1).filter(|left| {
            *left > 0 && self.first < OPENING && *self == Self::counting(self.log, *left)
        })
    }

    /// The one by which it says that the value which it replaces has moved to another key.
    pub fn vacating(log: LogId) -> Self {
        Self { first: 0, ..Self::of_batch(log) }
    }

    /// The one by which a copy says which `turn` its original had among several values of its key (R20).
    pub fn of_turn(log: LogId, turn: u64) -> Self {
        Self { first: FIRST_TURN + turn, ..Self::of_batch(log) }
    }

    /// That turn, if it is such a range.
    pub fn turn(&self) -> Option<u64> {
        let turn = self.first.checked_sub(FIRST_TURN).filter(|_| self.first < FIRST_MOVE);
        turn.filter(|it| *self == Self::of_turn(self.log, *it))
    }

    /// The one by which a write says that the last one that may have vacated its key in `log` is at `seq`.
    pub fn of_move(log: LogId, seq: u64) -> Self {
        Self { first: FIRST_MOVE.saturating_add(seq), ..Self::of_batch(log) }
    }

    /// That log and position, if it is such a range.
    pub fn earlier_move(&self) -> Option<(LogId, u64)> {
        let seq = self.first.checked_sub(FIRST_MOVE)?;
        (*self == Self::of_move(self.log, seq)).then_some((self.log, seq))
    }

    /// Whether it is no range of writes, but a hash or a note of a batch.
    pub fn is_empty(&self) -> bool {
        self.last == 0
    }

    /// Whether it is such a note, and so replaces no write.
    pub fn is_note(&self) -> bool {
        self.is_empty() && self.hash().is_none()
    }

    /// This, and the writes of any sitting that are before it by both position and clock.
    pub fn and_before(&self) -> Self {
        let which = Which::Imprinted { sitting: None, from_s: 0, span_s: 0 };
        self.joined(&Self { first: 0, which, ..*self }).unwrap_or(Self { first: 0, ..*self })
    }

    /// Whether it names all the writes that `other` does.
    pub fn covers(&self, other: &Self) -> bool {
        self.joined(other) == Some(*self)
    }

    /// Whether it is of any sitting. It may then cover a save that a snapshot has yet to make, so a write
    /// lists it only once its seat has left.
    pub fn is_joined(&self) -> bool {
        matches!(self.which, Which::Imprinted { sitting: None, .. })
    }

    /// The least stretch that covers both, if there is any.
    fn joined(&self, other: &Self) -> Option<Self> {
        let which = match (self.which, other.which) {
            (
                Which::Imprinted { sitting, from_s, span_s },
                Which::Imprinted { sitting: its, from_s: its_from_s, span_s: its_span_s },
            ) => {
                let to_s = from_s.saturating_add(span_s).max(its_from_s.saturating_add(its_span_s));
                let (sitting, from_s) =
                    (sitting.filter(|_| sitting == its), from_s.min(its_from_s));
                Which::Imprinted { sitting, from_s, span_s: to_s - from_s }
            }
            (Which::Bare, Which::Bare) | (Which::Behind(_), Which::Behind(_)) => self.which,
            _ => return None,
        };
        let (first, last) = (self.first.min(other.first), self.last.max(other.last));
        (self.log == other.log).then_some(Self { log: self.log, first, last, which })
    }

    fn sitting(&self) -> Option<Sitting> {
        if let Which::Imprinted { sitting, .. } = self.which { sitting } else { None }
    }
}

/// Adds `new` to a `list`, which then covers all that both did. It keeps up to `sittings_max`
/// sittings apart and one more in each log, and has at most three other stretches in a log.
pub(in crate::node) fn add(list: &mut Vec<Keyed>, new: Keyed, sittings_max: usize) {
    let join = |one: &Keyed, other: &Keyed| Some((one.0.joined(&other.0)?, one.1 | other.1));
    for old in list.iter_mut() {
        if let Some(both) = join(old, &new)
            && (old.0.sitting() == new.0.sitting() || old.0 == both.0)
        {
            *old = both;
            return;
        }
    }
    list.push(new);
    list.sort_by_key(|(it, _)| (it.log, matches!(it.which, Which::Imprinted { .. }), it.first));
    // The other logs of this seat may be lost, and a joined stretch there would stop saves.
    let own = new.0.log;
    while count_sittings(list) > sittings_max
        && let Some((at, both)) = (1..list.len())
            .filter_map(|at| Some((at, join(&list[at - 1], &list[at])?)))
            .filter(|(_, (both, _))| both.log == own || both.log.seat != own.seat)
            .min_by_key(|(_, (both, _))| both.log == own)
    {
        list.splice(at - 1..=at, [both]);
    }
}

/// How many sittings `list` tells apart.
pub(in crate::node) fn count_sittings(list: &[Keyed]) -> usize {
    list.iter().filter(|(it, _)| it.sitting().is_some()).count()
}

impl Env {
    /// The imprint of a write that this phone makes now, and dates `saved_s`.
    pub fn imprint(&self, saved_s: u64) -> Imprint {
        Imprint { sitting: Sitting(self.rng.name()), saved_s }
    }
}
