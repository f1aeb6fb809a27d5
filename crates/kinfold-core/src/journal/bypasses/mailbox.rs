//! A mailbox's part: finding the tails in a phone's way, asking for bypasses, and sending them.
//!
//! It keeps both for each phone apart, so that none takes another's room, and only until the next commit.

use serde::{Deserialize, Serialize};

use super::Bypass;
use crate::fact::Run;
use crate::journal::{Ancestry, Cut, Journal, Place, Supply};
use crate::limits::{BYPASS_BYTES_FULL, HEADS_MAX, HOLDERS_MAX, STATEMENT_BYTES_MAX};
use crate::rows::{RowKey, Rows, Table};
use crate::wire::{Message, Stretch};
use crate::{FactId, Hash, Head, Lane, PeerKey, Result};

/// What a phone that is past its share gets first.
pub(crate) struct Named {
    phone: PeerKey,
    /// The named facts, as far as the mailbox's own runs end with one.
    signed: Cut,
    /// The first and the last place of each stretch beyond that, ancestors first.
    tailed: Vec<(Place, Place)>,
}

/// The stretches that one phone lacks, and that the mailbox has only with a tail. Ancestors come first.
#[derive(Serialize, Deserialize)]
struct Wants {
    phone: PeerKey,
    wants: Vec<Want>,
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
struct Want {
    stretch: Stretch,
    /// The first position that no bypass has yet.
    next: u64,
    /// What its bypasses take.
    bytes: u64,
}

impl Named {
    pub fn memory_bytes(&self) -> usize {
        self.signed.memory_bytes() + self.tailed.capacity() * size_of::<(Place, Place)>()
    }
}

impl Want {
    fn rest(&self) -> Stretch {
        Stretch { first: self.next, ..self.stretch }
    }
}

impl Wants {
    /// Those that lack a bypass, unless the phone has first to fetch the others'.
    fn open(&self) -> impl Iterator<Item = (usize, &Want)> {
        let has_room = self.wants.iter().map(|it| it.bytes).sum::<u64>() < BYPASS_BYTES_FULL;
        let is_open = move |(_, it): &(usize, &Want)| has_room && it.next <= it.stretch.last.seq;
        self.wants.iter().enumerate().filter(is_open)
    }
}

impl Journal {
    /// Plans how `phone`, which holds `theirs`, gets what is below `heads`. It notes the bypasses that this takes.
    pub fn plan_named(
        &self,
        rows: &mut Rows,
        phone: PeerKey,
        (heads, theirs): (&[Head], &Cut),
    ) -> Result<Named> {
        let (mut signed, mut tailed) = (Cut::default(), Vec::new());
        let named = self.find_held(rows, heads)?.ancestors;
        for last in named.places().filter(|it| !theirs.has(*it) && !self.root.pruned.has(*it)) {
            let index = self.segment_index(rows, last)?;
            let first = Place { seq: index.first, ..last };
            if last.seq + 1 == first.seq + index.ids.len() as u64 {
                signed.raise(last);
            } else {
                signed.raise(first.before());
                let depth = self.count(&self.closure(rows, last)?.ancestors);
                let stretch = Stretch { first: first.seq, last: self.head_at(rows, last)? };
                tailed.push((depth, stretch, (first, last)));
            }
        }
        tailed.sort_by_key(|(depth, ..)| *depth);
        tailed.truncate(HEADS_MAX);
        self.note_wants(rows, phone, tailed.iter().map(|(_, stretch, _)| *stretch))?;
        Ok(Named { phone, signed, tailed: tailed.into_iter().map(|(.., it)| it).collect() })
    }

    /// As [`write_runs`](Self::write_runs), for the facts of `named` that can go without a tail.
    pub fn write_named(
        &self,
        (rows, supply): (&mut Rows, &mut Supply),
        theirs: &mut Cut,
        (named, chunks): (&Named, Option<&Cut>),
        out: &mut Vec<u8>,
        end: usize,
    ) -> Result<bool> {
        loop {
            supply.ends = Some(named.signed.clone());
            let is_done = self.write_runs((rows, supply), theirs, (chunks, false), true, out, end);
            supply.ends = None;
            if !is_done? || out.len() >= end {
                return Ok(false);
            }
            let Some((reach, bypass)) = self.next_bypass(rows, theirs, (named, chunks))? else {
                return Ok(true);
            };
            theirs.raise(reach);
            Message::Bypass(Box::new(bypass)).write(out);
        }
    }

