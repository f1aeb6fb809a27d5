//! The marks that say how far the former journal is copied (R20).
//!
//! A mark descends from every copy and mark that its pass wrote or relied on. So whoever holds a
//! mark holds those too, and they are settled once it is.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use super::{CLAIMS, Copying};
use crate::ids::{decode, encode};
use crate::journal::{Cut, Journal, Place};
use crate::node::Owner;
use crate::rows::Rows;
use crate::{Head, JournalId, Key, Lane, LogId, Result, SaveState, Scope};

pub(super) const MARKS: &str = "kinfold:copied";
/// The end of a mark's name. Those of 0.8.0 lack it, and follow only the copies of their own pass.
const FOLLOWS_ALL: &str = "/all";

/// Facts of the former journal up to which a device has copied their logs. A position would not do,
/// since a log may have forked (R2).
#[derive(Default, Serialize, Deserialize)]
struct Mark(BTreeSet<Head>);

/// What a successor's marks say together.
#[derive(Default)]
pub(in crate::node) struct Copied {
    heads: BTreeSet<Head>,
    /// Those of them that this phone's own marks name.
    own: BTreeSet<Head>,
    /// The marks themselves.
    saves: Vec<Head>,
}

/// How far the marks reach into the former journal that this phone holds.
#[derive(Default)]
pub(super) struct Reach {
    pub covered: Cut,
    /// Their heads that it lacks.
    lacked: Vec<Head>,
}

impl Copied {
    /// Whether a mark names this very fact. A device's own mark names each tip that it has copied.
    pub fn has(&self, head: &Head) -> bool {
        self.heads.contains(head)
    }

    /// Whether that is all that this phone holds of the `former` journal.
    pub fn covers(&self, former: &Journal) -> bool {
        former.branches().all(|(tip, branch)| tip.seq == branch.start || self.has(&branch.tip))
    }
}

impl Reach {
    pub fn of(copied: Option<&Copied>, former: &Journal, rows: &mut Rows) -> Result<Self> {
        let mut reach = Self::default();
        for head in copied.iter().flat_map(|it| &it.heads) {
            let Some(place) = former.find(rows, head)? else {
                reach.lacked.push(*head);
                continue;
            };
            // The start of a fork lies in another branch of the same log.
            let below = former.closure(rows, place)?.ancestors;
            let is_in_log = |it: &Place| former.root.branches[it.branch].tip.log == head.log;
            below.places().filter(is_in_log).for_each(|it| _ = reach.covered.raise(it));
        }
        Ok(reach)
    }

    /// The heads that cover `save` unless their log has forked, which this phone cannot see.
    pub fn above(&self, save: Head) -> Vec<Head> {
        let may_cover = |it: &Head| *it == save || (it.log == save.log && it.seq > save.seq);
        self.lacked.iter().copied().filter(may_cover).collect()
    }
}

