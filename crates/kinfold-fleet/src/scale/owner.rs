//! What the app on a phone does: save, propose, say yes, and notice how those end.

use anyhow::Context;
use kinfold::{Answer, Error, Key, OperationState, Phone, SaveState, Subject};

use super::clock;
use super::host::Host;
use super::layout::{Person, Place};
use super::ledger::{Batch, Fate, Kind, Note, Operation, lines_from, prefix};
use super::records::{Column, Count};
use super::schedule::Floor;
use crate::history::{self, Event};
use crate::script::Line;

/// Values to save in one call.
#[derive(Clone, Copy)]
pub struct Saves {
    /// The phase.
    pub phase: usize,
    /// How many.
    pub count: u32,
    /// The length of each.
    pub bytes: u32,
    /// When the owner meant to save.
    pub at_ms: u64,
    /// When that wake is to end. 0 outside a load.
    pub wake_end_ms: u64,
    /// Their floor, if it falls within the phase.
    pub floor: Option<Floor>,
}

impl Host {
    /// The key of a person's save. No key is written twice, so every save must be found again.
    pub fn key(&self, person: Person, line: Line) -> Key {
        Key::new("", format!("{}/{line}", self.layout.name(person)))
    }

    /// Saves values, and returns whether the phone took them.
    pub async fn save(&self, place: Place, phone: &Phone, saves: Saves) -> anyhow::Result<bool> {
        let Saves { phase, count, bytes, at_ms, wake_end_ms, floor } = saves;
        let first = self.post.ledger().take_lines(place, count);
        let lines = || lines_from(first).take(count as usize);
        let item = |line| (self.key(place.person, line), history::value(line, bytes as usize));
        let items: Vec<_> = lines().map(item).collect();
        for (line, (key, _)) in lines().zip(&items) {
            self.samples.put(place, line, key, bytes)?;
        }
        let mut heads = Vec::new();
        for (line, result) in lines().zip(phone.put_many(items).await?) {
            let event = match result {
                Ok(head) => Event::Saved { line, fact: heads.push_mut(head).fact },
                Err(Error::Busy(why)) => {
                    self.meter().count(phase, Count::SavesBusy, 1);
                    Event::Busy { line, why: why.to_string() }
                }
                Err(Error::Refused(why)) => {
                    self.meter().count(phase, Count::SavesRefused, 1);
                    Event::Refused { line, why }
                }
                Err(error) => return Err(error).context("saving"),
            };
            self.samples.event(place.person, event)?;
        }
        self.meter().add(Column::Saves, heads.len() as u64);
        let Some(&last) = heads.last() else { return Ok(false) };
        let facts = heads.iter().map(|head| prefix(&head.fact)).collect();
        let (line, confirmed_ms, fate) = (first, None, None);
        let batch = Batch {
            phase,
            line,
            bytes,
            facts,
            last,
            at_ms,
            wake_end_ms,
            floor,
            confirmed_ms,
            fate,
        };
        self.post.write(Note::Saved(place, batch))?;
        Ok(true)
    }

    /// Notes that an operation is wanted of the phone in a place, and returns its line.
    pub fn begin(&self, place: Place, kind: Kind) -> anyhow::Result<Line> {
        let line = self.post.ledger().take_lines(place, 1);
        let (phase, at_ms) = (self.phase_now(), clock::now_ms());
        self.samples.operation(place, line, kind)?;
        let operation = Operation { phase, kind, at_ms, id: None, fate: None };
        self.post.write(Note::Began(place, line, operation))?;
        self.meter().add(Column::Operations, 1);
        Ok(line)
    }

    /// Proposes an operation that has begun. One that the phone does not take has ended.
    pub async fn propose(
        &self,
        place: Place,
        line: Line,
        phone: &Phone,
        operation: kinfold::Operation,
    ) -> anyhow::Result<()> {
        match phone.propose(operation).await {
            Ok(id) => self.post.write(Note::Proposed(place, line, id)),
            Err(why @ (Error::Refused(_) | Error::Busy(_))) => {
                self.samples.event(place.person, Event::Refused { line, why: why.to_string() })?;
                self.post.write(Note::Ended(place, line, Fate::Refused))
            }
            Err(error) => Err(error).context("proposing"),
        }
    }