    /// The stretches that lack a bypass. Those of guardians come first, since a thief's may have no end.
    pub fn wanted_bypasses(&self, rows: &mut Rows) -> Result<Vec<Stretch>> {
        let (mut all, mut wanted) = (all_wants(rows)?, Vec::new());
        all.sort_by_key(|it| !self.sources().any(|seat| seat.phone() == it.phone));
        for (_, want) in all.iter().flat_map(Wants::open) {
            let stretch = want.rest();
            if wanted.len() < HEADS_MAX && !wanted.contains(&stretch) {
                wanted.push(stretch);
            }
        }
        Ok(wanted)
    }

    /// The same for one phone.
    pub fn bypasses_wanted_by(rows: &mut Rows, phone: PeerKey) -> Result<Vec<Stretch>> {
        let wants: Option<Wants> = rows.get(&wants_key().bytes(&phone.0))?;
        Ok(wants.iter().flat_map(Wants::open).map(|(_, it)| it.rest()).collect())
    }

    /// Notes that `phone` wants these of a twin. That has not got the bypasses that are here, so they are asked for again.
    pub fn note_twins_wants(
        &self,
        rows: &mut Rows,
        phone: PeerKey,
        wanted: &[Stretch],
    ) -> Result<()> {
        if Self::bypasses_wanted_by(rows, phone)? != wanted {
            self.note_wants(rows, phone, std::iter::empty())?;
            self.note_wants(rows, phone, wanted.iter().copied())?;
        }
        Ok(())
    }

    /// Keeps it for each phone that wants it next, and says whether any did.
    pub fn offer_bypass(&self, rows: &mut Rows, bypass: &Bypass) -> Result<bool> {
        let (all, ids, mut is_kept) = (all_wants(rows)?, bypass.run.ids(self.id), false);
        if all.is_empty() || !self.is_sound_bypass(rows, bypass, &ids)? {
            return Ok(false);
        }
        for mut wants in all {
            let Some((at, reach)) = self.first_to_gain(rows, &wants, &bypass.run, &ids)? else {
                continue;
            };
            let (want, row) = (&mut wants.wants[at], (reach, bypass));
            let key = bypasses_key(wants.phone, &want.stretch.last).number(reach);
            (want.next, want.bytes) = (reach + 1, want.bytes + key.row_bytes(&row));
            rows.put(&key, &row)?;
            rows.put(&wants_key().bytes(&wants.phone.0), &wants)?;
            is_kept = true;
        }
        Ok(is_kept)
    }

    /// Call it after a commit, which may have let their bodies go or ended their guardians' seats.
    pub fn drop_bypasses(rows: &mut Rows) -> Result<()> {
        let table = RowKey::new(0, Table::Bypasses);
        match all_wants(rows)?.is_empty() {
            true => Ok(()),
            false => rows.delete_range(&table, &table.clone().end()),
        }
    }

    /// The first of the open `wants` whose next fact is in `run`, and how far the two agree. A guardian's run may have a tail too.
    fn first_to_gain(
        &self,
        rows: &mut Rows,
        wants: &Wants,
        run: &Run,
        ids: &[FactId],
    ) -> Result<Option<(usize, u64)>> {
        for (at, &Want { stretch: Stretch { last, .. }, next, .. }) in wants.open() {
            if last.log != run.log || !(run.first..=run.last()).contains(&next) {
                continue;
            }
            let (mut agreed, mut unknown) = (next - 1, last.seq.min(run.last()));
            while agreed < unknown {
                let seq = (agreed + unknown).div_ceil(2);
                let head = Head { log: run.log, seq, fact: ids[(seq - run.first) as usize] };
                let is_held = self.find(rows, &head)?.is_some_and(|it| !self.has_forgotten(it));
                match is_held && self.ancestry(rows, &head, &[last])? == Ancestry::Yes {
                    true => agreed = seq,
                    false => unknown = seq - 1,
                }
            }
            if agreed >= next {
                return Ok(Some((at, agreed)));
            }
        }
        Ok(None)
    }

