//! What the hosts of a group tell each other, and the picture that each builds from it.
//!
//! A note is a token that people would pass by hand, or a report of progress. Notes of different
//! hosts may arrive in any order. A host that restarts reads them all again and carries on.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};

use kinfold::{
    Acceptance, FactId, Hash, Head, Invitation, JournalId, OperationId, RecoveryLink, Request,
};
use serde::{Deserialize, Serialize};

use super::layout::{Layout, Person, Place, Position, Seat};
use super::schedule::Floor;
use crate::script::Line;

/// Each seat numbers its steps in a lane of its own, so that no two hosts pick the same line.
pub const LINE_STRIDE: Line = 16;

/// One entry of a host's log.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Note {
    /// The author has come this far.
    Reached(Mark),
    /// The next band of set-up is for this host to found.
    Dealt(Position),
    /// Owners' invitations.
    Invited(Vec<(Person, Invitations)>),
    /// The answer of a person's new guardian.
    Accepted(Person, Box<Acceptance>),
    /// A device saved values.
    Saved(Place, Batch),
    /// A device learned the fate of its batches with these first lines: when they were
    /// acknowledged, or that they never will be.
    Settled(Place, Vec<Line>, Fate),
    /// The relays had confirmed a device's batches up to this line, at this time in ms since 1970.
    Confirmed(Place, Line, u64),
    /// In this phase, these people's devices uploaded all of this many facts.
    Uploaded(usize, Vec<(Person, u64)>),
    /// A person wants an operation that the phone in this place will propose.
    Began(Place, Line, Operation),
    /// The phone took it.
    Proposed(Place, Line, OperationId),
    /// It is done or refused.
    Ended(Place, Line, Fate),
    /// A person has new phones on these hosts, and asks the guardians for help.
    Lost(Vec<(Place, Position)>),
    /// A guardian's recovery link for a rescuer, if it has one to give.
    Link(Place, Seat, Option<RecoveryLink>),
    /// A new phone's request, and the link from which it was made.
    Requested(Place, Box<(Request, RecoveryLink)>),
    /// A phone applied a commit that led from one state to another.
    Committed(Person, Hash, Hash),
    /// In this audit, the author's guardians lack these audited facts and hold all others.
    Lacking(usize, Vec<(Place, Vec<FactPrefix>)>),
}

/// A point in a host's work.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Mark {
    /// It has founded a band, and keeps its parcels.
    Raised(u32),
    /// Its phones of a band are on its disk.
    Installed(u32),
    /// Its first guardian of a band has filled the mailboxes.
    Mailed(u32),
    /// It has begun this phase.
    Began(usize),
    /// A guardian's phone has been through the storm of this phase.
    Returned(usize, Place),
    /// In this drain and this turn, it is ready for a band to be online together.
    Looked(usize, u32, u32),
    /// In this audit, it has noted what its guardians lack.
    Listed(usize),
    /// It has finished this phase.
    Finished(usize),
    /// A guardian has answered the request of a rescuer.
    Answered(Place, Seat),
    /// A guardian's phone caught up in the storm of this phase.
    CaughtUp(usize, Place),
}

/// An owner's two invitations.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Invitations {
    /// For the other devices.
    pub device: Invitation,
    /// For guardians.
    pub guardian: Invitation,
}

/// The first bytes of a fact's id: enough to find it among one journal's.
pub type FactPrefix = [u8; 8];

/// Values of one length that a device saved in one call, on consecutive lines of its lane.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Batch {
    /// The phase.
    pub phase: usize,
    /// The first line.
    pub line: Line,
    /// The length of each value.
    pub bytes: u32,
    /// Each save.
    pub facts: Vec<FactPrefix>,
    /// The last save.
    pub last: Head,
    /// When the owner saved.
    pub at_ms: u64,
    /// When that wake was to end. 0 outside a load.
    pub wake_end_ms: u64,
    /// Its floor, if that falls within the phase.
    pub floor: Option<Floor>,
    /// When a wake of a load showed that the relays had confirmed it.
    pub confirmed_ms: Option<u64>,
    /// What became of it.
    pub fate: Option<Fate>,
}

/// An operation and its progress.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Operation {
    /// The phase in which it began.
    pub phase: usize,
    /// What it is.
    pub kind: Kind,
    /// When it began.
    pub at_ms: u64,
    /// Its name on the proposing phone.
    pub id: Option<OperationId>,
    /// What became of it.
    pub fate: Option<Fate>,
}

/// A kind of operation.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Kind {
    /// A key rotation.
    Rotation,
    /// A guardian change.
    Change,
    /// A recovery.
    Recovery,
}

/// The end of a save or an operation.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Fate {
    /// Acknowledged or done, at this time in ms since 1970.
    Done(u64),
    /// Orphaned or refused.
    Refused,
}

/// The sum of all notes that a host has seen.
#[derive(Default)]
#[allow(missing_docs)]
pub struct Ledger {
    pub marks: HashSet<(Position, Mark)>,
    pub invitations: HashMap<Person, Invitations>,
    pub people: HashMap<JournalId, Person>,
    pub acceptances: HashMap<Person, Acceptance>,
    /// The host that founds each band.
    pub dealt: Vec<Position>,
    pub batches: BTreeMap<Place, Vec<Batch>>,
    pub uploaded: HashMap<(usize, Person), u64>,
    pub operations: BTreeMap<(Place, Line), Operation>,
    /// The line of each person's guardian change.
    pub changes: BTreeMap<Person, Line>,
    /// The host of each rescuer.
    pub rescuers: BTreeMap<Place, Position>,
    pub links: HashMap<(Place, Seat), Option<RecoveryLink>>,
    pub requests: HashMap<Place, (Request, RecoveryLink)>,
    pub commits: BTreeMap<(Person, Hash), BTreeSet<Hash>>,
    pub lacking: HashMap<(usize, Position), HashMap<Place, HashSet<FactPrefix>>>,
    /// Partners that have been silent for too long.
    pub gone: BTreeSet<Position>,
    last_lines: HashMap<Place, Line>,
}

