//! One replica of one journal: what it holds, and what follows from that.
//!
//! Phones and relays share all of this. Nothing here signs or decrypts. A journal in memory is
//! one roster and one summary, which grows only by a tip for each log that a device has started.

mod allotments;
mod ancestry;
mod annex;
mod away;
mod bases;
mod bypasses;
mod commits;
mod compaction;
mod cut;
mod deletion;
mod dropping;
mod failures;
mod letters;
mod liars;
mod logs;
mod orphaned;
mod poll;
mod proofs;
mod proven;
mod pruned;
mod rebuild;
mod retired;
mod room;
mod runs;
mod serving;
mod settle;
mod size;
mod statements;
mod steps;
mod stranded;
mod supply;
#[cfg(test)]
pub(crate) mod tests;
mod tips;
mod vouching;
mod words;

use std::cell::RefCell;

use serde::{Deserialize, Serialize};

pub(crate) use self::ancestry::Ancestry;
pub(crate) use self::annex::{Annex, Member};
pub use self::away::ObjectName;
pub(crate) use self::away::{Away, Load, Usage};
pub(crate) use self::bypasses::{Bypass, Named};
pub(crate) use self::compaction::{Check, Compactions, Opposition, Spans, Waiting};
pub(crate) use self::cut::{Cut, Folded, Place};
pub(crate) use self::dropping::{Dropping, KeyDrop, QueuedRemovals, Removal};
pub(crate) use self::logs::{Branch, Lineage, Segment};
pub(crate) use self::poll::Poll;
pub(crate) use self::rebuild::{Kept, Work};
pub(crate) use self::retired::Gone;
pub(crate) use self::room::{Admission, Fill, Giver, Room, Shares, Starter, TailRoom};
pub(crate) use self::steps::{Compacted, STEP_BYTES};
pub use self::supply::Miss;
pub(crate) use self::supply::{Read, Supply};
pub(crate) use self::tips::Holding;
use crate::fact::Run;
use crate::roster::Epoch;
use crate::rows::{RowKey, Rows, Table};
use crate::statement::{Body, Item, Statement};
use crate::wire::Digest;
use crate::word::Word;
use crate::{DiskError, FactId, Hash, Head, JournalId, Result};

pub(crate) struct Journal {
    pub id: JournalId,
    pub root: Root,
    pub epoch: Epoch,
    /// What was stored since the node last looked.
    pub news: Vec<News>,
    /// On a device of this journal: the removals that it has asked for. The node sets them from its vault.
    pub queued_removals: Option<QueuedRemovals>,
    known_removals: dropping::KnownRemovals,
    retired: retired::Retired,
    orphaned: orphaned::Orphaned,
    stranded: stranded::Stranded,
    /// Whether `root` differs from its row.
    pub dirty: bool,
    /// The same for a change that has been weighed.
    was_dirty: bool,
    /// The last digest, with all that went into it.
    digested: RefCell<Option<(Digested, Hash)>>,
    /// What that row and the roster's take.
    summary_bytes: u64,
    /// The roster's part of that, once it is known.
    roster_bytes: Option<u64>,
}

/// The roster's state, the tips, and the sums of the recent statements and of the older ones.
type Digested = (Hash, Vec<Head>, u64, u64);

/// The part of a journal that changes in place. Its row leaves out the retired branches.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Root {
    /// The prefix of this journal's rows, or 0 while it has none.
    pub number: u64,
    /// The genesis and commits held.
    pub chain: u64,
    pub branches: Vec<Branch>,
    /// The acknowledged facts and their ancestors (R5).
    pub settled: Cut,
    /// What each current guardian's receipts and closings cover, in this epoch or earlier.
    pub covers: Vec<Cut>,
    /// The standing statements and those since the previous epoch, sorted.
    pub recent: Vec<Item>,
    /// The sum of the ids of all older statements.
    pub shelved: u64,
    /// Heads that closings name and this replica lacks.
    pub waiting: u64,
    /// What the facts held weigh, with their orphans.
    pub bytes: u64,
    /// What the rows of the commits, rosters and statements take.
    pub chain_bytes: u64,
    /// Whether every current guardian has taken over from the last deal's leavers.
    pub leavers_free: bool,
    pub halted: bool,
    pub compactions: Compactions,
    /// When something new last arrived from one of the owner's devices.
    pub owner_active_s: Option<u64>,
    pub local: Local,
    /// The facts up to here are forgotten.
    pub pruned: Cut,
    pub annex: Annex,
    /// What the rows of the facts take.
    pub fact_bytes: u64,
    pub room: Room,
}

