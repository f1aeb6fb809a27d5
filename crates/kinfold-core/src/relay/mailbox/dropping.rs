//! Bans, fresh starts, lost bodies and lapses: how a mailbox of a cell drops goods, so that no twin gives them back.
//!
//! Each raises a number in the slip and opens a gap. A twin merges those before any goods that come with them.

use super::slipping::InCell;
use super::twinning::goods_digest;
use super::{Caller, Mailbox, Replica};
use crate::chain::Beginning;
use crate::journal::Journal;
use crate::relay::idle::Idle;
use crate::relay::objects::{Spot, set_aside_from};
use crate::relay::slip::{RuledOut, Slip};
use crate::relay::{BanOrder, Mailboxes, Revision, forgetting};
use crate::roster::Epoch;
use crate::rows::{Rows, missing};
use crate::sync::{Access, proposed_phones};
use crate::wire::Message;
use crate::{Result, Time};

impl Mailbox {
    /// In a cell the slip says, and otherwise the relay's list.
    pub(super) fn is_banned(
        &mut self,
        (journal, rows): (&mut Journal, &mut Rows),
        relay: &Mailboxes,
        now: Time,
    ) -> Result<bool> {
        match InCell::of(relay, now) {
            Some(cell) => self.follow_bans((journal, rows), cell),
            None => Ok(relay.passes.is_banned(self.id)),
        }
    }

    /// In a cell, brings the slip in line with this relay's copy of the bans.
    pub fn review_ban(
        &mut self,
        Replica { journal, rows, .. }: &mut Replica,
        relay: &Mailboxes,
        now: Time,
    ) -> Result<()> {
        self.is_banned((journal, rows), relay, now).map(drop)
    }

    /// With no room for commits, it still checks those that the caller gives, and drops the facts if they prove that the
    /// identity has ended (R18). Returns whether `goods` are only commits, which the next frame may go on from.
    pub(super) fn make_room_for_end(
        &mut self,
        (journal, rows): (&mut Journal, &mut Rows),
        caller: &Caller,
        goods: &[Message],
    ) -> Result<bool> {
        let relay = caller.relay;
        if journal.size(rows).fact_bytes == 0
            || relay.quota().has_room_for_commit(journal, rows)
            || journal.root.halted
        {
            return Ok(false);
        }
        let checked = &mut self.listener(journal, rows, caller)?.checked;
        *checked = follow(journal, checked.take(), goods);
        if !checked.as_ref().is_some_and(|it| it.has_ended()) {
            return Ok(
                checked.is_some() && goods.iter().all(|it| matches!(it, Message::Commit(..)))
            );
        }
        relay.depot.purge()?;
        match InCell::of(relay, caller.now) {
            Some(cell) => self.start_afresh((journal, rows), cell).map(|()| false),
            // It goes as a damaged one does.
            None => Err(missing()),
        }
    }

    /// Has all three twins drop the journal's facts, for members to give them again.
    pub(super) fn start_afresh(
        &mut self,
        (journal, rows): (&mut Journal, &mut Rows),
        cell: InCell,
    ) -> Result<()> {
        self.change_goods((journal, rows), cell, |slip| slip.start_afresh(cell.author()))
    }

    /// Call it after setting pending facts aside, of which `first` is the first lost body. Twins then do the same.
    pub fn note_set_aside(
        &mut self,
        rows: &mut Rows,
        (relay, now): (&Mailboxes, Time),
        first: Spot,
    ) -> Result<()> {
        if let Some(cell) = InCell::of(relay, now) {
            self.change_slip(rows, cell, |slip| slip.set_aside(first, cell.author()))?;
            self.note_dropped(cell);
        }
        Ok(())
    }

    /// Call it when this relay of a cell would forget the mailbox if it were alone.
    pub fn mark_idle(
        &mut self,
        (journal, rows): (&mut Journal, &mut Rows),
        (relay, now): (&Mailboxes, Time),
    ) -> Result<()> {
        let is_calm = |_: &InCell| {
            relay.are_all_three_sure()
                && relay.leads_alone(self.id)
                && relay.twins_know(Revision::SECOND)
        };
        let Some(cell) = InCell::of(relay, now).filter(is_calm) else { return Ok(()) };
        let goods = goods_digest(journal, rows)?;
        self.change_goods((journal, rows), cell, |slip| slip.mark_idle(goods, cell.author()))
    }

    /// Call it when a member asks or gives anything. It hears no reply until a twin knows of a recent use too.
    pub(super) fn note_use(&mut self, rows: &mut Rows, cell: InCell) -> Result<()> {
        let lapse = Slip::load(rows)?.lapse;
        if Idle::is_known(rows, cell.now)? && lapse.is_called_off() {
            return Ok(());
        }
        // Otherwise a twin may be unable to read the slip. Nothing lapses without this relay's own mark.
        if !lapse.is_untouched() || cell.relay.twins_know(Revision::SECOND) {
            self.change_slip(rows, cell, |slip| slip.lapse.call_off())?;
        }
        Idle::note_use(rows, cell.now)
    }

