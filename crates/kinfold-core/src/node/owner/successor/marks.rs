//! The marks that say how far the former journal is copied (R20).
//!
//! A mark [rests on](super::grounds) every copy and mark that its pass wrote or relied on. It counts
//! only for whoever holds those too, and as settled only once they are.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use super::Copying;
use super::grounds::Footing;
use super::judging::Verdict;
use crate::ids::{encode, encode_into};
use crate::journal::{Cut, Journal, Place};
use crate::node::Owner;
use crate::rows::Rows;
use crate::{Head, JournalId, Key, Lane, PeerKey, Result, SaveState, Scope};

pub(super) const MARKS: &str = "kinfold:copied";
/// The end of a mark's name. Those of 0.8.0 lack it, and follow only the copies of their own pass.
const FOLLOWS_ALL: &str = "/all";
/// It stands before that, if the pass has left out a write that may yet turn firm.
pub(super) const PASSED_OVER: &str = "/over";

/// Facts of the former journal up to which a device has copied their logs. A position would not do,
/// since a log may have forked (R2).
#[derive(Default, Serialize, Deserialize)]
struct Mark(BTreeSet<Head>);

/// What a successor's marks say together.
#[derive(Clone, Default)]
pub(in crate::node) struct Copied {
    heads: BTreeSet<Head>,
    /// Those of them that this phone's own sound mark names.
    own: BTreeSet<Head>,
    /// Those that a *sound* mark names: one whose ancestors are no orphans, and account for each put that it covers.
    sound: BTreeSet<Head>,
    /// Those whose mark gives no reason why a value below them may have no copy.
    unexplained: BTreeSet<Head>,
    /// Those that marks of 0.8.0 name, and the founder's first among these.
    old: BTreeSet<Head>,
    first_old: BTreeSet<Head>,
    /// Those of the settled marks, each with the phone that has saved it.
    pub(super) settled: Vec<(PeerKey, Head)>,
    /// Whether one is this phone's.
    pub has_own: bool,
    /// The marks themselves, and their grounds.
    pub saves: Vec<Head>,
}

/// How far the marks reach into the former journal that this phone holds.
#[derive(Default)]
pub(super) struct Reach {
    pub covered: Cut,
    /// What their unexplained heads cover, and those of them that it lacks.
    unexplained: Cut,
    lacked: Vec<Head>,
    /// Whether one of those is of a seat that it does not know to be removed.
    lacks_live: bool,
    old: Cut,
    /// What the founder's first mark of 0.8.0 covers, unless this phone lacks another's facts below it.
    first_old: Cut,
    lacks_founders: bool,
    /// This phone's facts, and those that a settled mark of their own phone covers.
    pub brought: Cut,
}

impl Copied {
    /// Whether a mark names this very fact. A device's own mark names each tip that it has copied.
    pub fn has(&self, head: &Head) -> bool {
        self.heads.contains(head)
    }

    /// The same for a fact that this phone lacks, and so cannot look for in the successor.
    pub fn vouches_for(&self, head: &Head) -> bool {
        self.sound.contains(head)
    }

    /// Whether a settled mark of `phone` has come as far as its own `save`.
    pub(super) fn reaches(&self, phone: PeerKey, save: Head) -> bool {
        let reaches = |head: &Head| head.log == save.log && head.seq >= save.seq;
        self.settled.iter().any(|(by, head)| *by == phone && reaches(head))
    }

    /// Whether they name all that this phone holds of the `former` journal.
    pub fn covers(&self, former: &Journal) -> bool {
        former.branches().all(|(tip, branch)| tip.seq == branch.start || self.has(&branch.tip))
    }
}

impl Reach {
    /// The heads that cover `save` unless their log has forked, which this phone cannot see.
    pub fn above(&self, save: Head) -> Vec<Head> {
        let may_cover = |it: &Head| *it == save || (it.log == save.log && it.seq > save.seq);
        self.lacked.iter().copied().filter(may_cover).collect()
    }
}

