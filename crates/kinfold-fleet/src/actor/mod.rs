//! The app and its user on one phone: script lines in, client calls made, history lines out.
//!
//! The real runner and both simulators drive the same [`Actor`]. It does no I/O of its own, and its
//! runner keeps it across the phone's crashes and sleeps.

mod data;
mod guardian;
mod letter;
mod operations;

use std::collections::VecDeque;

use kinfold_core::{self as core, DiskError, Error, JournalId, Node};

use self::data::Saves;
pub(crate) use self::data::{values, values_in};
use self::guardian::Approvals;
use self::letter::Body;
pub use self::letter::Letter;
use self::operations::Operations;
use crate::history::Event;
use crate::script::{Action, Call, Identity, Line, Step};

/// Why a lost phone does nothing that is asked of it.
pub(crate) const LOST: &str = "the phone is lost";

/// The app on one phone. The phone's [`core::Config::name`] must be its name in the script.
#[derive(Clone, Debug, Default)]
pub struct Actor {
    phone: String,
    online: bool,
    inbox: VecDeque<Input>,
    journals: Journals,
    saves: Saves,
    operations: Operations,
    approvals: Approvals,
    /// The phone may have stored facts just before it died, and never reported them.
    held_unsure: bool,
}

/// Something for an actor to do.
#[derive(Clone, Debug)]
pub enum Input {
    /// Set up an identity, of which this phone is the first device.
    Found(Identity),
    /// Make the call on a script line. Other kinds of step are the runner's.
    Step(Step),
    /// Take what another phone's user passed by hand.
    Letter(Letter),
}

/// What came of [`Actor::act`]. None of it may be shown or sent before the node's next flush.
#[derive(Debug, Default)]
pub struct Effects {
    /// Lines for the history.
    pub events: Vec<Event>,
    /// Letters to deliver at once, whoever is online.
    pub letters: Vec<Letter>,
}

impl Actor {
    /// The actor of a new phone, which is offline.
    pub fn new(phone: &str) -> Self {
        Self { phone: phone.into(), ..Self::default() }
    }

    /// Queues `input` for the next [`Actor::act`].
    pub fn push(&mut self, input: Input) {
        self.inbox.push_back(input);
    }

    /// Takes one of the node's events, and returns its history line if it has one.
    pub fn note(&mut self, event: core::Event) -> Option<Event> {
        match event {
            core::Event::Held(_, facts) => {
                return Some(Event::Held { phone: self.phone.clone(), facts });
            }
            core::Event::Committed { journal, prior, state } => {
                self.saves.recheck();
                self.approvals.recheck();
                let identity = self.journals.identity(journal)?.into();
                let phone = self.phone.clone();
                return Some(Event::Commit { identity, phone, prior, commit: state });
            }
            core::Event::Settled(_) => {
                self.saves.recheck();
                self.operations.retry_view();
                self.approvals.recheck();
            }
            core::Event::Operation(id, state) => self.operations.note(id, state),
            core::Event::Asked(_) => self.approvals.asked(),
            _ => {}
        }
        None
    }

    /// Tells the actor that a window began or ended. Its user answers questions only in one.
    pub fn set_online(&mut self, online: bool) {
        self.online = online;
        self.approvals.recheck();
    }

    /// Tells the actor that the phone started again, so that events may have been lost.
    pub fn restarted(&mut self) {
        self.held_unsure = true;
        self.saves.recheck();
        self.operations.recheck();
        self.approvals.asked();
    }

    /// Whether [`Actor::act`] has anything to do.
    pub fn has_work(&self) -> bool {
        !self.inbox.is_empty()
            || self.held_unsure
            || self.saves.has_work()
            || self.operations.has_work()
            || (self.online && self.approvals.has_work())
    }

    /// Does all that can be done now.
    ///
    /// If this or the flush after it fails, the actor is ahead of the disk. A runner that goes on
    /// must put back a clone from before the call.
    pub fn act(&mut self, node: &mut Node) -> Result<Effects, DiskError> {
        let (phone, journals) = (self.phone.as_str(), &mut self.journals);
        let mut turn = Turn { phone, node, journals, effects: Effects::default() };
        if std::mem::take(&mut self.held_unsure) {
            data::report_held(&mut turn)?;
        }
        // A recovery that ended unreported, just before a crash, came before these calls.
        self.operations.advance(&mut turn)?;
        while let Some(input) = self.inbox.pop_front() {
            match input {
                Input::Found(identity) => self.operations.found(identity),
                Input::Step(Step { line, action: Action::Call { identity, call, .. }, .. }) => {
                    match call {
                        Call::Put { key, bytes } => {
                            self.saves.save(&mut turn, line, &identity, &key, Some(bytes))?;
                        }
                        Call::Delete { key } => {
                            self.saves.save(&mut turn, line, &identity, &key, None)?;
                        }
                        Call::Read => {
                            let view = data::view(&mut turn, line, &identity);
                            let view = turn.answer(line, view)?;
                            turn.effects.events.extend(view);
                        }
                        call => self.operations.queue(line, identity, call),
                    }
                }
                Input::Step(_) => {}
                Input::Letter(Letter { from, body: Body::Reply(reply), .. }) => {
                    self.operations.replied(&from, reply);
                }
                Input::Letter(Letter { from, body: Body::Ask(identity, ask), .. }) => {
                    self.approvals.answer_letter(&mut turn, &from, &identity, ask)?;
                }
            }
        }
        self.saves.advance(&mut turn)?;
        self.operations.advance(&mut turn)?;
        if self.online {
            self.approvals.advance(&mut turn)?;
        }
        self.inbox.shrink_to_fit();
        Ok(turn.effects)
    }