/// The prefix of a fact's id.
pub fn prefix(fact: &FactId) -> FactPrefix {
    fact.0.as_chunks().0[0]
}

/// `first` and the lines that follow it in its lane.
pub fn lines_from(first: Line) -> impl Iterator<Item = Line> {
    (first..).step_by(LINE_STRIDE as usize)
}

impl Batch {
    /// Whether its origin has reported it as acknowledged.
    pub fn is_acknowledged(&self) -> bool {
        matches!(self.fate, Some(Fate::Done(_)))
    }
}

impl Ledger {
    /// Takes the next note of `author`.
    pub fn apply(&mut self, author: Position, note: Note) {
        match note {
            Note::Reached(mark) => drop(self.marks.insert((author, mark))),
            Note::Invited(all) => {
                self.people.extend(all.iter().map(|(person, to)| (to.device.journal, *person)));
                self.invitations.extend(all);
            }
            Note::Dealt(host) => self.dealt.push(host),
            Note::Accepted(person, answer) => drop(self.acceptances.insert(person, *answer)),
            Note::Saved(place, batch) => {
                self.use_line(place, batch.line + (batch.facts.len() as Line - 1) * LINE_STRIDE);
                self.batches.entry(place).or_default().push(batch);
            }
            Note::Settled(place, lines, fate) => {
                for batch in self.batches.entry(place).or_default() {
                    if lines.contains(&batch.line) {
                        batch.fate.get_or_insert(fate);
                    }
                }
            }
            Note::Confirmed(place, line, at_ms) => {
                let batches = self.batches.entry(place).or_default().iter_mut();
                for batch in batches.filter(|batch| batch.line <= line) {
                    batch.confirmed_ms.get_or_insert(at_ms);
                }
            }
            Note::Uploaded(phase, all) => {
                self.uploaded.extend(all.into_iter().map(|(who, facts)| ((phase, who), facts)));
            }
            Note::Began(place, line, operation) => {
                self.use_line(place, line);
                if operation.kind == Kind::Change {
                    self.changes.insert(place.person, line);
                }
                self.operations.insert((place, line), operation);
            }
            Note::Proposed(place, line, id) => {
                self.operations.entry((place, line)).and_modify(|known| known.id = Some(id));
            }
            Note::Ended(place, line, fate) => {
                let end = |known: &mut Operation| known.fate = known.fate.or(Some(fate));
                self.operations.entry((place, line)).and_modify(end);
            }
            Note::Lost(rescuers) => self.rescuers.extend(rescuers),
            Note::Link(place, seat, link) => drop(self.links.insert((place, seat), link)),
            Note::Requested(place, request) => drop(self.requests.insert(place, *request)),
            Note::Committed(person, prior, state) => {
                self.commits.entry((person, prior)).or_default().insert(state);
            }
            Note::Lacking(phase, all) => {
                let all = all.into_iter().map(|(at, facts)| (at, facts.into_iter().collect()));
                self.lacking.insert((phase, author), all.collect());
            }
        }
    }

    /// Reserves the next `count` lines of a seat's lane, and returns the first.
    pub fn take_lines(&mut self, place: Place, count: u32) -> Line {
        let last = self.last_lines.entry(place).or_insert(Line::from(place.seat) + 1);
        let first = *last + LINE_STRIDE;
        *last += Line::from(count) * LINE_STRIDE;
        first
    }

    /// Whether a host has come to a mark.
    pub fn reached(&self, host: Position, mark: Mark) -> bool {
        self.marks.contains(&(host, mark))
    }

    /// The first host that is not gone, counting round from `start`.
    pub fn living_from(&self, layout: &Layout, start: Position) -> Position {
        let round = layout.positions().map(|step| (start + step) % layout.positions().end);
        round.into_iter().find(|host| !self.gone.contains(host)).unwrap_or(layout.me)
    }

    /// A person's batches, from all devices.
    pub fn batches_of(&self, person: Person) -> impl Iterator<Item = &Batch> {
        self.batches.range(person.seat(0)..=person.seat(Seat::MAX)).flat_map(|(_, all)| all)
    }

    /// The operations of the phone in one place.
    pub fn operations_of(&self, place: Place) -> impl Iterator<Item = (Line, &Operation)> {
        self.operations.range((place, 0)..=(place, Line::MAX)).map(|(key, known)| (key.1, known))
    }

    /// A person's rescuers, with their hosts.
    pub fn rescuers_of(&self, person: Person) -> impl Iterator<Item = (&Place, &Position)> {
        self.rescuers.range(person.seat(0)..=person.seat(Seat::MAX))
    }

    /// Whether a person has asked to be recovered.
    pub fn is_lost(&self, person: Person) -> bool {
        self.rescuers_of(person).next().is_some()
    }

    /// What became of a rescuer's recovery.
    pub fn recovery_fate(&self, rescuer: Place) -> Option<Fate> {
        self.operations_of(rescuer).next()?.1.fate
    }

    /// Whether a person's devices and guardians are still those of set-up, and none is to change.
    pub fn keeps_roster(&self, person: Person) -> bool {
        !self.changes.contains_key(&person) && !self.is_lost(person)
    }

    fn use_line(&mut self, place: Place, line: Line) {
        let last = self.last_lines.entry(place).or_default();
        *last = line.max(*last);
    }
}
