//! A mailbox's part in the rounds of a cell: what it offers, what it takes from twins, and what it may show.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;

use super::slipping::InCell;
use super::{Before, Caller, Mailbox, Replica};
use crate::fact::{FactBody, Run};
use crate::ids::decode;
use crate::journal::Journal;
use crate::limits::{OBJECT_BYTES_MAX, TWIN_OFFER_BYTES_MAX};
use crate::relay::idle::Idle;
use crate::relay::objects::Arrival;
use crate::relay::slip::Slip;
use crate::relay::stake::{Outcome, Stake};
use crate::relay::twins::{Counted, Filler, Goods};
use crate::relay::{Inbox, Mailboxes};
use crate::rows::{RowKey, Rows, Table};
use crate::statement::Kind;
use crate::sync::{Access, Push, take_from_twin};
use crate::wire::{Digest, Gap, Message, OpenGaps, Witness};
use crate::{Hash, JournalId, Result, Time};

#[derive(Default)]
pub(super) struct Twinning {
    cover: Cover,
    unsent: Unsent,
    has_unsent_slip: bool,
    /// How often the mailbox has been forgotten while it was in the cache.
    pub life: u64,
    /// Its goods have lapsed, and may be of an identity that is deleted elsewhere.
    pub owes_purge: bool,
}

/// Whether [`Mailbox::stake`] stands for all that the mailbox holds.
#[derive(Clone, Copy, Default, PartialEq)]
enum Cover {
    /// It may hold something that is on no other disk, and that no round has offered.
    #[default]
    Lacking,
    Whole,
}

/// What phones have given since the mailbox's last round.
#[derive(Default)]
pub(in crate::relay) struct Unsent {
    pub messages: Vec<u8>,
    /// Some of it is too large to offer, so twins must pull it.
    pub is_partial: bool,
    /// The slip, if it has changed or any goods go with it.
    pub slip: Vec<u8>,
}

/// What has become of a twin's goods, the worst last.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(in crate::relay) enum Fate {
    /// Each is held, or refused for good.
    Taken,
    /// Some lacked what comes before them, or were held under a slip that is out of date.
    Early,
    /// Some are of an unknown kind, or could not be stored.
    Dropped,
}

/// How much of a twin's mailbox this one holds, once it has some goods.
#[derive(Clone, Copy)]
pub(in crate::relay) enum Share {
    Part,
    /// All, if the twin's digest was this.
    Offered(Digest),
    /// All that the twin held with that slip.
    Last,
}

/// A listener's leave to be sent what was written for it as a member. A round may yet bring word that it is none,
/// a proposed removal, or a commit that voids some of that.
#[derive(Clone, Default)]
pub(in crate::relay) struct Clearance(Arc<AtomicBool>);

impl Clearance {
    pub fn is_withdrawn(&self) -> bool {
        self.0.load(SeqCst)
    }

    /// Whether anything that was written under it has yet to leave.
    pub(super) fn is_in_use(&self) -> bool {
        Arc::strong_count(&self.0) > 1
    }

    /// What is left of the `access` that the listener had.
    pub fn limit(&self, access: Access) -> Access {
        if self.is_withdrawn() { access.min(Access::Commits) } else { access }
    }

    /// It holds for what is written from now on.
    pub(super) fn withdraw(&mut self) {
        std::mem::take(self).0.store(true, SeqCst);
    }
}

impl Twinning {
    /// A twin may have missed any earlier offer. So while a phone is on its way out, the twin gets the news only by
    /// a pull, which brings no fact ahead of the removal (R11).
    pub fn offer(&mut self, push: &Push, journal: &Journal) {
        let Unsent { messages, is_partial, .. } = &mut self.unsent;
        let is_removing = journal.based() < journal.epoch.removal
            || journal.root.recent.iter().any(|item| item.slot.kind == Kind::Revoked);
        let new = [if is_removing { &[] } else { push.bytes(Access::Full) }, &push.words];
        let fits = messages.len() + new[0].len() + new[1].len() <= TWIN_OFFER_BYTES_MAX;
        new.iter().filter(|_| fits).for_each(|new| messages.extend_from_slice(new));
        *is_partial |= push.overflows || !fits;
        self.offer_slip();
    }