/// How far a phone has come with work that it can do again after losing its data folder.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Local {
    /// On a device: it holds all data keys below this number.
    pub keys: u64,
    /// On a device: the highest data key that it holds.
    pub newest_key: Option<u64>,
    /// On a device: the facts that its index has seen.
    pub indexed: Cut,
    /// On a device: heads of the bulk lane that it left unfetched on a metered link.
    pub waiting: Vec<Head>,
    /// On a guardian: it has given key shares for all epochs below this one.
    pub shared: u64,
    /// On a guardian: the deal whose share it checked, and whether that was good.
    pub checked: Option<(u64, bool)>,
    /// On a guardian: the sum of the ids of the challenges that it has answered.
    pub answered: u64,
}

/// Something that a journal newly holds.
pub(crate) enum News {
    Epoch {
        number: u64,
        prior: Hash,
        state: Hash,
    },
    Statement(Statement),
    Facts(Run, Vec<FactId>),
    Settled,
    Halted,
    /// A commit has voided a statement that was made ahead for its epoch.
    Voided,
    /// Only in a mailbox.
    Word(Word),
}

/// What became of something that was offered to a journal.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Verdict {
    Stored,
    /// Held already, or replaced by something newer.
    Known,
    /// It names facts that are not held yet.
    NeedsFacts,
    /// It follows a commit that is not held yet.
    NeedsCommits,
    /// Past a bound.
    Full,
    /// A guardian's or a relay's run that is past the replica's share, and would fit if it were proven (R16).
    Unproven,
    /// Forged, malformed or from outside the roster.
    Refused,
}

impl News {
    /// Whether it is what any day brings: facts, a receipt, a word, or that more is settled.
    pub fn is_routine(&self) -> bool {
        match self {
            Self::Facts(..) | Self::Settled | Self::Word(_) => true,
            Self::Statement(statement) => matches!(statement.body, Body::Receipt { .. }),
            Self::Epoch { .. } | Self::Halted | Self::Voided => false,
        }
    }

    /// Whether it is a step of an open agreement.
    pub fn is_step(&self) -> bool {
        matches!(self, Self::Statement(statement) if statement.kind().is_agreement())
    }

    /// Whether it may change who can read the journal.
    pub fn may_change_access(&self) -> bool {
        matches!(self, Self::Epoch { .. })
            || matches!(self, Self::Statement(it) if it.kind().may_change_access())
    }
}

impl Root {
    /// Every cut in it. Its row holds them [folded](Folded).
    fn cuts_mut(&mut self) -> impl Iterator<Item = &mut Cut> {
        let lineages = self.branches.iter_mut().map(|branch| &mut branch.lineage.ancestors);
        let holds = self.annex.members.iter_mut().map(|member| &mut member.holds);
        let single = [&mut self.settled, &mut self.local.indexed, &mut self.pruned];
        lineages.chain(holds).chain(&mut self.covers).chain(single)
    }
}

impl Journal {
    /// Loads a journal. One that the store lacks is empty, and leaves no trace until it changes.
    pub fn load(rows: &mut Rows, id: JournalId) -> Result<Self> {
        let mut journal = Self::empty(id);
        if let Some(root) = rows.get::<Root>(&Self::root_key(id))? {
            journal.root = root;
            journal.epoch = rows.need(&Self::roster_key(id))?;
            // It is still as its row has it.
            journal.weigh_summary();
            journal.unfold_root(rows)?;
            if !journal.is_sound() {
                return Err(
                    DiskError::Damaged("a journal's summary contradicts itself".into()).into()
                );
            }
            journal.forget_unheard_devices(rows)?;
            journal.load_orphaned(rows)?;
        }
        Ok(journal)
    }

