//! How a phone takes and loses its seats in one journal.

use super::{DeviceFields, DeviceRecord, Flags, Notice, ReadOnly, Recall, Record, RecordFields};
use crate::cards::CardKey;
use crate::chain::Beginning;
use crate::roster::{Circle, Epoch};
use crate::statement::Statement;
use crate::{IdentityId, Role, SeatKey};

impl Record {
    /// This phone's seat in `epoch`.
    pub fn seat_in(&self, epoch: &Epoch) -> Option<(Role, SeatKey)> {
        self.seats.iter().find_map(|key| Some((epoch.seat(*key)?.0, *key)))
    }

    /// This phone's seat among the guardians of `circle`, with its index.
    pub fn guardian_in(&self, circle: &Circle) -> Option<(usize, SeatKey)> {
        self.seats.iter().find_map(|key| Some((circle.guardian(*key)?, *key)))
    }

    /// Whether its phone may have shown more than it knows.
    pub fn is_stale(&self) -> bool {
        self.recall != Recall::Whole
    }

    /// The keys that the vault keeps for it. A holder that has dropped the data needs no lost one.
    pub fn keys(&self) -> impl Iterator<Item = &SeatKey> {
        let lost = self.lost.iter().filter(|_| !self.has_let_go());
        self.seats.iter().chain(&self.founding).chain(lost)
    }
}

/// Taking seats.
impl Record {
    /// The record of an identity that this phone is about to found.
    pub fn draft(founding: SeatKey, owner: String, card_key: CardKey) -> Self {
        Self(RecordFields {
            owner,
            card_key: Some(card_key),
            founding: Some(founding),
            device: ReadOnly(DeviceFields { ready: true, ..DeviceFields::default() }),
            ..RecordFields::new(Role::Device)
        })
    }

    pub fn found(&mut self, identity: IdentityId, genesis: Beginning) {
        (self.0.founding, self.0.identity) = (None, Some(identity));
        self.0.genesis = Some(Box::new(genesis));
        self.0.device.want_challenge();
    }

    /// A quorum of guardians holds the genesis.
    pub fn forget_genesis(&mut self) {
        self.0.genesis = None;
    }

    pub fn add_seat(&mut self, seat: SeatKey) {
        self.0.seats.push(seat);
    }

    /// It has asked for `seat`. A phone that had left comes back in this `role`.
    pub fn await_seat(&mut self, role: Role, seat: SeatKey) {
        let notice = self.guardian.notice.filter(|_| role == Role::Friend && !self.has_left());
        if self.has_left() {
            self.0.flags.clear(Flags::RETIRED);
            self.0.role = role;
            // A holder disowns its erased keys as part of its duties.
            self.0.guardian.0.free_at_s.take_if(|_| role != Role::Device);
            // Its saves count as unsafe until they are settled, dismissed or known to be lost.
            let DeviceFields { needs_base, written, orphaned, unsure, .. } =
                std::mem::take(&mut self.0.device.0);
            let (written, orphaned) =
                if role == Role::Device { (written, orphaned) } else { Default::default() };
            self.0.device.0 =
                DeviceFields { needs_base, written, orphaned, unsure, ..DeviceFields::default() };
        }
        (self.0.unseated, self.0.invited) = (Some(seat), None);
        self.0.guardian.0.notice = notice.map(|_| Notice::StaysAsFriend);
    }

    /// Its request to recover is refused, so it goes back to the seat that it had `awaited` before.
    /// With no seat to come, a removed device shows its data again.
    pub fn give_up_request(&mut self, awaited: Option<SeatKey>, is_seated: bool) {
        self.0.unseated = awaited;
        if awaited.is_none() {
            self.0.device.0.ready |= self.0.flags.clear(Flags::WAS_READY) && !is_seated;
        }
    }

    /// The seat that it awaits answers an invitation that was made with this `chain` of commits.
    pub fn accept_invitation(&mut self, role: Role, chain: u64) {
        self.0.invited = Some((role, chain));
    }

    /// Makes the next acceptance use a new key.
    pub fn forget_invitation(&mut self) {
        self.0.invited = None;
    }

    pub fn ask_to_recover(&mut self) {
        if std::mem::take(&mut self.0.device.0.ready) {
            self.0.flags.set(Flags::WAS_READY);
        }
        // An invitation may yet bring a seat that needs no base.
        self.0.device.0.needs_base |= self.invited.is_none();
    }

    /// Takes what the roster says. Returns the seat that it awaited, if that `has_been_seated`.
    pub fn follow_roster(
        &mut self,
        role: Role,
        identity: IdentityId,
        has_been_seated: bool,
    ) -> Option<SeatKey> {
        (self.0.role, self.0.identity) = (role, Some(identity));
        self.0.unseated.take_if(|_| has_been_seated)
    }

    /// This `chain` of commits gives it a seat of which it remembers everything (R15).
    pub fn recall_all(&mut self, chain: u64) {
        (self.0.chain, self.0.recall) = (chain, Recall::Whole);
        self.0.lost.clear();
    }
}

/// Losing seats.
impl Record {
    /// Gives up every seat: what they said may no longer all be remembered (R15).
    pub fn lose_seats(&mut self) {
        let it = &mut self.0;
        it.lost.extend(it.seats.drain(..).chain(it.founding.take()));
        (it.unseated, it.recall) = (None, Recall::Stale);
        it.flags.clear(Flags::WAS_READY);
        it.guardian.lose_seats();
        it.device.0 = DeviceFields { needs_base: true, ..DeviceFields::default() };
    }

    /// This `chain` of commits shows a `seat` that the phone took after its vault was copied.
    pub fn lose_forgotten_seat(&mut self, seat: SeatKey, chain: u64) {
        self.0.lost.push(seat);
        (self.0.recall, self.0.chain) = (Recall::Stale, chain);
    }

    /// A newer key has taken the place of `seat`, or no roster will ever name it.
    pub fn erase_seat(&mut self, seat: SeatKey) {
        self.0.seats.retain(|kept| *kept != seat);
    }

    /// This `chain` of commits has removed some of a device's seats, and their objections end too.
    pub fn end_removed_seats(&mut self, removed: &[SeatKey], chain: u64) {
        self.0.seats.retain(|seat| !removed.contains(seat));
        self.0.device.0.objections.clear();
        // Or an earlier roster would show it a seat that it seems to have forgotten.
        self.0.chain = chain;
    }

    /// The successor could not be made. It wrote only copies, so none is a lost save.
    pub fn drop_copies(&mut self) {
        self.0.device = DeviceRecord::default();
    }
}

/// The note of a holder's seats in its own journal, and the revocations that it carries.
impl Record {
    /// It has written the note with this `digest`, or has none in its own journal.
    pub fn write_note(&mut self, digest: Option<u64>) {
        self.0.noted = digest;
    }

    /// It owes a note. If it is removed first, it must revoke the seats itself.
    pub fn owe_note(&mut self) {
        self.0.noted.get_or_insert(0);
    }

    /// The note may be gone, or in another journal.
    pub fn doubt_note(&mut self) {
        self.0.noted = Some(0);
    }

    /// A removed phone writes no notes, so the seats that it takes from now on are left alone.
    pub fn revoke_own_seats(&mut self, revocations: Vec<Statement>) {
        self.0.revoked.extend(revocations);
        self.0.noted = None;
    }

    pub fn keep_revocations(&mut self, revocations: Vec<Statement>) {
        self.0.revoked = revocations;
    }
}