impl Owner<'_> {
    pub(super) fn reach(&mut self, former: &Journal, copied: Option<&Copied>) -> Result<Reach> {
        let none = Copied::default();
        let (copied, phone) = (copied.unwrap_or(&none), self.env.card()?.contact.key);
        let tips = former.branches().map(|(_, it)| (phone, it.tip));
        let mut brought = Vec::new();
        for (by, head) in tips.chain(copied.settled.iter().copied()) {
            // The seat may be from a commit that this phone lacks.
            if former.tenure(&mut self.env.rows, head.log.seat)?.is_some()
                && self.author(former, head.log.seat)?.0 == by
            {
                brought.push(head);
            }
        }
        let rows = &mut self.env.rows;
        let (mut lacked, mut lacks_live) = (Vec::new(), false);
        for head in &copied.unexplained {
            if former.find(rows, head)?.is_none() {
                lacked.push(*head);
                lacks_live |= former.removal_of(rows, head.log.seat)?.is_none();
            }
        }
        let unseen = Vec::from_iter(lacked.iter().filter(|it| copied.first_old.contains(it)));
        let lacks_others = unseen.iter().any(|it| !brought.contains(it));
        Ok(Reach {
            covered: up_to(former, rows, &copied.heads)?,
            unexplained: up_to(former, rows, &copied.unexplained)?,
            old: up_to(former, rows, &copied.old)?,
            first_old: up_to(former, rows, copied.first_old.iter().filter(|_| !lacks_others))?,
            lacks_founders: !unseen.is_empty(),
            brought: up_to(former, rows, &brought)?,
            lacked,
            lacks_live,
        })
    }

    /// What the marks in `successor` within `scope` say, if it has any.
    pub(in crate::node) fn copied_from(
        &mut self,
        successor: &Journal,
        former: JournalId,
        scope: Scope,
    ) -> Result<Option<Copied>> {
        self.read_marks(successor, &former.to_string(), scope)
    }

    /// The same for the marks whose names have a `prefix`.
    pub(super) fn read_marks(
        &mut self,
        successor: &Journal,
        prefix: &str,
        scope: Scope,
    ) -> Result<Option<Copied>> {
        let phone = self.env.card()?.contact.key;
        let mut copied = None::<Copied>;
        for entry in self.entries(successor, MARKS, prefix, None, usize::MAX, scope)? {
            for version in &entry.versions {
                let Some(mark) = self.grounded::<Mark>(successor, version, scope)? else {
                    continue;
                };
                let (Mark(heads), is_over) = (&mark.value, entry.key.name.contains(PASSED_OVER));
                let all = copied.get_or_insert_default();
                let (is_old, is_first) = (is_old(&entry.key), is_first_old(&entry.key, mark.save));
                let below = successor.find_held(&mut self.env.rows, &[mark.save])?.ancestors;
                let is_sound =
                    (is_first || !(is_old || is_over)) && self.live(successor)?.covers(&below);
                all.sound.extend(heads.iter().filter(|_| is_sound));
                all.own.extend(heads.iter().filter(|_| is_sound && version.device == phone));
                all.old.extend(heads.iter().filter(|_| is_old));
                all.first_old.extend(heads.iter().filter(|_| is_first));
                let settled = heads.iter().filter(|_| mark.state == SaveState::Acknowledged);
                all.settled.extend(settled.map(|it| (version.device, *it)));
                all.has_own |= version.device == phone;
                // Up to 0.9.0, a pass also passed over firm values that a pending write had replaced.
                all.unexplained.extend(heads.iter().filter(|_| !is_over || mark.grounds.is_none()));
                all.heads.extend(heads);
                all.saves.extend(mark.heads());
            }
        }
        Ok(copied)
    }

    /// The founder's facts below its first mark, if that is of 0.8.0. It stands in for their tally.
    pub(super) fn below_first_old_mark(&mut self, successor: &Journal) -> Result<Cut> {
        let mut marks = Vec::new();
        for entry in self.entries(successor, MARKS, "", None, usize::MAX, Scope::Settled)? {
            let saves = entry.versions.iter().map(|it| it.save);
            marks.extend(saves.filter(|it| is_first_old(&entry.key, *it)));
        }
        let (below, mut cut) = (successor.find_held(&mut self.env.rows, &marks)?, Cut::default());
        let is_own = |it: &Place| successor.root.branches[it.branch].tip.log.seat == 0;
        below.ancestors.places().filter(is_own).for_each(|it| _ = cut.raise(it));
        Ok(cut)
    }
}

impl Copying<'_, '_> {
    pub(super) fn is_covered(&mut self, save: &Head) -> Result<bool> {
        is_within(self.former, &mut self.owner.env.rows, &self.reach.covered, save)
    }

    /// Whether a device that has left a mark may have had a reason not to copy `save`, which this
    /// one cannot see. Or a compaction may have dropped the copy, of which 0.8.0 kept no tally.
    pub(super) fn is_in_doubt(&mut self, save: Head) -> Result<bool> {
        let rows = &mut self.owner.env.rows;
        Ok(!self.reach.above(save).is_empty()
            || (is_within(self.former, rows, &self.reach.old, &save)?
                && self.successor.has_released(rows)?)
            || (self.reach.lacks_live
                && is_within(self.former, rows, &self.reach.unexplained, &save)?))
    }

