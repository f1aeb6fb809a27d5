//! A model of moves (R19): three phones, any of which may ask, leave or arrive, one write at a time.
//!
//! Any phone may crash between two writes. Its vault, its data folder or both may be copied at any
//! step, and put back later on any phone. Every parcel stays around for good. The model restates
//! the rule; `tests/node/moving.rs` and the simulator hold the code to it.

use std::collections::BTreeSet;

use stateright::{Model, Property};

use crate::{can_reach, exhaust, refute};

const ONE_SIGNER: &str = "at most one phone can sign";
const REMEMBERS: &str = "a phone that can sign remembers all that the key has said";
const FINISHES: &str = "unless something was put back, the move can end with seats and data whole";
const MOVES_TWICE: &str = "the key signs after its second move";
const COPY_ARRIVES: &str = "a copy takes a parcel whose original signs";

const PHONES: usize = 3;

#[derive(Clone, Copy)]
struct Moves {
    requests_max: u8,
    words_max: u8,
    copies_max: u8,
    trap: Option<Trap>,
}

/// A wrong way to move.
#[derive(Clone, Copy, PartialEq)]
enum Trap {
    /// The old phone gives out the parcel before it replaces its vault.
    ParcelFirst,
    /// The old phone erases its keys, and has the sealed vault only in memory.
    ParcelInMemory,
    /// The new phone makes another secret each time that it is asked for its request.
    FreshRequests,
    /// The new phone takes the vault before it syncs the rows.
    VaultBeforeRows,
    /// The new phone keeps its secret when it takes the vault.
    KeepsSecret,
    /// A vault that was put back does not mark its request.
    UnmarkedRequest,
    /// The write that takes the vault drops the mark, and the seats go in a later one.
    MarkInMemory,
    /// A copy is put back that the vault cannot notice, as from a snapshot of the whole disk.
    UnnoticedCopy,
}

#[derive(Clone, Debug, Default, Hash, PartialEq, Eq, PartialOrd, Ord)]
struct State {
    phones: [Phone; PHONES],
    /// Copies that have yet to be put back.
    copies: BTreeSet<Disk>,
    parcels: BTreeSet<Parcel>,
    /// How many statements have left.
    words: u8,
    requests: u8,
    copies_made: u8,
    is_harmed: bool,
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq, Eq, PartialOrd, Ord)]
struct Phone {
    disk: Disk,
    /// The vault is a copy, or has just come to one, and the phone has not been opened on it.
    is_copied: bool,
    /// What a crash takes: the parcel whose rows it has synced, and a mark that is not stored.
    taking: Option<Parcel>,
    has_loose_mark: bool,
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq, Eq, PartialOrd, Ord)]
struct Disk {
    keys: Option<Keys>,
    moving: Moving,
    /// The data folder has the first saves, and all up to this statement.
    rows: Option<u8>,
}

#[derive(Clone, Copy, Debug, Hash, PartialEq, Eq, PartialOrd, Ord)]
struct Keys {
    words: u8,
    has_seat: bool,
    moves: u8,
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq, Eq, PartialOrd, Ord)]
enum Moving {
    #[default]
    No,
    Asked(Secret),
    Arriving(Secret),
    Left(u8, Keys),
}

#[derive(Clone, Copy, Debug, Hash, PartialEq, Eq, PartialOrd, Ord)]
struct Secret {
    request: u8,
    is_copy: bool,
}

#[derive(Clone, Copy, Debug, Hash, PartialEq, Eq, PartialOrd, Ord)]
struct Parcel {
    request: u8,
    keys: Keys,
    rows: Option<u8>,
}

#[derive(Clone, Copy, Debug, Hash, PartialEq, Eq)]
enum Step {
    Sign,
    Fetch,
    Ask,
    Leave(u8),
    Read,
    /// Whichever is next of the three writes that take a parcel.
    Take(Parcel),
    Open,
    Crash,
    Copy,
    PutBack(Disk, Part),
}

#[derive(Clone, Copy, Debug, Hash, PartialEq, Eq)]
enum Part {
    Vault,
    Folder,
    Both,
}

impl Moving {
    fn secret(self) -> Option<Secret> {
        match self {
            Self::Asked(secret) | Self::Arriving(secret) => Some(secret),
            _ => None,
        }
    }
}

