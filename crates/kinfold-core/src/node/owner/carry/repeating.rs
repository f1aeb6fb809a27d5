//! Making orphans again, as saves of this device (R5, R11).

use std::collections::{BTreeMap, BTreeSet};

use super::ties::{Group, Small, Tie};
use super::words::{Stranded, Tied, Word};
use crate::journal::{Journal, Place};
use crate::node::Owner;
use crate::node::env::stretches::Spare;
use crate::node::owner::values::body::{Mutation, Value};
use crate::node::owner::values::read::gone;
use crate::node::owner::values::write::Lost;
use crate::node::owner::values::write::batch::{Chunks, Making, Part};
use crate::{Error, Head, Key, Lane, Result, Scope};

/// What has come of some tied words.
#[derive(Default)]
pub(super) struct Repeated {
    pub saves: BTreeMap<Key, Head>,
    /// Why a group stays orphans, if no run holds it.
    pub refusal: Option<Error>,
}

impl Owner<'_> {
    /// Makes the `tied` words again, each group whole and behind what it needs. A group that needs any of those `left`
    /// is left too.
    pub(super) fn repeat(
        &mut self,
        journal: &mut Journal,
        tied: &Tied,
        lost: Lost,
        left: &mut BTreeSet<Tie<Key>>,
    ) -> Result<Repeated> {
        let (mut repeated, all) = (Repeated::default(), Group::joined(&tied.groups));
        if tied.words.values().any(|it| it.vacates) && all.ties.is_disjoint(left) {
            match self.repeat_group(journal, (tied, &all), lost, (Lane::Main, Small::Whole)) {
                Err(Error::Invalid(_) | Error::Refused(_)) => {}
                done => return done.map(|(saves, _)| Repeated { saves, ..repeated }),
            }
        }
        let mut lanes = BTreeMap::new();
        for group in &tied.groups {
            let needed = group.needed.iter().map(|it| lanes.get(it).copied());
            let lane = needed.chain([Some(Lane::Main)]).collect::<Option<Vec<_>>>();
            let lane =
                lane.and_then(|it| it.into_iter().max()).filter(|_| group.ties.is_disjoint(left));
            let mut repeat = |shape| self.repeat_group(journal, (tied, group), lost, shape);
            match lane.map(|lane| match repeat((lane, Small::Whole)) {
                Err(Error::Invalid(_)) => repeat((lane, Small::Chunked)),
                done => done,
            }) {
                Some(Ok((saves, lane))) => {
                    repeated.saves.extend(saves);
                    lanes.extend(group.ties.iter().map(|it| (it, lane)));
                    continue;
                }
                Some(Err(why @ (Error::Invalid(_) | Error::Refused(_)))) => {
                    repeated.refusal = Some(why)
                }
                Some(Err(error)) => return Err(error),
                None => {}
            }
            left.extend(group.ties.iter().cloned());
        }
        Ok(repeated)
    }

    /// Makes the words of `group` again as one run, in `lane` at least. Also returns the first lane in which a later
    /// write descends from all that this device has pending of that group.
    fn repeat_group(
        &mut self,
        journal: &mut Journal,
        (tied, group): (&Tied, &Group<Tie<Key>>),
        lost: Lost,
        (mut lane, small): (Lane, Small),
    ) -> Result<(BTreeMap<Key, Head>, Lane)> {
        let mut words = Vec::new();
        for key in group.words() {
            match tied.words.get(key) {
                Some(word) => words.push((key, word, self.open_save(journal, &word.save)?.1)),
                None => lane = lane.max(self.pending_lane(journal, key)?),
            }
        }
        let mut parts = Vec::new();
        for &(key, &Word { save, vacates, ref stranded, stands_in_for }, ref plain) in &words {
            let mut spares = self.spares_for(journal, key, stranded)?;
            spares.extend(stands_in_for.map(Spare::for_good));
            parts.push(Part { vacates, spares, ..part_of((key, save), plain, small, lost)? });
        }
        parts.sort_by_key(|it| it.value.is_none());
        let saves = match &words[..] {
            [] => Vec::new(),
            [(key, word @ Word { vacates: false, stands_in_for: None, .. }, _)]
                if group.ties.len() == 1 && group.needed.is_empty() =>
            {
                vec![self.repeat_save(journal, key, &word.save, lost)?]
            }
            _ => self.write_batch(journal, &parts, Making::Again(lane))?,
        };
        let lane = saves.iter().map(|it| it.log.lane).fold(lane, Lane::max);
        Ok((parts.iter().map(|it| it.key.clone()).zip(saves).collect(), lane))
    }

    /// The first lane in which a write descends from all that this device has pending of `key`.
    pub(super) fn pending_lane(&mut self, journal: &Journal, key: &Key) -> Result<Lane> {
        let (seat, mut pending) = (self.writer(journal)?.number, self.newest(journal, key)?);
        pending.retain(|it| !journal.root.settled.has(it.place));
        let logs = pending.iter().map(|it| it.head(journal).log);
        Ok(logs.filter(|it| it.seat == seat).map(|it| it.lane).fold(Lane::Main, Lane::max))
    }

    /// What the next write of `key` needs so that the `stranded` values stay, and their twins too (R20).
    fn spares_for(
        &mut self,
        journal: &Journal,
        key: &Key,
        stranded: &[Stranded],
    ) -> Result<Vec<Spare>> {
        if stranded.is_empty() {
            return Ok(Vec::new());
        }
        let newest = self.newest(journal, key)?;
        let last = self.last_writes(journal, key, newest, Scope::Latest)?.0;
        let spares = self.standing(journal, key, last, &journal.root.settled)?.0.into_iter();
        let spares = spares.filter_map(|value| {
            let (_, batch) = stranded.iter().find(|it| value.names().any(|name| name == it.0))?;
            Some(Spare { value: value.head(journal), batch: *batch })
        });
        Ok(spares.collect())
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
    fn repeat_save(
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
}

/// The part that repeats the `save` of `key`, which has that `plain` text.
pub(super) fn part_of<'a>(
    (key, save): (&'a Key, Head),
    plain: &'a [u8],
    small: Small,
    lost: Lost,
) -> Result<Part<'a>> {
    let (value, kept) = Mutation::decode(plain).ok_or_else(gone)?.into_kept();
    let (value, before) = match (value.bytes(), value) {
        (Some(bytes), Value::Whole(whole)) if !small.is_chunked(bytes) => (Some(whole), None),
        (Some(bytes), _) => (Some(&[][..]), Some(Chunks::Saved { save, bytes })),
        (None, _) => (None, None),
    };
    Ok(Part { key, value, before, lost, vacates: false, spares: Vec::new(), kept })
}
