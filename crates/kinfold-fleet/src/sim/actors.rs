//! The apps of a simulated world: an actor on each phone, and the letters between them.

use std::collections::{BTreeMap, VecDeque};

use kinfold_core::cluster::{Apps, Host, HostId};
use kinfold_core::crypto::Rng;
use kinfold_core::{self as core, Error, Node, Output, Result};

use crate::actor::{Actor, Effects, Input, Letter};
use crate::history::Event;
use crate::script::PhoneSpec;

/// The phones are the first hosts, in the order declared.
pub(crate) struct Actors {
    pub(super) actors: Vec<Actor>,
    pub(super) phones: BTreeMap<String, HostId>,
    pub(super) reports: Vec<(HostId, Report)>,
    letters: VecDeque<Letter>,
    rng: Rng,
}

/// What a host has to tell.
pub(crate) enum Report {
    History(Event),
    /// Its node did what no node may.
    Broken(String),
}

impl Actors {
    pub(super) fn new(phones: &[PhoneSpec], rng: Rng) -> Self {
        Self {
            actors: phones.iter().map(|phone| Actor::new(&phone.name)).collect(),
            phones: phones.iter().map(|phone| phone.name.clone()).zip(0..).collect(),
            reports: Vec::new(),
            letters: VecDeque::new(),
            rng,
        }
    }

    pub(super) fn pass_on(&mut self, id: HostId, Effects { events, letters }: Effects) {
        self.reports.extend(events.into_iter().map(|event| (id, Report::History(event))));
        self.letters.extend(letters);
    }
}

impl Apps for Actors {
    fn seed(&mut self, _: HostId) -> [u8; 32] {
        self.rng.bytes()
    }

    fn has_work(&self, id: HostId) -> bool {
        self.actors.get(id).is_some_and(Actor::has_work)
    }

    fn act_and_flush(&mut self, id: HostId, node: &mut Node) -> Result<Vec<Output>> {
        if !self.has_work(id) {
            return node.flush();
        }
        let mut ahead = self.actors[id].clone();
        let (effects, outputs) = (ahead.act(node)?, node.flush()?);
        self.actors[id] = ahead;
        self.pass_on(id, effects);
        Ok(outputs)
    }

    fn hear(&mut self, id: HostId, events: &mut Vec<core::Event>) {
        for event in std::mem::take(events) {
            let report = match event {
                core::Event::Halted(_) => {
                    Some(Report::Broken("it saw two commits on one prior state".into()))
                }
                event => self.actors[id].note(event).map(Report::History),
            };
            self.reports.extend(report.map(|report| (id, report)));
        }
    }

    fn next_stirred(&mut self, hosts: &[Host]) -> Option<HostId> {
        while let Some(letter) = self.letters.pop_front() {
            let id = self.phones[&letter.to];
            if !hosts[id].lost {
                self.actors[id].push(Input::Letter(letter));
                return Some(id);
            }
            self.letters.extend(letter.bounce());
        }
        None
    }

    fn pushed(&mut self, id: HostId, phone: &Host) {
        let pushed = Event::Pushed { phone: phone.config.name.clone() };
        self.reports.push((id, Report::History(pushed)));
    }

    fn killed(&mut self, id: HostId) {
        self.actors.get_mut(id).into_iter().for_each(Actor::restarted);
    }

    fn broke(&mut self, id: HostId, error: &Error) {
        self.reports.push((id, Report::Broken(format!("its node failed: {error}"))));
    }
}