    /// Ends the actor of a lost phone. It refuses the operations that had yet to begin, and tells
    /// those who wait for a letter.
    pub fn lose(&mut self) -> Effects {
        let Self { inbox, operations, .. } = std::mem::replace(self, Self::new(&self.phone));
        let bounce = |input| if let Input::Letter(letter) = input { letter.bounce() } else { None };
        let refuse = |line| Event::Refused { line, why: LOST.into() };
        Effects {
            events: operations.waiting().map(refuse).collect(),
            letters: inbox.into_iter().filter_map(bounce).collect(),
        }
    }

    /// Whether it still has an identity to set up. Letters alone end that.
    pub fn is_founding(&self) -> bool {
        let found = |input: &Input| matches!(input, Input::Found(_));
        self.inbox.iter().any(found) || self.operations.is_founding()
    }

    /// Why it could not set up its identity, if it could not.
    pub fn founding_error(&self) -> Option<&str> {
        self.operations.founding_error()
    }

    /// Whether set-up is over for this phone: it holds the genesis of each of its journals, and as
    /// a device it has the keys.
    pub fn is_ready(&self, node: &mut Node) -> Result<bool, DiskError> {
        for &(_, journal) in &self.journals.0 {
            let active = tolerate(node.status(journal))?.map(|status| status.phase);
            if active != Some(core::Phase::Active) || tolerate(node.view(journal))?.is_none() {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// The phones that accepted an invitation of the operation that is under way.
    pub(crate) fn newcomers(&self) -> &[String] {
        self.operations.newcomers()
    }

    /// The journal of `identity`, if this phone has heard of it.
    pub fn journal(&self, identity: &str) -> Option<JournalId> {
        self.journals.journal(identity).ok()
    }
}

/// What the parts of an actor share during one [`Actor::act`].
struct Turn<'a> {
    phone: &'a str,
    node: &'a mut Node,
    journals: &'a mut Journals,
    effects: Effects,
}

impl Turn<'_> {
    fn report(&mut self, event: Event) {
        self.effects.events.push(event);
    }

    fn send(&mut self, to: &str, body: Body) {
        self.effects.letters.push(Letter { from: self.phone.into(), to: to.into(), body });
    }

    /// Passes a success on, and reports any failure but the disk's as the answer to `line`.
    fn answer<T>(&mut self, line: Line, result: core::Result<T>) -> Result<Option<T>, DiskError> {
        match result {
            Ok(value) => return Ok(Some(value)),
            Err(Error::Disk(error)) => return Err(error),
            Err(Error::Busy(why)) => self.report(Event::Busy { line, why: why.to_string() }),
            Err(error) => self.report(Event::Refused { line, why: error.to_string() }),
        }
        Ok(None)
    }

    /// The journal of `identity`, of which this phone must be, or have been, a device.
    fn own_journal(&self, identity: &str) -> core::Result<JournalId> {
        let journal = self.journals.journal(identity)?;
        if self.node.own_journal() != Some(journal) {
            return Err(Error::Refused("this phone is not a device of that identity".into()));
        }
        Ok(journal)
    }
}

/// The journal of each identity that a phone was told of.
#[derive(Clone, Debug, Default)]
struct Journals(Vec<(Box<str>, JournalId)>);

impl Journals {
    fn learn(&mut self, identity: &str, journal: JournalId) {
        if self.journal(identity).is_err() {
            self.0.reserve_exact(1);
            self.0.push((identity.into(), journal));
        }
    }

    fn journal(&self, identity: &str) -> core::Result<JournalId> {
        let found = self.0.iter().find(|known| *known.0 == *identity).map(|known| known.1);
        found.ok_or_else(|| Error::NotFound("this phone holds nothing of that identity".into()))
    }

    fn identity(&self, journal: JournalId) -> Option<&str> {
        self.0.iter().find(|known| known.1 == journal).map(|known| &*known.0)
    }
}

/// Sets a disk's failure apart from every other outcome of a call.
pub(crate) fn outcome<T>(result: core::Result<T>) -> Result<core::Result<T>, DiskError> {
    match result {
        Err(Error::Disk(error)) => Err(error),
        result => Ok(result),
    }
}

/// The result of a call whose failure matters only if it is the disk's.
pub(crate) fn tolerate<T>(result: core::Result<T>) -> Result<Option<T>, DiskError> {
    outcome(result).map(Result::ok)
}