    /// Takes an operator's order, in a cell. Returns whether that bans the journal, or lifts its ban.
    pub fn set_banned(
        &mut self,
        (journal, rows): (&mut Journal, &mut Rows),
        (relay, now): (&Mailboxes, Time),
        order: BanOrder,
    ) -> Result<bool> {
        let Some(cell) = InCell::of(relay, now) else { return Ok(false) };
        let was_banned = self.follow_bans((journal, rows), cell)?;
        self.change_goods((journal, rows), cell, |slip| slip.obey(order, cell.author()))?;
        self.follow_bans((journal, rows), cell).map(|is_banned| is_banned != was_banned)
    }

    /// Gives the slip and this relay's copy the higher of their numbers. Returns whether the journal is banned.
    pub(super) fn follow_bans(
        &mut self,
        (journal, rows): (&mut Journal, &mut Rows),
        cell: InCell,
    ) -> Result<bool> {
        let (mut slip, copy) = (Slip::load(rows)?, cell.relay.ban_numbers.of(self.id));
        if copy > slip.bans() {
            let has_goods = journal.root.chain > 0;
            let recall = |slip: &mut Slip| slip.recall_bans(copy, has_goods, cell.author());
            self.change_goods((journal, rows), cell, recall)?;
            slip = Slip::load(rows)?;
        }
        cell.relay.ban_numbers.note(self.id, slip.bans());
        Ok(slip.is_banned())
    }

    /// Drops what the slip now rules out, given what it was `before`.
    pub(super) fn obey_slip(
        &mut self,
        (journal, rows): (&mut Journal, &mut Rows),
        cell: InCell,
        (before, slip): (&Slip, &Slip),
    ) -> Result<()> {
        if before.is_banned() && !slip.is_banned() {
            self.call_all();
        }
        if slip.lapse.is_called_off() && slip.lapse != before.lapse {
            Idle::note_use(rows, cell.now)?;
        }
        let has_goods = journal.root.chain > 0 || !journal.tails().is_empty();
        let has_dropped = match slip.rules_out(before).filter(|_| has_goods) {
            None => false,
            Some(RuledOut::Facts) if journal.root.chain > 0 => {
                drop_facts(journal, rows).map(|()| true)?
            }
            Some(RuledOut::All | RuledOut::Facts) => {
                self.drop_all(cell.relay, journal, rows).map(|()| true)?
            }
            Some(RuledOut::Bodies(first)) => {
                set_aside_from((journal, rows), first, cell.now.wall_s)?
            }
            Some(RuledOut::Lapsed(goods)) if goods != goods_digest(journal, rows)? => false,
            Some(RuledOut::Lapsed(_)) => {
                self.twinning.owes_purge |= cell.relay.has_moved(self.id);
                self.drop_all(cell.relay, journal, rows).map(|()| true)?
            }
        };
        if has_dropped {
            self.note_dropped(cell);
            self.note_admission(rows, (cell.relay, cell.now))?;
        }
        Ok(())
    }

    fn drop_all(
        &mut self,
        relay: &Mailboxes,
        journal: &mut Journal,
        rows: &mut Rows,
    ) -> Result<()> {
        let mut seated = proposed_phones(journal, rows)?;
        seated.extend(journal.epoch.seats().map(|(_, seat)| seat.phone()));
        relay.seat((self.id, rows), seated, false)?;
        self.listeners.iter_mut().for_each(|it| it.reader.access = Access::None);
        forgetting::drop_tail(journal, rows)?;
        rows.drop_journal(journal.root.number)?;
        *journal = Journal::empty(self.id);
        Slip::drop_rows_beside(rows)
    }

    fn note_dropped(&mut self, cell: InCell) {
        self.twinning.forget_goods();
        cell.relay.fail_rounds_of(self.id);
        cell.relay.objects.note_forgotten(self.id);
        self.tell_all(cell.now);
    }

    fn change_goods(
        &mut self,
        (journal, rows): (&mut Journal, &mut Rows),
        cell: InCell,
        change: impl FnOnce(&mut Slip),
    ) -> Result<()> {
        let before = Slip::load(rows)?;
        let slip = self.change_slip(rows, cell, change)?;
        self.obey_slip((journal, rows), cell, (&before, &slip))
    }
}

/// The epoch to which the commits among `goods` lead from the journal's last, or from one that was `checked` before.
fn follow(journal: &Journal, checked: Option<Box<Epoch>>, goods: &[Message]) -> Option<Box<Epoch>> {
    let mut last = checked.filter(|it| it.number > journal.epoch.number);
    for message in goods {
        let epoch = last.as_deref().unwrap_or(&journal.epoch);
        if let Message::Commit(number, beginning) = message
            && let Beginning::Commit(commit) = &**beginning
            && *number == epoch.number + 1
        {
            last = Some(commit.verify(journal.id, epoch).ok()?.into());
        }
    }
    last
}

fn drop_facts(journal: &mut Journal, rows: &mut Rows) -> Result<()> {
    forgetting::drop_tail(journal, rows)?;
    let number = journal.root.number;
    *journal = journal.without_facts(rows)?;
    rows.drop_journal(number)
}