impl Owner<'_> {
    /// What the marks in `successor` within `scope` say, if it has any.
    pub(in crate::node) fn copied_from(
        &mut self,
        successor: &Journal,
        former: JournalId,
        scope: Scope,
    ) -> Result<Option<Copied>> {
        let (prefix, phone) = (former.to_string(), self.home.card()?.contact.key);
        let old_marks_count = self.has_all_old_marks(successor, &prefix, scope)?;
        let mut copied = None::<Copied>;
        for entry in self.entries(successor, MARKS, &prefix, None, usize::MAX, scope)? {
            for mark in entry.versions.iter().filter(|it| it.state != SaveState::Orphaned) {
                // The founder's first stream relies on nothing else.
                let is_first = (mark.save.log.seat, mark.save.log.stream) == (0, 0);
                if is_old(&entry.key) && !is_first && !old_marks_count {
                    continue;
                }
                let Mark(heads) = decode(&self.value(successor, mark)?).unwrap_or_default();
                let all = copied.get_or_insert_default();
                all.own.extend(heads.iter().filter(|_| mark.device == phone));
                all.heads.extend(heads);
                all.saves.push(mark.save);
            }
        }
        Ok(copied)
    }

    /// Whether no mark of 0.8.0 seems to be missing from `scope`. Any other may have relied on it.
    fn has_all_old_marks(
        &mut self,
        successor: &Journal,
        prefix: &str,
        scope: Scope,
    ) -> Result<bool> {
        for entry in self.entries(successor, MARKS, prefix, None, usize::MAX, Scope::Latest)? {
            for mark in entry.versions.iter().filter(|_| is_old(&entry.key)) {
                if (scope != Scope::Latest && mark.state != SaveState::Acknowledged)
                    || mark.state == SaveState::Orphaned
                    || self.has_overtaken(successor, &entry.key, mark.save)?
                {
                    return Ok(false);
                }
            }
        }
        Ok(true)
    }

    /// Whether a `mark` of 0.8.0 may be here without its device's earlier pass. A pass could move
    /// its device to a later stream, and the founder's first one saved the claim.
    fn has_overtaken(&mut self, successor: &Journal, key: &Key, mark: Head) -> Result<bool> {
        // Copies that a compaction has dropped look missing too, and copying them again would undo deletes.
        if successor.has_released(&mut self.home.rows)? {
            return Ok(false);
        }
        let LogId { seat, stream, .. } = mark.log;
        let claims = self.entries(successor, CLAIMS, "", None, 1, Scope::Latest)?;
        let mut claims = claims.iter().flat_map(|it| &it.versions).map(|it| it.save.log);
        if stream == 0 || claims.any(|it| (it.seat, it.stream) == (seat, stream)) {
            return Ok(false);
        }
        let mut held = successor.find_held(&mut self.home.rows, &[mark])?.ancestors;
        self.newest(successor, key)?.iter().for_each(|it| _ = held.raise(it.place));
        let mut logs = held.places().map(|it| successor.root.branches[it.branch].tip.log);
        Ok(!logs.any(|it| it.lane == Lane::Bulk && (it.seat, it.stream) < (seat, stream)))
    }
}

impl Copying<'_, '_> {
    pub(super) fn write_mark(&mut self) -> Result<()> {
        let phone = self.owner.home.card()?.contact.key;
        let key = Key::new(MARKS, format!("{}/{phone}{FOLLOWS_ALL}", self.former.id));
        let (mark, parents) = (self.mark()?, self.grounds()?);
        // In the main lane, later saves would wait for the large copies.
        self.write_own(Lane::Bulk, &key, &encode(&mark), parents).map(drop)
    }

    /// All that this pass has written or relied on.
    pub(super) fn grounds(&mut self) -> Result<Vec<Head>> {
        let mut heads = self.successor.heads(&mut self.owner.home.rows, &self.pass.relied)?;
        heads.extend(self.pass.copied.iter().flat_map(|it| &it.saves));
        heads.extend(self.pass.tips.values());
        Ok(heads)
    }

    fn mark(&mut self) -> Result<Mark> {
        // Another device may open what this one cannot, such as the other side of a halted journal.
        let unreadable = self.read(|owner, former| owner.unreadable(former))?;
        let (former, home) = (&*self.former, &mut *self.owner.home);
        let (mut heads, mut read) = (BTreeSet::new(), Cut::default());
        for Place { branch, seq } in former.root.local.indexed.places() {
            let seq = unreadable.get(&branch).map_or(seq, |(first, _)| seq.min(first - 1));
            if seq > former.root.branches[branch].start {
                heads.insert(former.head_at(&mut home.rows, Place { branch, seq })?);
                read.raise(Place { branch, seq });
            }
        }
        let mut is_read = |head| -> Result<bool> {
            Ok(former.find(&mut home.rows, head)?.is_some_and(|it| read.has(it)))
        };
        // Without its data folder, the phone can compare only what its vault remembers.
        for head in &home.keeper.record(former.id)?.shown {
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
