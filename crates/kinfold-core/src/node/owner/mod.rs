//! What a phone does as a device of its own identity.

mod carry;
mod completeness;
pub(in crate::node) mod keys;
pub(super) mod operations;
pub(super) mod space;
pub(super) mod successor;
pub(super) mod values;
mod whole;

pub(super) use self::completeness::Marks;
pub(super) use self::values::body::is_drafted;
pub(super) use self::values::indexing::Indexing;
pub(super) use self::values::reader::Reader;
pub(super) use self::values::upload::Spools;
pub use self::values::upload::Upload;
pub(super) use self::values::write::Unsigned;
use super::Env;
use crate::journal::{Ancestry, Journal};
use crate::node::env::calm::Dutiful;
use crate::node::env::heard::Heard;
use crate::node::env::heard::Want;
use crate::node::env::standing::MaySign;
use crate::roster::Device;
use crate::{Error, JournalId, Result};

/// A phone as a device, for the length of one call.
pub(super) struct Owner<'a> {
    pub env: &'a mut Env,
    pub heard: Heard,
    pub state: &'a mut OwnerState,
}

/// What a device keeps in memory between calls.
pub(super) struct OwnerState {
    /// This device's facts since the last signature.
    pub unsigned: Option<Unsigned>,
    /// Whether stored facts may be missing from the index for no reason but batching.
    pub index_waits: bool,
    /// Whether a wake may have brought a view that the vault has yet to remember.
    pub has_new_view: bool,
    pub indexing: Option<Indexing>,
    pub spools: Spools,
    pub reader: Reader,
    pub budget: values::write::Budget,
    /// Its journal, once it has read that genesis, and the identity that this claims to succeed.
    pub succeeds: Option<(JournalId, Option<crate::IdentityId>)>,
}

impl OwnerState {
    pub fn new() -> Self {
        let (spools, reader) = Default::default();
        Self {
            unsigned: None,
            index_waits: true,
            has_new_view: false,
            indexing: None,
            spools,
            reader,
            budget: values::write::Budget::Quota,
            succeeds: None,
        }
    }

    /// Whether the app has yet to be told that reads work again.
    pub fn has_refused_a_read(&self) -> bool {
        self.reader.has_refused
    }
}

impl Env {
    pub fn own_journal(&self) -> Option<JournalId> {
        self.vault.own().journal
    }

    pub(super) fn own(&self) -> Result<JournalId> {
        self.check_not_moving()?;
        self.own_journal().ok_or_else(|| Error::NotFound("this phone has no identity yet".into()))
    }

    /// This phone's seat among the current devices.
    pub(super) fn device(&self, journal: &Journal) -> Option<Device> {
        let (_, seat) = self.vault.record(journal.id).ok()?.seat_in(&journal.epoch)?;
        journal.epoch.device(seat).cloned()
    }
}

impl Dutiful for Owner<'_> {
    fn env(&mut self) -> &mut Env {
        self.env
    }

    fn was_calm(&self, journal: &Journal) -> bool {
        self.heard.is_calm && self.heard.journal == journal.id
    }
}

