//! A copy in a successor stands for its original (R20).
//!
//! Devices copy without having seen each other's copies, or the owner's latest edits. So ancestry
//! alone cannot say which copies are replaced. Each names saves of the former journal instead.

use std::collections::BTreeSet;
use std::fmt;
use std::num::ParseIntError;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

use super::PAGE_KEYS;
use super::kept::Kept;
use crate::ids::encode_into;
use crate::journal::{Journal, Place};
use crate::node::Owner;
use crate::node::env::stretches::{Spare, Stretch};
use crate::node::owner::values::body::{Dismissed, Mutation};
use crate::node::owner::values::index::RESERVED;
use crate::node::owner::values::writes::{Write, hashes_in, visit_older};
use crate::rows::Rows;
use crate::{FactId, Hash, Head, Key, LogId, Result, Scope};

/// The most saves that one copy ends.
pub(in crate::node::owner) const ENDS_MAX: usize = 64;

/// The start of a former save's hash, which tells it from the other saves of its key.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(in crate::node) struct SaveId([u8; 8]);

/// How late a write is among those of its key, also across successors. The top byte falls by one
/// with each copy, and the rest is the first original's number of ancestors.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(in crate::node) struct Rank(u64);

/// A put of the former journal, and where that has it.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(in crate::node) struct Original {
    pub id: SaveId,
    log: LogId,
    seq: u64,
    /// If that put is a copy too, the save with which the line of copies began.
    #[serde(skip)]
    first: Option<SaveId>,
    /// The rank of its copy. Copies of 0.9.0 have none.
    #[serde(skip)]
    pub rank: Option<Rank>,
}

/// What a write in a successor says of the former journal.
#[derive(Clone, Default, Serialize, Deserialize)]
#[serde(from = "StoredOrigin", into = "StoredOrigin")]
pub(in crate::node) struct Origin {
    /// The put that it stands for, if it is a copy.
    pub original: Option<Original>,
    /// Puts of its key that were replaced there. Their copies are replaced too.
    pub ends: Vec<SaveId>,
}

/// After the ends come a rank and a first original, each behind its marker. There they mean nothing
/// to earlier releases.
#[derive(Serialize, Deserialize)]
struct StoredOrigin(Option<Original>, Vec<SaveId>);

const RANK_FOLLOWS: SaveId = SaveId([1; 8]);
const FIRST_FOLLOWS: SaveId = SaveId([0; 8]);
/// The places that those take.
pub(super) const TRAILING_ENDS: usize = 4;

/// The former saves of one key whose copies are all replaced.
#[derive(Default)]
pub(in crate::node::owner) struct Ended(BTreeSet<SaveId>);

impl SaveId {
    pub fn of(FactId([a, b, c, d, e, f, g, h, ..]): FactId) -> Self {
        Self([a, b, c, d, e, f, g, h])
    }

    /// The name of the orphan that tells of a pending `write` which a firm one has replaced. The lists have its own.
    pub fn of_hidden(write: FactId) -> Self {
        Self::of(FactId(Hash::of("kinfold 1 hidden write", &write).0))
    }

    /// What the orphan of a write that is not firm names in its place, and so does not account for it.
    /// The alias of an alias is the write's name again.
    pub fn alias(self) -> Self {
        Self(self.0.map(|byte| !byte))
    }
}

impl fmt::Display for SaveId {
    fn fmt(&self, to: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(to, "{:016x}", u64::from_be_bytes(self.0))
    }
}

impl FromStr for SaveId {
    type Err = ParseIntError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        u64::from_str_radix(text, 16).map(|it| Self(it.to_be_bytes()))
    }
}

impl Rank {
    const GENERATION: u64 = 1 << 56;

    /// That of a write which is no copy.
    pub fn own(ancestors: u64) -> Self {
        Self(ancestors | !(Self::GENERATION - 1))
    }

    pub fn copied(self) -> Self {
        Self(self.0.saturating_sub(Self::GENERATION))
    }

    pub fn next(self) -> Self {
        Self(self.0.saturating_add(1))
    }
}

impl Original {
    pub fn of(Head { log, seq, fact }: Head, first: Option<SaveId>) -> Self {
        Self { id: SaveId::of(fact), log, seq, first, rank: None }
    }

    /// The hashes by which a write or a list may name it.
    pub fn names(self) -> impl Iterator<Item = SaveId> {
        [self.id].into_iter().chain(self.first)
    }

