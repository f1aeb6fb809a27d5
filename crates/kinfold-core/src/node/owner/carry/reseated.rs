//! Saving again what a phone wrote from a seat that it had lost without knowing.
//!
//! A phone that accepts a new seat before it hears of its removal goes on saving under the old one,
//! and its user has no reason to doubt those saves. The orphans themselves never settle (R11), so
//! it makes new facts of them. What it wrote before it last accepted, or asked to recover, may be a
//! thief's, and is left alone.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use super::ties::Tie;
use crate::journal::{Cut, Journal, Place};
use crate::node::Owner;
use crate::node::owner::values::body::Mutation;
use crate::node::owner::values::write::{Budget, Lost};
use crate::roster::Device;
use crate::rows::{Table, missing};
use crate::{Error, Head, Key, Result, SeatKey};

/// What a new seat may repeat.
struct Owed {
    /// The positions in each branch of its earlier seats.
    facts: BTreeMap<usize, RangeInclusive<u64>>,
    followed: Cut,
    /// What has been found to stay orphans.
    left: BTreeSet<Tie<Key>>,
}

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
        let (facts, left) = Default::default();
        let mut owed = Owed { facts, followed: self.followed(journal)?, left };
        // Only a recovery both seats a device and begins a generation.
        let has_recovered =
            journal.epoch_at(&mut self.env.rows, device.joined)?.generation == device.joined;
        tips.sort_by_key(|tip| Reverse(tip.log.seat));
        let mut held = Vec::new();
        for tip in tips.into_iter().filter(|tip| !adopted.contains(tip)) {
            let Some(last) = journal.find(&mut self.env.rows, &tip)? else { continue };
            // A request stays open through a removal, so there the note alone shows no consent.
            let is_trusted = !has_recovered
                || journal.removal_of(&mut self.env.rows, tip.log.seat)? == Some(device.joined);
            let earlier = before.as_ref().filter(|_| is_trusted).map_or(last.seq, |before| {
                before.iter().find(|head| head.log == tip.log).map_or(0, |head| head.seq)
            });
            let seqs = journal.root.settled.get(last.branch).max(earlier) + 1..=last.seq;
            owed.facts.insert(last.branch, seqs.clone());
            held.push((tip, last, seqs));
        }
        for (tip, last, mut seqs) in held {
            self.state.budget = Budget::Allotment;
            let saved = seqs.try_for_each(|seq| {
                self.save_again(journal, Place { seq, ..last }, &mut owed)?;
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

    /// Repeats the put or delete at `place` with all that it needs, if that is one and is its key's last word.
    fn save_again(&mut self, journal: &mut Journal, place: Place, owed: &mut Owed) -> Result<()> {
        let plain = self.write_at(journal, place)?.unwrap_or_default();
        let Some(saved) = Mutation::decode(&plain) else { return Ok(()) };
        let (first, seat) = (Key::new(saved.context, saved.name), journal.seat_at(place));
        let found = self.owed_word(journal, &first, seat, owed)?;
        let Some((_, save)) = found.filter(|it| it.0 == place) else { return Ok(()) };
        let own = self.writer(journal)?.number;
        let mut tie = |owner: &mut Self, journal: &Journal| {
            owner.tie(journal, (&first, save), |owner, key| {
                let word = owner.owed_word(journal, key, seat, owed)?;
                // A write of this seat has repeated that key already, or has replaced its orphans.
                if word.is_none()
                    && owner.newest(journal, key)?.iter().all(|it| journal.seat_at(it.place) != own)
                {
                    owed.left.insert(Tie::Word(key.clone()));
                }
                Ok(word.map(|it| it.1))
            })
        };
        let mut tied = tie(self, journal)?;
        // Only the index tells what has been repeated already.
        if tied.words.len() > 1 && self.state.unsigned.is_some() {
            self.seal(journal)?;
            tied = tie(self, journal)?;
        }
        match self.repeat(journal, &tied, Lost::Dismiss, &mut owed.left)?.refusal {
            // A later wake tries that again.
            Some(why) if tied.groups.len() == 1 && tied.words.len() == 1 => Err(why),
            _ if tied.words.len() > 1 => self.seal(journal),
            _ => Ok(()),
        }
    }

    /// The write of `key` that replaces all others, if it is of `seat` and is owed. Other seats' orphans count only
    /// if they are followed, or a thief could block it.
    fn owed_word(
        &mut self,
        journal: &Journal,
        key: &Key,
        seat: u32,
        owed: &Owed,
    ) -> Result<Option<(Place, Head)>> {
        let mut writes = Vec::new();
        for write in self.newest(journal, key)? {
            let its = journal.seat_at(write.place);
            match its == seat || journal.epoch.has_device(its) {
                true => writes.push(write),
                false => writes.extend(self.write_within(journal, key, &write, &owed.followed)?),
            }
        }
        let [only] = &self.rank(journal, writes, &Cut::default())?.0[..] else { return Ok(None) };
        let Place { branch, seq } = only.place;
        if owed.left.contains(&Tie::Word(key.clone()))
            || owed.facts.get(&branch).is_none_or(|it| !it.contains(&seq))
        {
            return Ok(None);
        }
        // What a pass wrote means something only with its ancestors, so the next pass redoes that (R20).
        let plain = self.write_at(journal, only.place)?.unwrap_or_default();
        let is_save = Mutation::decode(&plain).is_some_and(|it| !it.is_of_pass());
        Ok(is_save.then(|| (only.place, only.head(journal))))
    }
}