    /// Call it when the mailbox has dropped goods.
    pub fn forget_goods(&mut self) {
        (self.life, self.unsent) = (self.life + 1, Unsent::default());
        self.offer_slip();
    }

    pub fn offer_slip(&mut self) {
        self.has_unsent_slip = true;
    }
}

impl Replica {
    /// What twins compare.
    pub fn twin_digest(&mut self) -> Result<Digest> {
        let slip = Slip::bytes(&mut self.rows)?;
        twin_digest(&self.journal, &mut self.rows, &slip)
    }

    /// Whether it holds nothing that a twin could lack.
    fn is_blank(&mut self) -> Result<bool> {
        Ok(self.journal.root.chain == 0 && Slip::bytes(&mut self.rows)?.is_empty())
    }

    /// In a cell, has its next commit tell the depot's index of its digest. Returns whether that is news.
    pub(super) fn index_digest(&mut self, relay: &Mailboxes) -> Result<bool> {
        let Some(twins) = &relay.twins else { return Ok(false) };
        let row = RowKey::new(0, Table::TwinDigest);
        let digest = if self.is_blank()? { None } else { Some(self.twin_digest()?) };
        if self.rows.get(&row)? == digest {
            return Ok(false);
        }
        twins.note_change();
        match digest {
            Some(digest) => self.rows.put(&row, &digest)?,
            None => self.rows.delete(&row)?,
        }
        Ok(true)
    }
}

impl Caller<'_> {
    /// Whether its answer may lack something that was confirmed, since no sure relays have ended its round.
    pub(super) fn is_doubted(&self, id: JournalId) -> bool {
        self.passed.is_some_and(|passed| self.relay.doubts(id, passed))
    }

    /// What its answer says of a mailbox with these `gaps`.
    pub(super) fn with_doubt(&self, id: JournalId, gaps: OpenGaps) -> OpenGaps {
        if !self.is_doubted(id) {
            return gaps;
        }
        self.inbox.note_doubted(id);
        let lost = Some(Gap::Lost);
        OpenGaps { worst: gaps.worst.max(lost), recent: gaps.recent.max(lost), ..gaps }
    }
}

/// Returns whether the journal has newly stored any goods. Each twin that takes them does the same.
pub(super) fn note_news_as_use(journal: &Journal, rows: &mut Rows, now: Time) -> Result<bool> {
    if journal.news.is_empty() { Ok(false) } else { Idle::note_use(rows, now).map(|()| true) }
}

/// What twins compare, without the slip.
pub(super) fn goods_digest(journal: &Journal, rows: &mut Rows) -> Result<Digest> {
    twin_digest(journal, rows, &[])
}

/// That of a mailbox with these goods and this `slip`.
fn twin_digest(journal: &Journal, rows: &mut Rows, slip: &[u8]) -> Result<Digest> {
    let all = (journal.digest(), journal.words(rows)?, serde_bytes::Bytes::new(slip));
    Ok(Hash::of("kinfold 1 twin", &all).short().to_le_bytes())
}

impl Mailbox {
    /// It changes whenever the places of its facts may.
    pub fn life(&self) -> u64 {
        self.twinning.life + self.replica.as_ref().map_or(0, |it| it.journal.root.number << 32)
    }

    /// The same amid a piece of work, which has the `journal` in hand.
    pub fn life_with(&self, journal: &Journal) -> u64 {
        self.twinning.life + (journal.root.number << 32)
    }

    /// Has the twins pull on the bulk lane in its next round.
    pub fn offer_in_bulk(&mut self) {
        self.twinning.unsent.is_partial = true;
    }

    /// What twins compare, unless it has just turned out to be damaged. The depot's index spares a read.
    pub fn twin_digest(&mut self, relay: &Mailboxes, now: Time) -> Result<Option<Digest>> {
        if !self.is_loaded()
            && !relay.closed.has(self.id)
            && let Some(digest) = relay.indexed_digest(self.id)
        {
            return Ok(Some(digest));
        }
        self.look(relay, now, |_, replica| replica.twin_digest())
    }