impl Phone {
    /// Its keys, if it has a seat.
    fn seat(&self) -> Option<Keys> {
        self.disk.keys.filter(|keys| keys.has_seat && !self.is_copied && !self.has_loose_mark)
    }

    /// Whether it has a seat, and all that it remembers (R14).
    fn is_whole(&self) -> bool {
        self.seat().is_some_and(|keys| self.disk.rows >= Some(keys.words))
    }
}

impl Moves {
    fn has(&self, trap: Trap) -> bool {
        self.trap == Some(trap)
    }

    /// The one write with which a phone takes note of a copy (R15).
    fn open(&self, phone: &mut Phone) {
        (phone.is_copied, phone.has_loose_mark) = (false, false);
        phone.disk.keys.iter_mut().for_each(|keys| keys.has_seat = false);
        if let Moving::Asked(secret) | Moving::Arriving(secret) = &mut phone.disk.moving {
            secret.is_copy = !self.has(Trap::UnmarkedRequest);
        }
    }

    fn take(&self, phone: &mut Phone, parcel: Parcel) -> Option<()> {
        let secret = phone.disk.moving.secret().filter(|it| it.request == parcel.request)?;
        if phone.disk.moving != Moving::Arriving(secret) {
            (phone.disk.keys, phone.disk.moving) = (None, Moving::Arriving(secret));
        } else if phone.taking != Some(parcel) && !self.has(Trap::VaultBeforeRows) {
            (phone.disk.rows, phone.taking) = (parcel.rows, Some(parcel));
        } else {
            phone.disk.keys = Some(Keys { moves: parcel.keys.moves + 1, ..parcel.keys });
            phone.disk.moving =
                if self.has(Trap::KeepsSecret) { Moving::Asked(secret) } else { Moving::No };
            phone.taking = self.has(Trap::VaultBeforeRows).then_some(parcel);
            match self.has(Trap::MarkInMemory) {
                true => phone.has_loose_mark = secret.is_copy,
                false => phone.is_copied = secret.is_copy,
            }
        }
        Some(())
    }
}

impl Model for Moves {
    type State = State;
    type Action = (usize, Step);

    fn init_states(&self) -> Vec<State> {
        let (mut state, keys) = (State::default(), Keys { words: 0, has_seat: true, moves: 0 });
        state.phones[PHONES - 1].disk = Disk { keys: Some(keys), rows: Some(0), ..Disk::default() };
        vec![state]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Self::Action>) {
        for (index, phone) in state.phones.iter().enumerate() {
            let mut steps = vec![Step::Crash, Step::Copy];
            for part in [Part::Vault, Part::Folder, Part::Both] {
                steps.extend(state.copies.iter().map(|copy| Step::PutBack(*copy, part)));
            }
            if phone.is_copied || phone.has_loose_mark {
                steps.push(Step::Open);
            } else {
                steps.extend([Step::Sign, Step::Fetch, Step::Ask, Step::Read]);
                steps.extend(state.parcels.iter().copied().map(Step::Take));
                let others = state.phones.iter().enumerate().filter(|(other, _)| *other != index);
                let shown = others.filter_map(|(_, other)| other.disk.moving.secret());
                steps.extend(shown.map(|secret| Step::Leave(secret.request)));
            }
            actions.extend(steps.into_iter().map(|step| (index, step)));
        }
    }