    pub fn empty(id: JournalId) -> Self {
        let (root, epoch, news, retired, orphaned, roster_bytes) = Default::default();
        Self {
            queued_removals: None,
            known_removals: dropping::KnownRemovals::default(),
            id,
            root,
            epoch,
            news,
            retired,
            orphaned,
            stranded: stranded::Stranded::default(),
            dirty: false,
            was_dirty: false,
            digested: RefCell::default(),
            summary_bytes: 0,
            roster_bytes,
        }
    }

    /// On a device: whether it knows of facts that its reads leave out.
    pub fn may_be_outdated(&self) -> bool {
        !self.root.local.waiting.is_empty() || !self.root.local.indexed.covers(&self.root.settled)
    }

    pub fn is_unsaved(&self) -> bool {
        self.dirty || self.was_dirty
    }

    pub fn save(&mut self, rows: &mut Rows) -> Result<()> {
        let is_unsaved = std::mem::take(&mut self.dirty) | std::mem::take(&mut self.was_dirty);
        if is_unsaved && self.root.number != 0 {
            rows.put(&Self::root_key(self.id), self.folded_root().as_ref().unwrap_or(&self.root))?;
            self.save_orphaned(rows)?;
        }
        Ok(())
    }

    pub fn key(&self, table: Table) -> RowKey {
        RowKey::new(self.root.number, table)
    }

    pub fn epoch_at(&self, rows: &mut Rows, number: u64) -> Result<Epoch> {
        if number == self.epoch.number {
            return Ok(self.epoch.clone());
        }
        rows.need(&self.key(Table::Epoch).number(number))
    }

    /// A digest of all that this replica holds.
    pub fn holds(&self) -> Hash {
        let recent = self.root.recent.iter().fold(0u64, |sum, item| sum.wrapping_add(item.id));
        let (state, shelved) = (self.epoch.state, self.root.shelved);
        let tips = || self.named_branches().map(|(_, branch)| &branch.tip);
        let mut last = self.digested.borrow_mut();
        last.take_if(|(it, _)| (it.0, it.2, it.3) != (state, recent, shelved) || tips().ne(&it.1));
        let digest = || {
            let hash = Hash::of("kinfold 1 holds", &(state, self.tips(), recent, shelved));
            ((state, tips().copied().collect(), recent, shelved), hash)
        };
        last.get_or_insert_with(digest).1
    }

    /// The start of [`holds`](Self::holds), by which peers compare.
    pub fn digest(&self) -> Digest {
        self.holds().short().to_le_bytes()
    }

    /// A digest of the roster and the settled facts.
    pub fn state(&self, rows: &mut Rows) -> Result<Hash> {
        let settled = self.all_heads(rows, &self.root.settled)?;
        Ok(Hash::of("kinfold 1 view", &(self.epoch.state, settled)))
    }

    /// Whether the summary and the roster can be used as indexes and counts.
    fn is_sound(&self) -> bool {
        let (root, epoch) = (&self.root, &self.epoch);
        let lineages = root.branches.iter().map(|branch| &branch.lineage.ancestors);
        let mut cuts = lineages.chain(&root.covers).chain([&root.settled, &root.local.indexed]);
        let counts = [
            root.bytes,
            root.fact_bytes,
            root.chain_bytes,
            root.waiting,
            root.local.keys,
            root.room.recoveries,
        ];
        cuts.all(|cut| self.contains(cut))
            && self.branches().all(|(tip, branch)| {
                (branch.start.saturating_add(1)..u64::MAX / 2).contains(&tip.seq)
                    && branch.parent.is_none_or(|parent| parent < tip.branch)
            })
            && counts.iter().all(|count| *count < u64::MAX / 4)
            && root.covers.len() == epoch.circle.guardians.len()
            && epoch.number == root.chain.saturating_sub(1)
            && epoch.dealt <= epoch.number
    }

    pub(crate) fn root_key(id: JournalId) -> RowKey {
        RowKey::new(0, Table::Root).bytes(&id.0)
    }

    /// The current roster changes in place beside the summary, so the two rows that load a journal
    /// do not scatter as the store grows.
    fn roster_key(id: JournalId) -> RowKey {
        Self::root_key(id).next()
    }
}
