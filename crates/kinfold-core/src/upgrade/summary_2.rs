//! A journal's summary as 0.5.0 stored it, and what it becomes in today's layout.
//!
//! The types here are frozen: they must keep decoding those bytes.

use serde::Deserialize;

use crate::journal::{
    Annex, Branch, Compactions, Cut, Journal, Lineage, Local, Member, Place, Room, Root, Waiting,
};
use crate::rows::{Rows, Table};
use crate::statement::Item;
use crate::{Head, JournalId, PeerKey, Result};

#[derive(Deserialize)]
struct Root2 {
    number: u64,
    chain: u64,
    branches: Vec<Branch2>,
    settled: Cut,
    covers: Vec<Cut>,
    recent: Vec<Item>,
    shelved: u64,
    waiting: u64,
    bytes: u64,
    chain_bytes: u64,
    leavers_free: bool,
    halted: bool,
    compactions: Vec<Due2>,
    compacted: Vec<u64>,
    owner_active_s: Option<u64>,
    local: Local2,
    mailbox: Mailbox2,
    fact_bytes: u64,
    room: Room2,
}

#[derive(Deserialize)]
struct Branch2 {
    tip: Head,
    start: u64,
    parent: Option<usize>,
    lineage: Lineage,
    lineage_from: u64,
}

#[derive(Deserialize)]
struct Due2 {
    epoch: u64,
    at_s: Option<u64>,
}

#[derive(Deserialize)]
struct Local2 {
    keys: u64,
    newest_key: Option<u64>,
    _indexed: Cut,
    shared: u64,
    checked: Option<(u64, bool)>,
    answered: u64,
}

#[derive(Deserialize)]
struct Mailbox2 {
    pruned: Cut,
    _gaps: Vec<Place>,
    _refilled: bool,
    /// Each member's phone, what it holds, and when it was last seen.
    members: Vec<(PeerKey, Cut, u64)>,
}

#[derive(Deserialize)]
struct Room2 {
    recoveries: u64,
    since: u64,
    base_bytes: u64,
    save_bytes: u64,
}

impl Journal {
    /// Loads a journal of layout 2, and stores it in today's. Of its facts it reads only the
    /// bases, so its time does not grow with the data. A device's index goes, and is made again when it is next needed.
    pub fn migrate_from_2(rows: &mut Rows, id: JournalId) -> Result<Self> {
        let root: Root2 = rows.need(&Self::root_key(id))?;
        let compacted = root.compacted.clone();
        rows.put(&Self::root_key(id), &Root::from(root))?;
        let mut journal = Self::load(rows, id)?;
        for table in [Table::Newest, Table::Older, Table::Spill] {
            rows.delete_range(&journal.key(table), &journal.key(table).end())?;
        }
        for branch in 0..journal.root.branches.len() {
            journal.retire_below_bases(rows, branch)?;
        }
        compacted.into_iter().try_for_each(|epoch| journal.note_release_of(rows, epoch))?;
        journal.tally(rows);
        journal.save(rows)?;
        Ok(journal)
    }

    /// 0.5.0 retired no logs. Each base that does so is the first fact of its branch to follow a
    /// base for that epoch, so bisection finds it.
    pub(crate) fn retire_below_bases(&mut self, rows: &mut Rows, branch: usize) -> Result<()> {
        let Branch { start, parent, tip, .. } = self.root.branches[branch];
        let fork = parent.map(|branch| self.closure(rows, Place { branch, seq: start }));
        let mut based = fork.transpose()?.unwrap_or_default().based;
        let mut first = start + 1;
        while based < self.root.branches[branch].lineage.based && first <= tip.seq {
            let mut last = tip.seq;
            while first < last {
                let seq = first.midpoint(last);
                match self.closure(rows, Place { branch, seq })?.based > based {
                    true => last = seq,
                    false => first = seq + 1,
                }
            }
            let place = Place { branch, seq: first };
            let (lineage, base) =
                (self.closure(rows, place)?, self.run_from(rows, place)?.run.base);
            if let Some(base) = base.filter(|base| base.epoch > based) {
                self.retire(rows, base.epoch, &lineage.ancestors)?;
            }
            (based, first) = (lineage.based, first + 1);
        }
        Ok(())
    }
}

impl From<Root2> for Root {
    fn from(old: Root2) -> Self {
        Self {
            number: old.number,
            chain: old.chain,
            branches: old.branches.into_iter().map(Branch::from).collect(),
            settled: old.settled,
            covers: old.covers,
            recent: old.recent,
            shelved: old.shelved,
            waiting: old.waiting,
            bytes: old.bytes,
            chain_bytes: old.chain_bytes,
            leavers_free: old.leavers_free,
            halted: old.halted,
            compactions: old.compactions.into(),
            owner_active_s: old.owner_active_s,
            local: old.local.into(),
            pruned: old.mailbox.pruned.clone(),
            annex: old.mailbox.into(),
            fact_bytes: old.fact_bytes,
            room: old.room.into(),
        }
    }
}

impl From<Branch2> for Branch {
    fn from(Branch2 { tip, start, parent, lineage, lineage_from }: Branch2) -> Self {
        Self { tip, start, parent, lineage, lineage_from }
    }
}

impl From<Vec<Due2>> for Compactions {
    fn from(old: Vec<Due2>) -> Self {
        let mut new = Self::default();
        for Due2 { epoch, at_s } in old {
            let fresh = Waiting::new(epoch, false);
            match at_s {
                Some(0) => new.released.push(epoch),
                // Its end is a wall time, and the clock may be wrong just now.
                _ => new.waiting.push(fresh),
            }
        }
        new
    }
}

impl From<Local2> for Local {
    fn from(Local2 { keys, newest_key, shared, checked, answered, .. }: Local2) -> Self {
        Self { keys, newest_key, shared, checked, answered, ..Self::default() }
    }
}

impl From<Mailbox2> for Annex {
    fn from(Mailbox2 { members, .. }: Mailbox2) -> Self {
        let member = |(phone, holds, seen_s)| Member { phone, holds, seen_s };
        Self { members: members.into_iter().map(member).collect(), asked_s: None, tail: None }
    }
}

impl From<Room2> for Room {
    fn from(Room2 { recoveries, since, base_bytes, save_bytes }: Room2) -> Self {
        Self { recoveries, since, base_bytes, save_bytes }
    }
}