    fn next_state(&self, state: &State, (index, step): Self::Action) -> Option<State> {
        let mut next = state.clone();
        let phone = &mut next.phones[index];
        match step {
            Step::Sign if phone.is_whole() && state.words < self.words_max => {
                let keys = phone.disk.keys.as_mut()?;
                keys.words += 1;
                (phone.disk.rows, next.words) = (Some(keys.words), state.words + 1);
            }
            Step::Fetch if phone.seat().is_some() => phone.disk.rows = Some(state.words),
            Step::Ask if phone.seat().is_none() && state.requests < self.requests_max => {
                let is_again = match phone.disk.moving {
                    Moving::Asked(secret) if secret.is_copy => true,
                    moving => moving.secret().is_some() && self.has(Trap::FreshRequests),
                };
                (phone.disk.moving == Moving::No || is_again).then_some(())?;
                let secret = Secret { request: state.requests, is_copy: false };
                (phone.disk.moving, next.requests) = (Moving::Asked(secret), state.requests + 1);
            }
            Step::Leave(request) => {
                let (keys, rows) = (phone.disk.keys?, phone.disk.rows);
                let parcel = Parcel { request, keys, rows };
                if self.has(Trap::ParcelFirst) && next.parcels.insert(parcel) {
                    return Some(next);
                }
                (phone.disk.keys, phone.disk.moving) = (None, Moving::Left(request, keys));
            }
            Step::Read => {
                let Moving::Left(request, keys) = phone.disk.moving else { return None };
                next.parcels.insert(Parcel { request, keys, rows: phone.disk.rows });
            }
            Step::Take(parcel) if phone.disk.keys.is_some() && phone.taking == Some(parcel) => {
                (phone.disk.rows, phone.taking) = (parcel.rows, None);
            }
            Step::Take(parcel) => self.take(phone, parcel)?,
            Step::Open => self.open(phone),
            Step::Crash => {
                (phone.taking, phone.has_loose_mark) = (None, false);
                if matches!(phone.disk.moving, Moving::Left(..)) && self.has(Trap::ParcelInMemory) {
                    phone.disk.moving = Moving::No;
                }
            }
            Step::Copy if state.copies_made < self.copies_max => {
                next.copies.insert(phone.disk);
                next.copies_made += 1;
            }
            Step::PutBack(copy, part) => {
                let disk = match part {
                    Part::Vault => Disk { rows: phone.disk.rows, ..copy },
                    Part::Folder => Disk { rows: copy.rows, ..phone.disk },
                    Part::Both => copy,
                };
                let is_noticed = part != Part::Folder && !self.has(Trap::UnnoticedCopy);
                *phone =
                    Phone { disk, is_copied: phone.is_copied || is_noticed, ..Phone::default() };
                next.copies.remove(&copy);
                next.is_harmed = true;
            }
            Step::Sign | Step::Fetch | Step::Ask | Step::Copy => return None,
        }
        // The phones are alike.
        next.phones.sort();
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        fn seats(state: &State) -> impl Iterator<Item = Keys> {
            state.phones.iter().filter_map(Phone::seat)
        }
        vec![
            Property::always(ONE_SIGNER, |_, state| seats(state).count() <= 1),
            Property::always(REMEMBERS, |_, state: &State| {
                seats(state).all(|keys| keys.words == state.words)
            }),
            Property::always(FINISHES, |model: &Self, state: &State| {
                let goes_on = |(_, step): &(_, _)| matches!(step, Step::Read | Step::Take(_));
                let is_done = |state: &State| state.phones.iter().any(Phone::is_whole);
                state.is_harmed || can_reach(model, state, goes_on, is_done)
            }),
            Property::sometimes(MOVES_TWICE, |_, state| {
                seats(state).any(|keys| keys.moves == 2 && keys.words > 0)
            }),
            Property::sometimes(COPY_ARRIVES, |_, state: &State| {
                let has_come = |it: &&Phone| it.disk.keys.is_some_and(|keys| keys.moves == 1);
                state.phones.iter().filter(has_come).count() == 2 && seats(state).count() == 1
            }),
        ]
    }
}

const SMALL: Moves = Moves { requests_max: 2, words_max: 1, copies_max: 1, trap: None };

#[test]
fn at_most_one_phone_signs_and_an_interrupted_move_can_end() {
    exhaust(SMALL);
}

#[test]
#[ignore = "wider bounds"]
fn the_same_holds_with_two_copies() {
    exhaust(Moves { copies_max: 2, ..SMALL });
}

#[test]
#[ignore = "wider bounds"]
fn the_same_holds_with_three_moves() {
    exhaust(Moves { requests_max: 3, words_max: 2, ..SMALL });
}

#[test]
fn each_wrong_way_to_move_is_caught() {
    for (trap, property) in [
        (Trap::ParcelFirst, ONE_SIGNER),
        (Trap::ParcelInMemory, FINISHES),
        (Trap::FreshRequests, FINISHES),
        (Trap::VaultBeforeRows, FINISHES),
        (Trap::KeepsSecret, REMEMBERS),
        (Trap::UnmarkedRequest, ONE_SIGNER),
        (Trap::MarkInMemory, ONE_SIGNER),
        (Trap::UnnoticedCopy, ONE_SIGNER),
    ] {
        refute(Moves { trap: Some(trap), ..SMALL }, property);
    }
}
