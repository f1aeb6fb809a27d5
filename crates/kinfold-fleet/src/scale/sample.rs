//! Full histories of a few identities, in the formats of `docs/fleet.md`. Every call here does
//! nothing for an identity that is not sampled.

use std::fs::File;
use std::ops::Range;
use std::path::Path;
use std::sync::Arc;

use kinfold::{Error, FactId, Hash, JournalId, Key, Node, Phone};
use serde_json::json;

use super::clock;
use super::host::Host;
use super::layout::{ALL_GUARDIANS, Layout, NEW_GUARDIANS, Person, Place, Seat};
use super::ledger::{Kind, Mark};
use super::phones::Need;
use super::records::{self, Sample};
use crate::actor;
use crate::history::{Entry, Event};
use crate::script::Line;

/// One host's part of the sampled histories.
pub struct Samples {
    file: File,
    layout: Layout,
    count: u32,
}

impl Samples {
    /// Carries on with the histories of the group's first `count` people in `folder`.
    pub fn open(folder: &Path, layout: Layout, count: u32) -> anyhow::Result<Self> {
        Ok(Self { file: records::open_lines(&folder.join(records::SAMPLES_FILE))?, layout, count })
    }

    /// Whether a person is sampled.
    pub fn has(&self, person: Person) -> bool {
        self.layout.rank(person) < self.count
    }

    /// The sampled people's places on this host with these seats.
    pub fn places(&self, seats: impl Iterator<Item = Seat>) -> Vec<Place> {
        let places = seats.flat_map(|seat| self.layout.mine(seat, 0..self.count));
        places.filter(|place| self.has(place.person)).collect()
    }

    /// Adds a put to the script.
    pub fn put(&self, place: Place, line: Line, key: &Key, bytes: u32) -> anyhow::Result<()> {
        self.step(place, line, || json!({"do": "put", "key": key.name, "bytes": bytes}))
    }

    /// Adds an operation to the script.
    pub fn operation(&self, place: Place, line: Line, kind: Kind) -> anyhow::Result<()> {
        let names = |seats: Range<Seat>| {
            seats.map(|seat| self.name(place.person.seat(seat))).collect::<Vec<_>>()
        };
        self.step(place, line, || match kind {
            Kind::Rotation => json!({"do": "rotate"}),
            Kind::Change => json!({"do": "set_guardians", "guardians": names(NEW_GUARDIANS)}),
            Kind::Recovery => json!({"do": "recover", "approvers": names(ALL_GUARDIANS)}),
        })
    }

    /// Adds a read to the script, and its answer to the history.
    pub async fn read(
        &self,
        place: Place,
        line: Line,
        phone: &Phone,
        journal: JournalId,
    ) -> anyhow::Result<()> {
        self.step(place, line, || json!({"do": "read"}))?;
        self.view(place, line, phone, journal).await
    }

    /// Adds a phone's view to the history.
    pub async fn view(
        &self,
        place: Place,
        line: Line,
        phone: &Phone,
        journal: JournalId,
    ) -> anyhow::Result<()> {
        if !self.has(place.person) {
            return Ok(());
        }
        let (identity, name) = (self.layout.name(place.person), self.name(place));
        let look = move |node: &mut Node| {
            let view = node.view(journal)?;
            let values = view.device.then(|| actor::values(node)).transpose()?;
            let (epoch, holds, state) = (view.epoch, view.holds, view.state);
            Ok(Event::View { line, identity, phone: name, epoch, holds, state, values })
        };
        let event = match phone.call(look).await {
            Err(Error::Busy(why)) => Event::Busy { line, why: why.to_string() },
            Err(Error::Refused(why)) => Event::Refused { line, why },
            result => result?,
        };
        self.event(place.person, event)
    }

    /// Adds to the history that a guardian holds facts.
    pub fn held(&self, place: Place, facts: &[FactId]) -> anyhow::Result<()> {
        self.event(place.person, Event::Held { phone: self.name(place), facts: facts.to_vec() })
    }

    /// Adds to the history that a phone applied a commit.
    pub fn commit(&self, place: Place, prior: Hash, commit: Hash) -> anyhow::Result<()> {
        let (identity, phone) = (self.layout.name(place.person), self.name(place));
        self.event(place.person, Event::Commit { identity, phone, prior, commit })
    }

    /// Adds an event to the history.
    pub fn event(&self, person: Person, event: Event) -> anyhow::Result<()> {
        self.append(person, |name| Sample::Event(name, Entry { t: now_s(), event }))
    }

    fn step(
        &self,
        place: Place,
        line: Line,
        fields: impl FnOnce() -> serde_json::Value,
    ) -> anyhow::Result<()> {
        self.append(place.person, |name| {
            let mut step = fields();
            step["at"] = now_s().into();
            step["identity"] = name.clone().into();
            step["phone"] = self.name(place).into();
            Sample::Step(name, line, step)
        })
    }

    fn append(&self, person: Person, sample: impl FnOnce(String) -> Sample) -> anyhow::Result<()> {
        if self.has(person) {
            records::append(&self.file, &sample(self.layout.name(person)))
        } else {
            Ok(())
        }
    }

    fn name(&self, place: Place) -> String {
        records::phone_name(&self.layout.name(place.person), place.seat)
    }
}

impl Host {
    /// After a restart, lists what guardians hold: they may have stored facts and died unheard.
    pub async fn restate_holdings(self: &Arc<Self>) -> anyhow::Result<()> {
        if !self.has_reached(Mark::Finished(0)) {
            return Ok(());
        }
        for place in self.samples.places(ALL_GUARDIANS) {
            let journal = self.journal(place.person)?;
            let work = |phone: Phone| async move {
                match phone.fact_ids(journal).await {
                    Err(Error::NotFound(_)) => Ok(()),
                    facts => self.samples.held(place, &facts?),
                }
            };
            self.with(place, Need::Offline, work).await?;
        }
        Ok(())
    }
}

fn now_s() -> f64 {
    clock::now_ms() as f64 / 1000.0
}