impl Owner<'_> {
    /// A device's duties. It holds all that its vault remembers.
    pub(super) fn serve_owner(
        &mut self,
        journal: &mut Journal,
        may_sign: Option<MaySign>,
    ) -> Result<()> {
        self.end_removed_seats(journal)?;
        self.review_completeness(journal)?;
        if let Some(device) = self.env.device(journal) {
            // Nothing came before a seat of the genesis, whatever the phone has asked for since it accepted.
            if device.joined == 0 && self.env.vault.record(journal.id)?.device.needs_base {
                self.env.vault.device_mut(journal.id)?.do_without_base();
            }
            if let Some(proof) = may_sign {
                self.sign_base(journal, &device)?;
                let awaits_handovers = self.reader(journal).awaits_handovers;
                let record = &self.env.vault.record(journal.id)?.device;
                if !record.ready && (record.needs_base || awaits_handovers) {
                    // The guardians who acknowledge its base give their proofs in the same wake.
                    self.env.challenge_when_due(journal, proof)?;
                }
            }
            self.note_request(journal, &device)?;
            self.review_whole(journal)?;
            self.become_ready(journal, &device)?;
            self.review_saves(journal, &device)?;
            if self.env.vault.record(journal.id)?.device.ready {
                self.tell_if_readable(journal)?;
                self.warn_of_space(journal);
                if let Some(proof) = may_sign {
                    // Before a fetch its seat may be a removed one, whose notes revoke what they name.
                    self.note_wards(journal)?;
                    self.repeat_stuck_deletes(journal, &device)?;
                    self.dismiss_old_discards(journal, &device)?;
                    self.save_orphans(journal, &device)?;
                    self.remember_orphans(journal)?;
                    self.env.challenge_when_due(journal, proof)?;
                    self.reclaim_space(journal, &device)?;
                }
            }
        }
        self.unless_calm(journal, |owner, journal| {
            owner.advance_operations(journal, may_sign)?;
            if let Some(proof) = may_sign {
                owner.publish_dropping(journal, proof)?;
                owner.publish_objections(journal, proof)?;
                owner.publish_consent(journal)?;
                owner.review_lists(journal)?;
            }
            owner.tell_of_question(journal)
        })
    }

    /// Signs a base if a removal has none yet, or if this device needs one of its own (R11).
    fn sign_base(&mut self, journal: &mut Journal, device: &Device) -> Result<()> {
        let record = &self.env.vault.record(journal.id)?.device;
        let mut own = journal.branches().filter(|(_, branch)| branch.tip.log.seat == device.number);
        let lacks_own =
            record.needs_base && !own.any(|(_, branch)| branch.lineage.based >= device.joined);
        drop(own);
        // A backup can bring such facts back after its first base.
        let adopted = [self.adopted(journal)?, self.batches_to_complete(journal)?].concat();
        let mut below = journal.root.settled.clone();
        for (tip, _) in journal.live_branches().filter(|_| !adopted.is_empty()) {
            below.join(&journal.closure(&mut self.env.rows, tip)?.ancestors);
        }
        let adopts = !below.covers(&journal.find_held(&mut self.env.rows, &adopted)?.ancestors);
        let epoch = journal.epoch.removal.max(device.joined);
        if epoch == 0 || !(lacks_own || adopts || journal.based() < journal.epoch.removal) {
            return Ok(());
        }
        let Some(closings) = self.heard.closings_to_take_over(self.env, journal, epoch)? else {
            self.heard.want(self.env, Want::FetchClosed);
            return Ok(());
        };
        let (base, mut parents) = journal.plan_base(&mut self.env.rows, epoch, closings)?;
        parents.extend(self.seen(journal)?.into_iter().chain(adopted));
        match self.write_base(journal, device, base, parents) {
            // It has no log left. Another device signs the base, or this one with a new key.
            Err(Error::Refused(_)) => Ok(()),
            written => written,
        }
    }

    /// A new device shows the data only once it has the keys and all that was acknowledged before.
    /// None of that is under the key of a later epoch, so it waits for no such fact.
    fn become_ready(&mut self, journal: &mut Journal, device: &Device) -> Result<()> {
        let record = &self.env.vault.record(journal.id)?.device;
        let (root, needs_base) = (&journal.root, record.needs_base);
        if record.ready
            || root.local.keys < device.joined + 2
            || (needs_base && !self.has_been_complete(journal))
            || !self.can_show(journal, &root.settled)?
        {
            return Ok(());
        }
        let mut ready =
            !needs_base && journal.take_over(&mut self.env.rows, device.joined)?.is_some();
        for place in root.settled.places() {
            let own = root.branches[place.branch].tip.log.seat == device.number;
            ready |=
                own && journal.closure(&mut self.env.rows, place)?.based >= device.joined.max(1);
        }
        let ready = ready || self.base_awaits_only_room(journal, device)?;
        if ready && !self.has_base_in_doubt(journal)? {
            self.env.vault.device_mut(journal.id)?.become_ready();
            self.env.expect_no_answers(journal)?;
            self.env.bind_view(journal)?;
            self.env.emit(crate::Event::Changed(None));
            // It cannot save until its recovery is done, at the end of these duties.
            self.env.due.insert(journal.id);
        }
        Ok(())
    }

    /// Binds the view when one of this device's saves is newly acknowledged, in the same sync as
    /// the receipts, and forgets the logs of its earlier seats once they are settled.
    fn review_saves(&mut self, journal: &Journal, device: &Device) -> Result<()> {
        let record = self.env.vault.record(journal.id)?;
        let shown = |log, seq| record.shown.iter().any(|head| head.log == log && head.seq >= seq);
        let acknowledged = journal.root.settled.places().any(|place| {
            let log = journal.root.branches[place.branch].tip.log;
            record.has_written(log) && (!shown(log, place.seq) || journal.is_forked(log))
        });
        let mut written = Vec::new();
        for head in &record.device.written {
            let is_done = head.log.seat != device.number
                && journal.ancestry(&mut self.env.rows, head, &record.shown)? == Ancestry::Yes;
            written.extend((!is_done).then_some(*head));
        }
        if written != record.device.written {
            self.env.vault.device_mut(journal.id)?.review_logs(written);
            self.env.emit(crate::Event::Settled(journal.id));
        }
        if acknowledged {
            self.env.bind_view(journal)?;
        }
        Ok(())
    }
}