    /// Whether the founder's first mark of 0.8.0 accounts for `save`, in place of a list or a tally.
    /// Its pass copied each value that no write had hidden, so all such writes must be firm.
    pub(super) fn first_old_mark_stands_in(
        &mut self,
        (key, save): (&Key, &Head),
        verdict: &Verdict,
    ) -> Result<bool> {
        if !is_within(self.former, &mut self.owner.env.rows, &self.reach.first_old, save)? {
            return Ok(false);
        }
        let mut hiding = Vec::new();
        self.visit_former(key, |it| {
            hiding.extend((!verdict.is_firm(it) && it.fact != save.fact).then_some(it.place));
        })?;
        let (reach, rows) = (&self.reach, &mut self.owner.env.rows);
        hiding.retain(|it| reach.first_old.has(*it));
        // The founder's own were firm then, even if they are orphans now.
        Ok(hiding.iter().all(|it| reach.brought.has(*it))
            && (!hiding.is_empty() || reach.lacks_founders || self.successor.has_released(rows)?))
    }

    pub(super) fn write_mark(&mut self) -> Result<()> {
        let phone = self.owner.env.card()?.contact.key;
        let over = if self.pass.has_passed_over { PASSED_OVER } else { "" };
        let key = Key::new(MARKS, format!("{}/{phone}{over}{FOLLOWS_ALL}", self.former.id));
        let (mut mark, Footing { parents, grounds }) = (encode(&self.mark()?), self.footing()?);
        // Earlier releases would take a write that it has passed over for copied or replaced.
        if self.pass.has_passed_over || !grounds.is_empty() {
            encode_into(&mut mark, &grounds);
        }
        // In the main lane, later saves would wait for the large copies.
        self.write_own(Lane::Bulk, &key, &mark, parents).map(drop)
    }

    fn mark(&mut self) -> Result<Mark> {
        // Another device may open what this one cannot, such as the other side of a halted journal.
        let unreadable = self.read(|owner, former| owner.unreadable(former))?;
        let (former, env) = (&*self.former, &mut *self.owner.env);
        let (mut heads, mut read) = (BTreeSet::new(), Cut::default());
        for Place { branch, seq } in former.root.local.indexed.places() {
            let seq = unreadable.get(&branch).map_or(seq, |(first, _)| seq.min(first - 1));
            if seq > former.root.branches[branch].start {
                heads.insert(former.head_at(&mut env.rows, Place { branch, seq })?);
                read.raise(Place { branch, seq });
            }
        }
        let mut is_read = |head| -> Result<bool> {
            Ok(former.find(&mut env.rows, head)?.is_some_and(|it| read.has(it)))
        };
        // Without its data folder, the phone can compare only what its vault remembers.
        for head in &env.vault.record(former.id)?.shown {
            heads.extend(is_read(head)?.then_some(head));
        }
        // This mark replaces the phone's last, which may have named what its data folder has lost.
        for head in self.pass.copied.iter().flat_map(|it| &it.own) {
            heads.extend((!is_read(head)?).then_some(head));
        }
        Ok(Mark(heads))
    }
}

fn is_old(mark: &Key) -> bool {
    !mark.name.ends_with(FOLLOWS_ALL)
}

/// The founder's first stream relies on nothing else.
fn is_first_old(mark: &Key, save: Head) -> bool {
    is_old(mark) && (save.log.seat, save.log.stream) == (0, 0)
}

fn is_within(journal: &Journal, rows: &mut Rows, cut: &Cut, save: &Head) -> Result<bool> {
    Ok(cut.places().next().is_some() && journal.find(rows, save)?.is_some_and(|it| cut.has(it)))
}

/// Each of the `heads` that `journal` holds, with the earlier facts of its own log.
pub(super) fn up_to<'a>(
    journal: &Journal,
    rows: &mut Rows,
    heads: impl IntoIterator<Item = &'a Head>,
) -> Result<Cut> {
    let mut cut = Cut::default();
    for head in heads {
        let Some(place) = journal.find(rows, head)? else { continue };
        // The start of a fork lies in another branch of the same log.
        let below = journal.closure(rows, place)?.ancestors;
        let is_in_log = |it: &Place| journal.root.branches[it.branch].tip.log == head.log;
        below.places().filter(is_in_log).for_each(|it| _ = cut.raise(it));
    }
    Ok(cut)
}
