//! Merging in what the operator gives, as if a twin had sent it.

use super::clerk::refuse;
use super::pages::Part;
use super::{Entry, Page, Source};
use crate::ids::{decode, encode};
use crate::relay::mailbox::{Fate, Replica, Share};
use crate::relay::slip::Slip;
use crate::relay::twins::Goods;
use crate::relay::{Mailbox, Mailboxes};
use crate::{Error, Head, JournalId, Result, Time};

impl Mailboxes {
    /// Returns the mailboxes that lack some of it.
    pub(crate) fn take_entries(
        &self,
        source: Source,
        entries: &[Entry],
        clock: &dyn Fn() -> Time,
    ) -> Result<Vec<JournalId>> {
        if self.disk_room_bytes() == 0 {
            return refuse("the disks of its cell are full");
        }
        if self.room_bytes() == 0 {
            let why = "its cell is full: raise `total_bytes_max`, or add a cell";
            return Err(Error::Invalid(why.into()));
        }
        let (mut incomplete, mut records) = (Vec::new(), Vec::new());
        for entry in entries {
            match entry {
                Entry::PushRecord(phone, record) => records.push((*phone, record.to_vec())),
                Entry::Page(page) => {
                    let take = |it: &mut Mailbox| self.take_page(it, page, clock());
                    incomplete.extend((!self.locked(page.id, take)?).then_some(page.id));
                    // An import has checked its objects, and a backup has only their places.
                    if source == Source::Backup && page.is_last() {
                        let found = self.finds_objects(page.id, clock())?;
                        let has_all = found.or_else(|_| refuse("its bucket does not answer"))?;
                        incomplete.extend((!has_all).then_some(page.id));
                    }
                    self.shrink(clock())?;
                }
            }
        }
        if !records.is_empty() {
            self.take_push_records(&records)?;
        }
        incomplete.sort_unstable();
        incomplete.dedup();
        Ok(incomplete)
    }

    /// Its own tips, and those of the other `tips` that it holds. So it may be behind or ahead in each log.
    pub(super) fn held_heads(&self, id: JournalId, tips: &[Head], now: Time) -> Result<Vec<Head>> {
        self.check_custody(id)?;
        let held = |_: &mut _, Replica { journal, rows, .. }: &mut Replica| {
            let mut held = journal.tips();
            for tip in tips {
                held.extend(journal.find(rows, tip)?.map(|_| *tip));
            }
            Ok(held)
        };
        Ok(self.look_into(id, now, held)?.unwrap_or_default())
    }

    /// Returns whether the mailbox holds all that it should by now.
    fn take_page(&self, mailbox: &mut Mailbox, page: &Page, now: Time) -> Result<bool> {
        // No phone could read those values, and none would give them again.
        if !self.objects.has_bucket() && page.needs_bucket() {
            let why = "some values are in a bucket, but its settings have no `[bucket]`";
            return Err(Error::Invalid(why.into()));
        }
        let failure = || refuse(format!("it cannot store mailbox {:.16}", page.id));
        let given = if page.slip.is_empty() { Some(Slip::default()) } else { decode(&page.slip) };
        let ours = mailbox.look(self, now, |_, replica| Slip::load(&mut replica.rows))?;
        let Some((given, ours)) = given.zip(ours) else { return failure() };
        let slip = encode(&given.given_to(&ours));
        let goods = Goods { messages: &page.messages, slip: &slip };
        let fate = mailbox.take_from_twin(self, (goods, Share::Part), now)?;
        mailbox.offer_in_bulk();
        let holds_all = |_: &mut _, Replica { journal, rows, .. }: &mut Replica| {
            let is_gone = journal.epoch.has_ended() || Slip::load(rows)?.is_banned();
            Ok(match &page.part {
                _ if is_gone => true,
                Part::Facts => true,
                Part::Statements => fate == Fate::Taken,
                Part::Last { chain, heads } => {
                    (fate == Fate::Taken && journal.root.chain >= *chain)
                        && journal.still_needed(rows, heads)?.is_empty()
                }
            })
        };
        match mailbox.look(self, now, holds_all)?.filter(|_| fate != Fate::Dropped) {
            None => failure(),
            Some(false) => mailbox.open_lost_gap(self, now).map(|()| false),
            Some(true) => Ok(true),
        }
    }
}
