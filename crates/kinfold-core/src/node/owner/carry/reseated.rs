//! Saving again what a phone wrote from a seat that it had lost without knowing.
//!
//! A phone that accepts a new seat before it hears of its removal goes on saving under the old one,
//! and its user has no reason to doubt those saves. The orphans themselves never settle (R11), so
//! it makes new facts of them. What it wrote before it last accepted, or asked to recover, may be a
//! thief's, and is left alone.
//!
//! An app's index may be in batches of notes, and then in one with a photo. Its last small write is then repeated
//! too, as a **stand-in** that the notes can follow. That spares the index's last word, which so stays owed.
//! No step ends between the two, or the index would show a replaced value.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use super::STEP_BYTES;
use super::ties::Tie;
use super::words::Tied;
use crate::journal::{Cut, Journal, Place};
use crate::node::Owner;
use crate::node::env::stretches::Spare;
use crate::node::owner::values::body::Mutation;
use crate::node::owner::values::write::{Budget, Lost};
use crate::node::owner::values::writes::Write;
use crate::roster::Device;
use crate::rows::{Table, missing};
use crate::{Error, Head, Key, Lane, LogId, Result, SeatKey};

/// A step looks at so many facts, in about a fifth of a second.
const STEP_FACTS: u64 = 4096;

/// The part of the repeats that one flush commits.
struct Step {
    /// The facts that this seat has looked at, also in earlier steps.
    passed: Cut,
    facts: u64,
    /// It ends once the journal is this large.
    full_bytes: u64,
}