    /// Its digest and new goods for the round that has this `stake`.
    pub fn begin_round(
        &mut self,
        relay: &Mailboxes,
        stake: Arc<Stake>,
        now: Time,
    ) -> Result<Option<(Digest, Unsent)>> {
        // A twin that loses its disk after its reply must find this in the index.
        self.save_or_forget(relay, now)?;
        let digest = match std::mem::take(&mut self.twinning.has_unsent_slip) {
            true => self.look(relay, now, |mailbox, replica| {
                mailbox.twinning.unsent.slip = Slip::bytes(&mut replica.rows)?;
                replica.twin_digest()
            })?,
            false => self.twin_digest(relay, now)?,
        };
        if self.lacks_cover() && !self.changed.as_ref().is_some_and(|later| later.is_unsent()) {
            self.changed = Some(stake);
        }
        self.twinning.cover = Cover::Whole;
        Ok(digest.map(|digest| (digest, std::mem::take(&mut self.twinning.unsent))))
    }

    /// Stores a twin's goods. They are shown only after a round or a loan, since the twin may not have synced them.
    pub fn take_from_twin(
        &mut self,
        relay: &Mailboxes,
        (goods, share): (Goods, Share),
        now: Time,
    ) -> Result<Fate> {
        if goods.slip.is_empty() && goods.messages.is_empty() {
            return Ok(Fate::Taken);
        }
        // A twin may still offer what this relay has dropped after a move.
        if relay.is_foreign(self.id) {
            return Ok(Fate::Dropped);
        }
        let slip = if goods.slip.is_empty() { Some(Slip::default()) } else { decode(goods.slip) };
        let Some((cell, slip)) = InCell::of(relay, now).zip(slip) else { return Ok(Fate::Dropped) };
        let fate = self.look(relay, now, |mailbox, replica| {
            let digest = replica.twin_digest()?;
            mailbox.effects.is_from_twin = true;
            mailbox.heed_write_offs(replica, (relay, now))?;
            let Replica { journal, rows, .. } = replica;
            let fate = mailbox.telling_of_slip(rows, cell, |mailbox, rows| {
                let ours = mailbox.merge_slip((journal, rows), cell, slip.ahead_of_goods())?;
                // The twin drops them too, once it has this slip.
                if !goods.messages.is_empty() && ours.rules_out(&slip).is_some() {
                    return Ok(Fate::Early);
                }
                let fate = mailbox.store_from_twin((journal, rows), relay, goods, now)?;
                let holds_all = match share {
                    Share::Part => false,
                    Share::Offered(theirs) => theirs == twin_digest(journal, rows, goods.slip)?,
                    Share::Last => true,
                };
                holds_all.then(|| mailbox.merge_slip((journal, rows), cell, slip)).transpose()?;
                Ok(fate)
            })?;
            if digest != replica.twin_digest()? {
                mailbox.twinning.cover = Cover::Lacking;
            }
            Ok(fate)
        })?;
        // Or the one thread that commits would have to save every mailbox.
        self.save_or_forget(relay, now)?;
        Ok(fate.unwrap_or(Fate::Dropped))
    }

    /// Leaves it to the guardians to bring back what its twins could not.
    pub fn open_lost_gap(&mut self, relay: &Mailboxes, now: Time) -> Result<()> {
        self.look(relay, now, |mailbox, Replica { rows, .. }| {
            let cell = InCell::of(relay, now);
            cell.map_or(Ok(()), |cell| mailbox.open_gap_in_cell(rows, cell, Gap::Lost))
        })?;
        self.save_or_forget(relay, now)
    }

    /// Counts the word of a guardian that has had a doubted answer.
    pub(super) fn count_filler(&self, journal: &Journal, caller: &Caller, witness: Witness) {
        let (epoch, peer) = (&journal.epoch, caller.session.peer);
        let is_it = |it: &crate::roster::Seat| it.phone() == peer && !journal.is_revoked(it.key);
        if let Some(place) = epoch.circle.guardians.iter().position(is_it)
            && witness == (Witness::Guardian { dealt: epoch.dealt })
            && caller.inbox.was_doubted(self.id)
        {
            let (id, dealt, quorum) = (self.id, epoch.dealt, epoch.quorum() as u8);
            let filler = Filler { id, dealt, place: place as u8, quorum };
            match caller.relay.count_filler(filler, caller.opened_at) {
                Counted::Noted => {}
                Counted::CompletesQuorum => self.have_all_compare(),
                Counted::LinkIsTooOld => caller.inbox.evict(),
            }
        }
    }

