//! Saving again what a phone wrote from a seat that it had lost without knowing.
//!
//! A phone that accepts a new seat before it hears of its removal goes on saving under the old one,
//! and its user has no reason to doubt those saves. The orphans themselves never settle (R11), so
//! it makes new facts of them. What it wrote before it last accepted, or asked to recover, may be a
//! thief's, and is left alone.

use std::cmp::Reverse;

use super::body::{Mutation, Value};
use super::read::gone;
use super::write::batch::{Chunks, Part};
use super::write::{Budget, Lost};
use crate::journal::{Cut, Journal, Place};
use crate::node::Owner;
use crate::roster::Device;
use crate::rows::{Table, missing};
use crate::{Error, Head, Key, Lane, Result, SeatKey};

impl Owner<'_> {
    /// Notes where the writes begin that this phone makes while it waits for `seat`. The last
    /// acceptance or request counts, because a thief can make an earlier one.
    pub(in crate::node) fn note_awaited(&mut self, journal: &Journal, seat: SeatKey) -> Result<()> {
        if self.env.device(journal).is_none() {
            return self.forget_awaited(journal);
        }
        // The vault is written too, so that a store with an earlier note is seen to be behind.
        let written = &self.env.vault.device_mut(journal.id)?.written;
        self.env.rows.put(&journal.key(Table::Awaited), &(seat, written))
    }

    /// Notes that this phone asks for `seat` again. The note moves past all that it has written, so
    /// this is refused while that would orphan a save.
    pub(in crate::node) fn note_awaited_again(
        &mut self,
        journal: &Journal,
        seat: SeatKey,
    ) -> Result<()> {
        if let Some(noted) = self.written_before(journal, seat)?
            && self.env.device(journal).is_some()
        {
            for tip in self.env.vault.record(journal.id)?.device.written.clone() {
                let place = journal.find(&mut self.env.rows, &tip)?;
                if !noted.contains(&tip) && place.is_some_and(|it| !journal.root.settled.has(it)) {
                    return Err(Error::Refused(
                        "this phone has asked to recover already, and has pending saves that asking \
                         again would orphan: sync to keep them, or disown them if the phone has \
                         been in other hands"
                            .into(),
                    ));
                }
            }
        }
        self.note_awaited(journal, seat)
    }

    /// An earlier invitation can seat a phone while its request is open, and so let it write.
    pub(in crate::node::owner) fn note_request(
        &mut self,
        journal: &Journal,
        device: &Device,
    ) -> Result<()> {
        match self.env.requested_seat(journal.id).filter(|seat| *seat != device.seat.key) {
            Some(seat) if self.written_before(journal, seat)?.is_none() => {
                self.note_awaited(journal, seat)
            }
            _ => Ok(()),
        }
    }

    /// Without a note, nothing is saved again.
    pub(in crate::node) fn forget_awaited(&mut self, journal: &Journal) -> Result<()> {
        self.env.rows.delete(&journal.key(Table::Awaited))
    }

    pub(in crate::node::owner) fn save_orphans(
        &mut self,
        journal: &mut Journal,
        device: &Device,
    ) -> Result<()> {
        self.save_strays(journal)?;
        let mut tips = self.env.vault.record(journal.id)?.device.written.clone();
        tips.retain(|tip| tip.log.seat != device.number);
        if tips.is_empty() || !self.sees_newer_writes(journal)? {
            return Ok(());
        }
        let (adopted, before) =
            (self.adopted(journal)?, self.written_before(journal, device.seat.key)?);
        let followed = self.followed(journal)?;
        // Only a recovery both seats a device and begins a generation.
        let has_recovered =
            journal.epoch_at(&mut self.env.rows, device.joined)?.generation == device.joined;
        tips.sort_by_key(|tip| Reverse(tip.log.seat));
        for tip in tips.into_iter().filter(|tip| !adopted.contains(tip)) {
            let Some(last) = journal.find(&mut self.env.rows, &tip)? else { continue };
            // A request stays open through a removal, so there the note alone shows no consent.
            let is_trusted = !has_recovered
                || journal.removal_of(&mut self.env.rows, tip.log.seat)? == Some(device.joined);
            let earlier = before.as_ref().filter(|_| is_trusted).map_or(last.seq, |before| {
                before.iter().find(|head| head.log == tip.log).map_or(0, |head| head.seq)
            });
            let mut seqs = journal.root.settled.get(last.branch).max(earlier) + 1..=last.seq;
            self.state.budget = Budget::Allotment;
            let saved = seqs.try_for_each(|seq| {
                self.save_again(journal, Place { seq, ..last }, &followed)?;
                // Or all the copies would wait in memory as news.
                self.env.shed_news(journal)
            });
            self.state.budget = Budget::Quota;
            if let Err(Error::Disk(_)) = saved {
                return saved;
            }
            self.seal(journal)?;
            // A journal that is full may have room on a later wake.
            if saved.is_err() {
                break;
            }
            self.env.vault.device_mut(journal.id)?.forget_saved_again(tip);
        }
        Ok(())
    }

    /// The tips of its logs when it began to wait for `seat`, unless the store has lost them.
    fn written_before(&mut self, journal: &Journal, seat: SeatKey) -> Result<Option<Vec<Head>>> {
        let noted = self.env.rows.get::<(SeatKey, Vec<Head>)>(&journal.key(Table::Awaited))?;
        Ok(noted.filter(|(awaited, _)| *awaited == seat).map(|(_, heads)| heads))
    }

    /// Whether its index has all that was acknowledged while it was out, and all that a peer has.
    pub(in crate::node) fn sees_newer_writes(&mut self, journal: &mut Journal) -> Result<bool> {
        let Some(device) = self.env.device(journal) else { return Ok(false) };
        if !self.heard.has_drained || journal.root.local.keys <= journal.root.chain {
            return Ok(false);
        }
        self.index(journal)?;
        Ok(journal.live_branches().all(|(tip, _)| journal.root.local.indexed.has(tip))
            && journal.take_over(&mut self.env.rows, device.joined)?.is_some())
    }

    /// What is settled, and what this device's next write takes into account.
    pub(in crate::node::owner) fn followed(&mut self, journal: &Journal) -> Result<Cut> {
        let heads = self.adopted(journal)?;
        let mut cut = journal.find_all(&mut self.env.rows, &heads)?.ok_or_else(missing)?.ancestors;
        for last in self.last_in_main_lanes(journal)? {
            cut.join(&journal.closure(&mut self.env.rows, last)?.ancestors);
        }
        cut.join(&journal.root.settled);
        Ok(cut)
    }

    /// Repeats the put or delete at `place`, if that is one and is its key's last word. A batch waits for its last fact.
    fn save_again(&mut self, journal: &mut Journal, place: Place, followed: &Cut) -> Result<()> {
        let plain = self.plaintext(journal, place)?.unwrap_or_default();
        let Some(saved) = Mutation::decode(&plain) else { return Ok(()) };
        if let Some(last) = self.last_of_batch(journal, place)? {
            if place == last {
                self.save_batch_again(journal, place, followed)?;
            }
        } else if self.is_to_repeat(journal, &saved, place, followed)? {
            self.write_again(journal, &Key::new(saved.context, saved.name), place, Lost::Dismiss)?;
        }
        Ok(())
    }

    /// What a pass wrote means something only with its ancestors, so the next pass redoes that (R20).
    fn is_to_repeat(
        &mut self,
        journal: &Journal,
        saved: &Mutation<'_>,
        place: Place,
        followed: &Cut,
    ) -> Result<bool> {
        let key = Key::new(saved.context, saved.name);
        Ok(!saved.is_of_pass() && self.is_last_word(journal, &key, place, followed)?)
    }

    /// Repeats as one batch the last words among the unsettled writes of the one that ends at `last`. If a put is
    /// not among those, the deletes stay orphans: one may be of that value's old name.
    fn save_batch_again(
        &mut self,
        journal: &mut Journal,
        last: Place,
        followed: &Cut,
    ) -> Result<()> {
        let (mut saves, mut has_left_put) = (Vec::new(), false);
        for (place, plain) in self.batch_up_to(journal, last)? {
            let saved = Mutation::decode(&plain).filter(|_| !journal.root.settled.has(place));
            let Some(saved) = saved else { continue };
            let (key, is_put) =
                (Key::new(saved.context, saved.name), saved.value.bytes().is_some());
            if !self.is_to_repeat(journal, &saved, place, followed)? {
                has_left_put |= is_put;
            } else if is_put || !has_left_put {
                saves.push((key, journal.head_at(&mut self.env.rows, place)?, plain));
            }
        }
        let mut parts = Vec::new();
        for (key, save, plain) in &saves {
            let (value, before) = match Mutation::decode(plain).ok_or_else(gone)?.value {
                Value::Deleted => (None, None),
                Value::Whole(whole) => (Some(whole), None),
                Value::Chunks { bytes, .. } => {
                    (Some(&[][..]), Some(Chunks::Saved { save: *save, bytes }))
                }
            };
            parts.push(Part { key, value, before, lost: Lost::Dismiss });
        }
        match self.write_batch(journal, &parts) {
            // Their lists have grown past what one run holds. A delete then follows the puts in their lane.
            Err(Error::Refused(_) | Error::Invalid(_)) => {}
            written => return written.map(drop),
        }
        for (part, (key, save, _)) in parts.iter().zip(&saves) {
            match part.value {
                Some(_) => self.repeat_save(journal, key, save, Lost::Dismiss)?,
                None => self.delete_behind(journal, key, save.log.lane)?,
            };
        }
        Ok(())
    }

    /// Makes the put or delete of `key` at `place` again, as a new save.
    pub(in crate::node) fn write_again(
        &mut self,
        journal: &mut Journal,
        key: &Key,
        place: Place,
        lost: Lost,
    ) -> Result<Head> {
        let save = journal.head_at(&mut self.env.rows, place)?;
        self.repeat_save(journal, key, &save, lost)
    }

    /// The same for a `save` that is held or parked.
    pub(in crate::node) fn repeat_save(
        &mut self,
        journal: &mut Journal,
        key: &Key,
        save: &Head,
        lost: Lost,
    ) -> Result<Head> {
        let (_, plain) = self.open_save(journal, save)?;
        let (value, kept) = Mutation::decode(&plain).ok_or_else(gone)?.into_kept();
        let Value::Chunks { bytes, .. } = value else {
            return self.write_ending(journal, key, Lane::Main, value, lost, kept);
        };
        self.check_value_fits(journal, bytes)?;
        self.check_can_dismiss(journal, key, lost)?;
        let mut spans = Vec::new();
        for index in 0.. {
            let Some(chunk) = self.chunk(journal, save, index)? else { break };
            self.write_chunk(journal, key, &mut spans, &chunk)?;
            self.env.shed_news(journal)?;
        }
        self.write_ending(journal, key, Lane::Bulk, Value::Chunks { bytes, spans }, lost, kept)
    }

    /// Whether `place` holds a write of `key` that replaces all others. Other seats' orphans
    /// count only if they are in `followed`, or a thief could block it.
    fn is_last_word(
        &mut self,
        journal: &Journal,
        key: &Key,
        place: Place,
        followed: &Cut,
    ) -> Result<bool> {
        let seat_of = |place: Place| journal.root.branches[place.branch].tip.log.seat;
        let mut writes = Vec::new();
        for write in self.newest(journal, key)? {
            let seat = seat_of(write.place);
            match seat == seat_of(place) || journal.epoch.has_device(seat) {
                true => writes.push(write),
                false => writes.extend(self.write_within(journal, key, &write, followed)?),
            }
        }
        Ok(
            matches!(&self.rank(journal, writes, &Cut::default())?.0[..], [only] if only.place == place),
        )
    }
}