/// What a new seat may repeat.
struct Owed {
    /// The positions in each branch of its earlier seats.
    facts: BTreeMap<usize, RangeInclusive<u64>>,
    followed: Cut,
    /// What has been found to stay orphans.
    left: BTreeSet<Tie<Key>>,
    /// Whether this step has stand-ins, and so must go on to the end.
    has_stand_ins: bool,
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
        if tips.is_empty()
            || self.env.upkeep.unfinished.contains(&journal.id)
            || !self.sees_newer_writes(journal)?
        {
            return Ok(());
        }
        let (adopted, before) =
            (self.adopted(journal)?, self.written_before(journal, device.seat.key)?);
        let (facts, left) = Default::default();
        let mut owed =
            Owed { facts, followed: self.followed(journal)?, left, has_stand_ins: false };
        // Only a recovery both seats a device and begins a generation.
        let has_recovered =
            journal.epoch_at(&mut self.env.rows, device.joined)?.generation == device.joined;
        tips.sort_by_key(|tip| (Reverse(tip.log.seat), tip.log.lane));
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
            owed.facts.insert(last.branch, seqs);
            held.push((tip, last.branch));
        }
        let row = journal.key(Table::SavedAgain).number(device.number.into());
        let passed = self.env.rows.get::<Cut>(&row)?.unwrap_or_default();
        let mut step = Step { passed, facts: 0, full_bytes: journal.root.bytes + STEP_BYTES };
        for (tip, branch) in held {
            self.state.budget = Budget::Allotment;
            let is_done = self.save_branch_again(journal, branch, &mut owed, &mut step);
            self.state.budget = Budget::Quota;
            if let Err(error @ Error::Disk(_)) = is_done {
                return Err(error);
            }
            self.seal(journal)?;
            match is_done {
                Ok(true) => self.env.vault.device_mut(journal.id)?.forget_saved_again(tip),
                Ok(false) => {
                    self.env.upkeep.unfinished.insert(journal.id);
                    return self.env.rows.put(&row, &step.passed);
                }
                // A journal that is full may have room on a later wake.
                Err(_) => break,
            }
        }
        Ok(())
    }

    /// Repeats what is `owed` of one branch, unless the `step` ends first. Says whether that was all.
    fn save_branch_again(
        &mut self,
        journal: &mut Journal,
        branch: usize,
        owed: &mut Owed,
        step: &mut Step,
    ) -> Result<bool> {
        let (first, last) = owed.facts[&branch].clone().into_inner();
        for seq in first.max(step.passed.get(branch) + 1)..=last {
            let is_full = step.facts >= STEP_FACTS || journal.root.bytes >= step.full_bytes;
            if is_full && !owed.has_stand_ins {
                return Ok(false);
            }
            self.save_again(journal, Place { branch, seq }, owed)?;
            // Or all the copies would wait in memory as news.
            self.env.shed_news(journal)?;
            step.passed.raise(Place { branch, seq });
            step.facts += 1;
        }
        Ok(true)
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
        let found = self.owed_word(journal, (&first, seat), owed, Lane::Bulk)?;
        let Some(save) = found.filter(|it| it.0 == place).map(|it| it.1) else { return Ok(()) };
        let mut tied = self.tie_owed(journal, (&first, save), owed)?;
        // Only the index tells what has been repeated already.
        if tied.words.len() > 1 && self.state.unsigned.is_some() {
            self.seal(journal)?;
            tied = self.tie_owed(journal, (&first, save), owed)?;
        }
        match self.repeat(journal, &tied, Lost::Dismiss, &mut owed.left)?.refusal {
            // A later wake tries that again.
            Some(why) if tied.groups.len() == 1 && tied.words.len() == 1 => Err(why),
            _ if tied.words.len() > 1 => self.seal(journal),
            _ => Ok(()),
        }
    }

    /// All that an owed `word` needs. Notes need no large value that came after them, if stand-ins will do, and
    /// one step can look at all that is owed.
    fn tie_owed(&mut self, journal: &Journal, word: (&Key, Head), owed: &mut Owed) -> Result<Tied> {
        let (tied, lacked) = self.tie_up_to(journal, word, owed, Lane::Bulk)?;
        owed.left.extend(lacked.into_iter().map(Tie::Word));
        let is_bulk = |save: &Head| save.log.lane == Lane::Bulk;
        let facts: u64 =
            owed.facts.values().map(|it| (it.end() + 1).saturating_sub(*it.start())).sum();
        if is_bulk(&word.1)
            || facts > STEP_FACTS
            || !tied.words.values().any(|it| is_bulk(&it.save))
        {
            return Ok(tied);
        }
        let (mut notes, lacked) = self.tie_up_to(journal, word, owed, Lane::Main)?;
        let mut ties = notes.groups.iter().flat_map(|it| &it.ties);
        if !lacked.is_empty() || ties.any(|it| matches!(it, Tie::Batch(last) if is_bulk(last))) {
            return Ok(tied);
        }
        let seat = word.1.log.seat;
        for (key, word) in &mut notes.words {
            match self.owed_word(journal, (key, seat), owed, Lane::Bulk)? {
                Some((_, last)) if last == word.save => {}
                Some((_, last)) if self.vacating(journal, key, seat)?.is_empty() => {
                    word.stands_in_for = Some(last);
                }
                _ => return Ok(tied),
            }
        }
        owed.has_stand_ins |= notes.words.values().any(|it| it.stands_in_for.is_some());
        Ok(notes)
    }

    /// What `word` needs among its seat's writes up to `lane`, and the keys of those that cannot be repeated.
    fn tie_up_to(
        &mut self,
        journal: &Journal,
        word: (&Key, Head),
        owed: &Owed,
        lane: Lane,
    ) -> Result<(Tied, Vec<Key>)> {
        let (own, mut lacked) = (self.writer(journal)?.number, Vec::new());
        let tied = self.tie(journal, word, |owner, key| {
            let found = owner.owed_word(journal, (key, word.1.log.seat), owed, lane)?;
            // A write of this seat has repeated that key already, or has replaced its orphans.
            let is_own = |it: &Write| journal.seat_at(it.place) == own && counts_in(lane, it);
            if found.is_none() && !owner.newest(journal, key)?.iter().any(is_own) {
                lacked.push(key.clone());
            }
            Ok(found.map(|it| it.1))
        })?;
        // A value that has moved would have no name, if its new one has been dismissed since an earlier step.
        for (key, _) in tied.targets.iter().filter(|it| !tied.words.contains_key(&it.0)) {
            if !lacked.contains(key) && !self.has_repeated(journal, key, word.1.log.seat)? {
                lacked.push(key.clone());
            }
        }
        Ok((tied, lacked))
    }

    /// Whether the value that `seat` has last saved under `key`, if any, is live.
    fn has_repeated(&mut self, journal: &Journal, key: &Key, seat: u32) -> Result<bool> {
        let mut writes = self.newest(journal, key)?;
        writes.retain(|it| journal.seat_at(it.place) == seat);
        for last in self.rank(journal, writes, &Cut::default())?.0 {
            if let Some(bytes) = last.bytes
                && !self.has_value_of(journal, (key, bytes), &[last.head(journal)])?
            {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// The write of `key` that replaces all others, if it is of `seat` and is owed. That seat's writes count up to
    /// `lane`. Other seats' orphans count only if they are followed, or a thief could block it.
    fn owed_word(
        &mut self,
        journal: &Journal,
        (key, seat): (&Key, u32),
        owed: &Owed,
        lane: Lane,
    ) -> Result<Option<(Place, Head)>> {
        let (own, mut writes) = (self.writer(journal)?.number, Vec::new());
        for write in self.newest(journal, key)? {
            let LogId { seat: its, lane: its_lane, .. } = write.head(journal).log;
            if (its == seat && its_lane > lane) || (its == own && !counts_in(lane, &write)) {
                continue;
            }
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

/// Whether a write of the new seat answers for its key up to `lane`. A stand-in leaves the bulk lane's word owed.
fn counts_in(lane: Lane, write: &Write) -> bool {
    lane == Lane::Main || write.spares().all(|it| it != Spare::for_good(it.value))
}