    /// Call it after loading. A crash amid long work leaves the index a digest that stands for less than is held.
    pub(super) fn check_indexed_digest(&mut self, relay: &Mailboxes) -> Result<()> {
        if let Some(replica) = &mut self.replica
            && replica.index_digest(relay)?
        {
            self.twinning.cover = Cover::Lacking;
        }
        Ok(())
    }

    /// Whether only a further round would let it show what it holds.
    pub(super) fn lacks_cover(&self) -> bool {
        self.twinning.cover == Cover::Lacking
            || self.changed.as_ref().is_some_and(|it| it.outcome() == Some(Outcome::Unknown))
    }

    /// Has all that is shown from now on wait for the next round.
    pub(super) fn await_round(&mut self, relay: &Mailboxes) {
        self.cover_with(relay.join_round(self.id));
    }

    /// Has `stake` stand for all that it holds.
    pub(super) fn cover_with(&mut self, stake: Option<Arc<Stake>>) {
        (self.changed, self.twinning.cover) = (stake, Cover::Whole);
    }

    /// That of the link with this `inbox`, if it listens.
    pub fn clearance(&self, inbox: &Arc<Inbox>) -> Option<Clearance> {
        let listener = self.listeners.iter().find(|it| Arc::ptr_eq(&it.inbox, inbox))?;
        Some(listener.clearance.clone())
    }

    fn store_from_twin(
        &mut self,
        (journal, rows): (&mut Journal, &mut Rows),
        relay: &Mailboxes,
        goods: Goods,
        now: Time,
    ) -> Result<Fate> {
        if goods.messages.is_empty() {
            return Ok(Fate::Taken);
        }
        let before = Before::of(journal, rows)?;
        let (mut messages, mut is_short) = read_goods(goods.messages);
        // A full disk has room only for what may free some: agreements and deletes.
        let needs_room =
            |it: &Message| before.chain == 0 || it.run().is_some_and(|it| !it.log.is_spare());
        if relay.is_disk_full() {
            is_short |= messages.extract_if(.., |it| needs_room(it)).count() > 0;
        }
        let arrival = Arrival::of(journal, rows, &messages)?;
        let taken = take_from_twin((journal, rows), relay.quota(), messages)?;
        arrival.map_or(Ok(()), |arrival| arrival.end(relay, journal, rows))?;
        note_news_as_use(journal, rows, now)?;
        if let Some(waking) = relay.waking.get()
            && let Some(needs) = waking.note_twins_news((journal, rows), (relay, now))?
        {
            self.effects.is_urgent = true;
            self.effects.posts.push(needs);
        }
        let chain = before.chain;
        self.follow_news((journal, rows), before, (relay, None), now)?;
        if taken.has_stored_facts || journal.root.chain > chain {
            self.take_back_tail((journal, rows), relay, now)?;
        }
        Ok(match taken.has_missed {
            _ if is_short => Fate::Dropped,
            true => Fate::Early,
            false => Fate::Taken,
        })
    }
}

/// The messages before the first that is no sound piece of goods, and whether there is one.
fn read_goods(mut bytes: &[u8]) -> (Vec<Message>, bool) {
    let mut messages = Vec::new();
    while let Some((Some(message), rest)) = Message::read(bytes)
        && message.is_goods()
        && message.run().is_none_or(is_sound)
    {
        messages.push(message);
        bytes = rest;
    }
    (messages, !bytes.is_empty())
}

/// Whether it is well formed, and its bodies that are away lie in one object, in order.
pub(in crate::relay) fn is_sound(run: &Run) -> bool {
    let away = Vec::from_iter(run.bodies.iter().filter_map(FactBody::away));
    run.is_well_formed()
        && away.iter().all(|it| u64::from(it.at) + u64::from(it.bytes) <= OBJECT_BYTES_MAX as u64)
        && away.is_sorted_by(|one, next| {
            one.object == next.object && one.range().end <= next.range().start
        })
}