    /// Looks at what this phone is waiting for, and answers what it is asked.
    pub async fn observe(&self, place: Place, phone: &Phone) -> anyhow::Result<()> {
        self.observe_saves(place, phone).await.context("asking after saves")?;
        self.observe_operations(place, phone).await.context("asking after operations")?;
        self.approve_changes(place, phone).await.context("approving a guardian change")
    }

    async fn observe_saves(&self, place: Place, phone: &Phone) -> anyhow::Result<()> {
        let pending: Vec<_> = (self.post.ledger().batches.get(&place).into_iter().flatten())
            .filter(|batch| batch.fate.is_none())
            .map(|batch| (batch.line, batch.facts.len(), batch.last))
            .collect();
        if pending.is_empty() {
            return Ok(());
        }
        let saves: Vec<_> = pending.iter().map(|(.., last)| *last).collect();
        let ask =
            move |node: &mut kinfold::Node| saves.iter().map(|it| node.save_state(it)).collect();
        let states: Vec<SaveState> = phone.call(ask).await?;
        let (now_ms, mut acknowledged, mut ended) = (clock::now_ms(), Vec::new(), Vec::new());
        for ((first, count, _), state) in pending.into_iter().zip(states) {
            match state {
                SaveState::Pending => {}
                SaveState::Acknowledged => {
                    acknowledged.push(first);
                    for line in lines_from(first).take(count) {
                        self.samples.event(place.person, Event::Acked { line })?;
                    }
                }
                SaveState::Orphaned => ended.push(first),
                SaveState::Lost => {
                    let key = self.key(place.person, first).name;
                    self.meter().violation(format!("{key} was saved, and its origin lost it"));
                    ended.push(first);
                }
            }
        }
        for (lines, fate) in [(acknowledged, Fate::Done(now_ms)), (ended, Fate::Refused)] {
            if !lines.is_empty() {
                self.post.publish(Note::Settled(place, lines, fate)).await?;
            }
        }
        Ok(())
    }

    async fn observe_operations(&self, place: Place, phone: &Phone) -> anyhow::Result<()> {
        let open: Vec<_> = (self.post.ledger().operations_of(place))
            .filter(|(_, operation)| operation.fate.is_none())
            .filter_map(|(line, operation)| Some((line, operation.id?, operation.kind)))
            .collect();
        if open.is_empty() {
            return Ok(());
        }
        for (id, state) in phone.operations().await? {
            let Some(&(line, _, kind)) = open.iter().find(|known| known.1 == id) else { continue };
            let fate = match state {
                OperationState::Done(prior) => {
                    let now_ms = clock::now_ms();
                    self.samples.event(place.person, Event::Proposed { line, prior })?;
                    if kind == Kind::Recovery {
                        self.samples.view(place, line, phone, self.journal(place.person)?).await?;
                    }
                    self.samples.event(place.person, Event::Done { line })?;
                    Fate::Done(now_ms)
                }
                OperationState::Refused(why) => {
                    self.samples.event(place.person, Event::Refused { line, why })?;
                    Fate::Refused
                }
                _ => continue,
            };
            self.post.publish(Note::Ended(place, line, fate)).await?;
        }
        Ok(())
    }

    async fn approve_changes(&self, place: Place, phone: &Phone) -> anyhow::Result<()> {
        let changing = |ward: &Place| {
            let ledger = self.post.ledger();
            let line = ledger.changes.get(&ward.person);
            line.is_some_and(|&line| ledger.operations[&(ward.person.seat(0), line)].fate.is_none())
        };
        if self.layout.wards(place).iter().any(changing) {
            let approve = move |node: &mut kinfold::Node| {
                let mut open = node.questions()?;
                open.retain(|it| it.answer == Answer::Open);
                open.retain(|it| matches!(it.subject, Subject::Holders { .. }));
                open.iter().try_for_each(|it| node.answer(it.journal, it.id, true))
            };
            phone.call(approve).await?;
        }
        Ok(())
    }
}