    /// Where `former` holds it, with or without its body.
    pub fn find(&self, former: &Journal, rows: &mut Rows) -> Result<Option<(Place, Head)>> {
        for (tip, branch) in former.branches().filter(|(_, it)| it.tip.log == self.log) {
            let place = Place { seq: self.seq, ..tip };
            if (branch.start + 1..=tip.seq).contains(&self.seq)
                && let head = former.head_at(rows, place)?
                && SaveId::of(head.fact) == self.id
            {
                return Ok(Some((place, head)));
            }
        }
        Ok(None)
    }
}

impl Origin {
    /// The former saves that it stands for, or ends.
    pub fn names(&self) -> impl Iterator<Item = SaveId> {
        self.original.into_iter().flat_map(Original::names).chain(self.ends.iter().copied())
    }
}

impl From<StoredOrigin> for Origin {
    fn from(StoredOrigin(mut original, mut ends): StoredOrigin) -> Self {
        if let (Some(original), &[.., FIRST_FOLLOWS, first]) = (&mut original, &ends[..]) {
            original.first = Some(first);
            ends.truncate(ends.len() - 2);
        }
        if let (Some(original), &[.., RANK_FOLLOWS, rank]) = (&mut original, &ends[..]) {
            original.rank = Some(Rank(u64::from_be_bytes(rank.0)));
            ends.truncate(ends.len() - 2);
        }
        Self { original, ends }
    }
}

impl From<Origin> for StoredOrigin {
    fn from(Origin { original, mut ends }: Origin) -> Self {
        if let Some(Original { rank, first, .. }) = original {
            ends.extend(rank.into_iter().flat_map(|it| [RANK_FOLLOWS, SaveId(it.0.to_be_bytes())]));
            ends.extend(first.into_iter().flat_map(|it| [FIRST_FOLLOWS, it]));
        }
        Self(original, ends)
    }
}

impl Mutation<'_> {
    /// Whether a pass may have written it. The owner's delete of a pending copy looks just like an end.
    pub fn is_of_pass(&self) -> bool {
        let is_end = self.value.bytes().is_none() && dismisses_nothing(self.dismissed.as_ref());
        let is_reserved = self.context.starts_with(RESERVED);
        let origin = self.origin.as_ref().filter(|it| !it.is_kept());
        origin.is_some_and(|it| it.original.is_some() || is_reserved || is_end)
    }
}

/// Whether a write with this `list` replaces none by it, as all those of a pass.
pub(super) fn dismisses_nothing(list: Option<&Dismissed>) -> bool {
    list.is_some_and(|it| it.iter().all(Stretch::is_note))
}

impl Write {
    /// The former save that it is a copy of.
    pub fn copy_of(&self) -> Option<Original> {
        self.origin.as_ref()?.original
    }

    /// The names of that save.
    pub fn originals(&self) -> impl Iterator<Item = SaveId> {
        self.copy_of().into_iter().flat_map(Original::names)
    }

    /// The hashes by which a further successor may know it.
    pub fn names(&self) -> impl Iterator<Item = SaveId> {
        [SaveId::of(self.fact)].into_iter().chain(self.originals())
    }

    /// Whether it ends each copy of `original` by name.
    pub fn ends_copies_of(&self, original: Original) -> bool {
        self.ends(false).any(|it| original.names().any(|name| name == it))
    }

    /// The turn that its original had, if it is the copy of one among several values. A batch decides how many
    /// ancestors such a copy has.
    pub fn turn(&self) -> Option<u64> {
        self.dismissed.iter().flatten().find_map(Stretch::turn)
    }

    /// Whether the owner has made it, and neither a pass nor the keeping of an orphan.
    pub fn is_owners(&self) -> bool {
        self.origin
            .as_ref()
            .is_none_or(|it| it.original.is_none() && self.hashes().next().is_some())
    }

    pub fn is_twin_of(&self, other: &Self) -> bool {
        self.originals().any(|name| other.originals().any(|it| it == name))
    }

    /// The former saves that it shows to be replaced. If it `is_replaced`, so is its original.
    pub fn ends(&self, is_replaced: bool) -> impl Iterator<Item = SaveId> {
        let listed = self.origin.iter().flat_map(|it| &it.ends).copied();
        listed.chain(self.originals().filter(move |_| is_replaced))
    }
}

impl Ended {
    pub fn add(&mut self, write: &Write, is_replaced: bool) {
        self.0.extend(write.ends(is_replaced));
    }

    pub fn has(&self, write: &Write) -> bool {
        write.originals().any(|it| self.0.contains(&it))
    }
}