    fn is_sound_bypass(&self, rows: &mut Rows, bypass: &Bypass, ids: &[FactId]) -> Result<bool> {
        let (run, tenure) = (&bypass.run, self.tenure(rows, bypass.run.log.seat)?);
        let last = Head { log: run.log, seq: run.last(), fact: ids[ids.len() - 1] };
        Ok(run.weight_bytes() <= STATEMENT_BYTES_MAX as u64
            && self.is_genuine_bypass(bypass)
            && tenure.is_some_and(|it| run.signature.verify(&it.key.0, &last.digest(self.id)))
            && self.may_lack_bodies(rows, run, ids)?)
    }

    /// A bypass that a phone with `theirs` can store, and how far it reaches in its stretch.
    fn next_bypass(
        &self,
        rows: &mut Rows,
        theirs: &Cut,
        (named, chunks): (&Named, Option<&Cut>),
    ) -> Result<Option<(Place, Bypass)>> {
        for &(first, last) in named.tailed.iter().filter(|(_, last)| !theirs.has(*last)) {
            let Some(branch) = self.root.branches.get(last.branch) else { continue };
            let next = Place { seq: theirs.get(last.branch).max(branch.start) + 1, ..last };
            let is_wanted =
                branch.tip.log.lane == Lane::Main || chunks.is_none_or(|it| it.has(next));
            if next.seq < first.seq || !is_wanted || self.root.pruned.has(last) {
                continue;
            }
            let below = self.closure(rows, last)?.ancestors;
            let key = bypasses_key(named.phone, &self.head_at(rows, last)?);
            if below.places().all(|it| it == last || theirs.has(it))
                && let Some((seq, bypass)) =
                    rows.first(&key.clone().number(next.seq), &key.end())?
            {
                return Ok(Some((Place { seq, ..last }, bypass)));
            }
        }
        Ok(None)
    }

    /// Replaces what `phone` wants, and drops the bypasses that it no longer does.
    fn note_wants(
        &self,
        rows: &mut Rows,
        phone: PeerKey,
        stretches: impl Iterator<Item = Stretch>,
    ) -> Result<()> {
        let all = all_wants(rows)?;
        let old = all.iter().find(|it| it.phone == phone).map_or(&[][..], |it| &it.wants);
        // Any device can propose further newcomers.
        let has_no_seat = |phone| {
            let seated = self.epoch.seats().map(|(_, seat)| seat);
            seated.chain(self.sources()).all(|seat| seat.phone() != phone)
        };
        let newcomers = all.iter().filter(|it| it.phone != phone && has_no_seat(it.phone));
        if has_no_seat(phone) && newcomers.count() >= HOLDERS_MAX {
            return Ok(());
        }
        let want = |stretch: Stretch| {
            let known = old.iter().find(|it| it.stretch == stretch);
            known.copied().unwrap_or(Want { stretch, next: stretch.first, bytes: 0 })
        };
        let wants = Vec::from_iter(stretches.map(want));
        for dropped in old.iter().filter(|it| it.bytes > 0 && !wants.contains(it)) {
            let key = bypasses_key(phone, &dropped.stretch.last);
            rows.delete_range(&key, &key.clone().end())?;
        }
        let key = wants_key().bytes(&phone.0);
        match wants.is_empty() {
            _ if wants == old => Ok(()),
            true => rows.delete(&key),
            false => rows.put(&key, &Wants { phone, wants }),
        }
    }
}

fn all_wants(rows: &mut Rows) -> Result<Vec<Wants>> {
    let all = rows.scan(&wants_key(), &wants_key().end(), usize::MAX)?;
    Ok(all.into_iter().map(|(_, wants)| wants).collect())
}

fn wants_key() -> RowKey {
    RowKey::new(0, Table::Bypasses).bytes(&[0])
}

/// How far each one reaches in the stretch follows this.
fn bypasses_key(phone: PeerKey, last: &Head) -> RowKey {
    let name = Hash::of("kinfold 1 bypasses", &(phone, last));
    RowKey::new(0, Table::Bypasses).bytes(&[1]).bytes(&name.0)
}