impl Owner<'_> {
    /// Takes the ended copies out of a key's `current` writes and its `orphans`, and leaves one of
    /// each other save. `replaced` are the last writes in the key's other branches.
    pub(in crate::node::owner) fn drop_ended_copies(
        &mut self,
        journal: &Journal,
        key: &Key,
        replaced: Vec<Write>,
        [current, orphans]: [&mut Vec<Write>; 2],
    ) -> Result<()> {
        let has_copy = current.iter().chain(&*orphans).any(|it| it.copy_of().is_some());
        // A copy that follows all other writes was made in full knowledge of them.
        if !has_copy || current.len() + orphans.len() < 2 {
            return Ok(());
        }
        let mut ended = Ended::default();
        self.visit_history(journal, key, [current.clone(), replaced].concat(), |write| {
            ended.add(write, current.iter().all(|it| it.place != write.place));
        })?;
        let mut shown = BTreeSet::new();
        for writes in [current, orphans] {
            writes.retain(|it| !ended.has(it) && it.originals().all(|of| shown.insert(of)));
        }
        Ok(())
    }

    /// Adds to the `plain` text of a save the former one that it has `kept`, and the originals of the copies that it
    /// replaces without descending from them. It may count where those never do, and only they tell of their twins.
    /// It follows the `dismissed`, and leaves out what a kept one `spares`.
    pub(in crate::node::owner) fn end_dismissed_copies(
        &mut self,
        journal: &Journal,
        key: &Key,
        dismissed: Option<&Dismissed>,
        (kept, spares): (Option<Kept>, &[Spare]),
        plain: &mut Vec<u8>,
    ) -> Result<()> {
        let seat = self.env.device(journal).map(|it| it.number);
        let is_at_risk =
            |it: Place| !journal.root.settled.has(it) && Some(journal.seat_at(it)) != seat;
        let origin = kept.map(|it| self.origin_of(journal, key, it)).transpose()?;
        let Origin { original, mut ends } = origin.unwrap_or_default();
        if journal.branches().any(|(tip, _)| is_at_risk(tip))
            && let newest = self.newest(journal, key)?
            && newest.iter().any(|it| is_at_risk(it.place) && it.copy_of().is_some())
        {
            let (shown, orphans) = self.current(journal, key, newest, Scope::Latest)?;
            let copies = shown.iter().chain(&orphans).filter(|it| is_at_risk(it.place));
            let copies = copies.filter(|it| spares.iter().all(|spare| spare.value.fact != it.fact));
            ends.extend(copies.flat_map(Write::originals));
        }
        let list = dismissed.map_or(&[][..], Vec::as_slice);
        let is_put = !list.is_empty()
            && Mutation::decode(plain).is_some_and(|it| it.value.bytes().is_some());
        let mut listed = hashes_in(list, is_put).peekable();
        if listed.peek().is_some()
            && self.newest(journal, key)?.iter().any(|it| it.origin.is_some())
        {
            for head in listed {
                let names =
                    self.target(journal, key, head)?.original.into_iter().flat_map(Original::names);
                ends.extend(Vec::from_iter(names.filter(|it| !ends.contains(it))));
            }
        }
        if dismissed.is_some() && !ends.is_empty() {
            ends.truncate(ENDS_MAX - TRAILING_ENDS);
            encode_into(plain, &Origin { original, ends });
        }
        Ok(())
    }

    /// The same as [`Self::visit_history`], for a visitor that reads further rows. It holds a page at a time.
    pub(super) fn page_history(
        &mut self,
        journal: &Journal,
        (key, last): (&Key, &[Write]),
        mut visit: impl FnMut(&mut Self, Write) -> Result<()>,
    ) -> Result<()> {
        for write in last {
            let (mut page, mut before) = (vec![write.clone()], Some(write.place.before()));
            while let Some(from) = before {
                visit_older(journal, &mut self.env.rows, key, from, |older| {
                    page.push(older);
                    page.len() < PAGE_KEYS
                })?;
                before = page.get(PAGE_KEYS - 1).map(|it| it.place.before());
                page.drain(..).try_for_each(|it| visit(self, it))?;
            }
        }
        Ok(())
    }

    /// Visits some writes of `key`, and all its writes before them in their branches.
    pub(in crate::node::owner) fn visit_history(
        &mut self,
        journal: &Journal,
        key: &Key,
        last: Vec<Write>,
        mut visit: impl FnMut(&Write),
    ) -> Result<()> {
        for write in last {
            visit(&write);
            let before = Place { seq: write.place.seq - 1, ..write.place };
            visit_older(journal, &mut self.env.rows, key, before, |older| {
                visit(&older);
                true
            })?;
        }
        Ok(())
    }
}
