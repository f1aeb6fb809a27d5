//! A model of moves (R19): three phones, any of which may take any step of a move, one write at a time.
//!
//! Any phone may crash between two writes, or be lost. Its vault, its data folder or both may be
//! copied at any step, and put back later on any phone. Every parcel, receipt and key that was shown
//! stays around for good. The model restates the rule; `tests/node/moving.rs` and the simulator hold
//! the code to it.

mod rivals;

use std::collections::BTreeSet;

use stateright::{Model, Property};

use crate::{can_reach, exhaust, refute};

const ONE_SIGNER: &str = "at most one phone can sign";
const REMEMBERS: &str = "a phone that can sign remembers all that the key has said";
const COPIES_FIRST: &str =
    "the old phone erases its keys only for a parcel that a phone has synced";
const ENDS: &str = "unless the keys' phone was lost or put back, one can end with seats and data";
const ARRIVES: &str = "if no phone was lost or put back, that needs no cancel";
const MOVES_TWICE: &str = "the key signs after its second move";
const TRIES_AGAIN: &str = "the key moves after a cancel";
const COPY_ARRIVES: &str = "a copy takes a parcel whose original signs";

const PHONES: usize = 3;

#[derive(Clone, Copy)]
struct Moves {
    requests_max: u8,
    parcels_max: u8,
    words_max: u8,
    /// How many copies and losses there are together.
    faults_max: u8,
    trap: Option<Trap>,
}

/// A wrong way to move.
#[derive(Clone, Copy, PartialEq)]
enum Trap {
    /// The old phone gives out the parcel before it is frozen.
    ParcelFirst,
    /// The request's secret alone opens the parcel.
    NoLock,
    /// Each parcel of a phone is locked with the same key.
    SharedKey,
    /// The receipt of an earlier parcel will do.
    AnyReceipt,
    /// The new phone shows its receipt before it has synced the rows.
    ReceiptBeforeRows,
    /// The old phone shows the key before it has erased its own.
    KeyFirst,
    /// The old phone erases its keys, and has the key that unlocks only in memory.
    KeyInMemory,
    /// A frozen phone cannot go back.
    NoCancel,
    /// A frozen vault that was put back keeps the key that unlocks.
    CopyKeepsKey,
    /// The new phone makes another secret each time that it is asked for its request.
    FreshRequests,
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
    /// What has been shown: parcels with their rows, and receipts and keys by their numbers.
    parcels: BTreeSet<(Parcel, Option<u8>)>,
    receipts: BTreeSet<u8>,
    shown_keys: BTreeSet<u8>,
    /// The parcels whose rows some phone has synced.
    synced: BTreeSet<u8>,
    /// How many statements have left.
    words: u8,
    requests: u8,
    parcels_made: u8,
    faults: u8,
    is_harmed: bool,
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq, Eq, PartialOrd, Ord)]
struct Phone {
    disk: Disk,
    /// The vault is a copy, or has just come to one, and the phone has not been opened on it.
    is_copied: bool,
    /// A mark that is not stored, which a crash takes.
    has_loose_mark: bool,
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq, Eq, PartialOrd, Ord)]
struct Disk {
    keys: Option<Keys>,
    moving: Moving,
    /// The data folder has the first saves, and all up to this statement.
    rows: Option<u8>,
    /// The parcel that the data folder has whole.
    whole: Option<u8>,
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
    Locked(Secret, Parcel),
    Leaving(Parcel),
    Finished(Parcel),
}

#[derive(Clone, Copy, Debug, Hash, PartialEq, Eq, PartialOrd, Ord)]
struct Secret {
    request: u8,
    is_copy: bool,
}

#[derive(Clone, Copy, Debug, Hash, PartialEq, Eq, PartialOrd, Ord)]
struct Parcel {
    number: u8,
    request: u8,
    keys: Keys,
}

#[derive(Clone, Copy, Debug, Hash, PartialEq, Eq)]
enum Step {
    Sign,
    Fetch,
    Ask,
    Leave(u8),
    Read,
    /// Whichever is next of the three writes that take a parcel.
    Take(Parcel, Option<u8>),
    ShowReceipt,
    Finish,
    ShowKey,
    Unlock,
    Cancel,
    Open,
    Crash,
    Lose,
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
            Self::Asked(secret) | Self::Arriving(secret) | Self::Locked(secret, _) => Some(secret),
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

impl State {
    /// Whether a phone has its keys in use, or can get them back by a cancel.
    fn has_keys(phone: &Phone) -> bool {
        phone.disk.keys.is_some() || matches!(phone.disk.moving, Moving::Leaving(_))
    }

    /// Whether losing `phone` may cost the seat. From the finish to the unlock that goes for both phones.
    fn needs(&self, phone: &Phone) -> bool {
        Self::has_keys(phone) || !self.phones.iter().any(Self::has_keys)
    }
}

impl Moves {
    fn has(&self, trap: Trap) -> bool {
        self.trap == Some(trap)
    }

    fn can_end(&self, state: &State, may_cancel: bool) -> bool {
        use Step::*;
        let goes_on = |(_, step): &(_, _)| {
            matches!(step, Read | Take(..) | ShowReceipt | Finish | ShowKey | Unlock)
                || (may_cancel && *step == Cancel)
        };
        can_reach(self, state, goes_on, |state| state.phones.iter().any(Phone::is_whole))
    }

    fn key_of(&self, parcel: Parcel) -> u8 {
        if self.has(Trap::SharedKey) { 0 } else { parcel.number }
    }

    /// The one write with which a phone takes note of a copy (R15).
    fn open(&self, phone: &mut Phone) {
        (phone.is_copied, phone.has_loose_mark) = (false, false);
        match &mut phone.disk.moving {
            Moving::Leaving(parcel) if !self.has(Trap::CopyKeepsKey) => {
                (phone.disk.keys, phone.disk.moving) = (Some(parcel.keys), Moving::No);
            }
            Moving::Asked(secret) | Moving::Arriving(secret) | Moving::Locked(secret, _) => {
                secret.is_copy = !self.has(Trap::UnmarkedRequest);
            }
            _ => {}
        }
        phone.disk.keys.iter_mut().for_each(|keys| keys.has_seat = false);
    }

    fn take(&self, disk: &mut Disk, parcel: Parcel, rows: Option<u8>) -> Option<()> {
        let secret = disk.moving.secret().filter(|it| it.request == parcel.request)?;
        if disk.moving == Moving::Asked(secret) {
            (disk.keys, disk.moving) = (None, Moving::Arriving(secret));
        } else if disk.whole != Some(parcel.number) && !self.has(Trap::ReceiptBeforeRows) {
            (disk.rows, disk.whole) = (rows, Some(parcel.number));
        } else {
            disk.moving = Moving::Locked(secret, parcel);
        }
        Some(())
    }

    /// The parcel for which a locked phone can vouch.
    fn taken(&self, disk: &Disk) -> Option<(Secret, Parcel)> {
        let Moving::Locked(secret, parcel) = disk.moving else { return None };
        let is_whole = disk.whole == Some(parcel.number) || self.has(Trap::ReceiptBeforeRows);
        is_whole.then_some((secret, parcel))
    }

    fn unlock(&self, phone: &mut Phone, shown: &BTreeSet<u8>) -> Option<()> {
        let (secret, parcel) = self.taken(&phone.disk)?;
        (shown.contains(&self.key_of(parcel)) || self.has(Trap::NoLock)).then_some(())?;
        phone.disk.keys = Some(Keys { moves: parcel.keys.moves + 1, ..parcel.keys });
        phone.disk.moving =
            if self.has(Trap::KeepsSecret) { Moving::Asked(secret) } else { Moving::No };
        match self.has(Trap::MarkInMemory) {
            true => phone.has_loose_mark = secret.is_copy,
            false => phone.is_copied = secret.is_copy,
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
        use Step::*;
        for (index, phone) in state.phones.iter().enumerate() {
            let mut steps = vec![Crash];
            steps.extend([Copy, Lose].into_iter().filter(|_| state.faults < self.faults_max));
            for part in [Part::Vault, Part::Folder, Part::Both] {
                steps.extend(state.copies.iter().map(|copy| PutBack(*copy, part)));
            }
            if phone.is_copied || phone.has_loose_mark {
                steps.push(Open);
            } else {
                steps.extend([
                    Sign,
                    Fetch,
                    Ask,
                    Read,
                    ShowReceipt,
                    Finish,
                    ShowKey,
                    Unlock,
                    Cancel,
                ]);
                steps.extend(state.parcels.iter().map(|(parcel, rows)| Take(*parcel, *rows)));
                let others = state.phones.iter().enumerate().filter(|(other, _)| *other != index);
                let shown = others.filter_map(|(_, other)| other.disk.moving.secret());
                steps.extend(shown.map(|secret| Leave(secret.request)));
            }
            actions.extend(steps.into_iter().map(|step| (index, step)));
        }
    }

    fn next_state(&self, state: &State, (index, step): Self::Action) -> Option<State> {
        let mut next = state.clone();
        let phone = &mut next.phones[index];
        match (step, phone.disk.moving) {
            (Step::Sign, _) if phone.is_whole() && state.words < self.words_max => {
                let keys = phone.disk.keys.as_mut()?;
                keys.words += 1;
                (phone.disk.rows, next.words) = (Some(keys.words), state.words + 1);
            }
            (Step::Fetch, _) if phone.seat().is_some() => phone.disk.rows = Some(state.words),
            (Step::Ask, moving) if phone.seat().is_none() && state.requests < self.requests_max => {
                let is_again = match moving {
                    Moving::Asked(secret) if secret.is_copy => true,
                    _ => moving.secret().is_some() && self.has(Trap::FreshRequests),
                };
                (moving == Moving::No || is_again).then_some(())?;
                let secret = Secret { request: state.requests, is_copy: false };
                (phone.disk.moving, next.requests) = (Moving::Asked(secret), state.requests + 1);
            }
            (Step::Leave(request), _) if state.parcels_made < self.parcels_max => {
                let parcel = Parcel { number: state.parcels_made, request, keys: phone.disk.keys? };
                if self.has(Trap::ParcelFirst) && next.parcels.insert((parcel, phone.disk.rows)) {
                    return Some(next);
                }
                (phone.disk.keys, phone.disk.moving) = (None, Moving::Leaving(parcel));
                next.parcels_made += 1;
            }
            (Step::Read, Moving::Leaving(parcel) | Moving::Finished(parcel)) => {
                next.parcels.insert((parcel, phone.disk.rows));
            }
            (Step::Take(parcel, rows), _) => {
                self.take(&mut phone.disk, parcel, rows)?;
                next.synced.extend(phone.disk.whole);
            }
            (Step::ShowReceipt, _) => _ = next.receipts.insert(self.taken(&phone.disk)?.1.number),
            (Step::Finish, Moving::Leaving(parcel)) => {
                let fits = |receipt: &u8| *receipt == parcel.number || self.has(Trap::AnyReceipt);
                state.receipts.iter().any(fits).then_some(())?;
                if !(self.has(Trap::KeyFirst) && next.shown_keys.insert(self.key_of(parcel))) {
                    phone.disk.moving = Moving::Finished(parcel);
                }
            }
            (Step::ShowKey, Moving::Finished(parcel)) => {
                next.shown_keys.insert(self.key_of(parcel));
            }
            (Step::Unlock, _) => self.unlock(phone, &state.shown_keys)?,
            (Step::Cancel, Moving::Leaving(parcel)) if !self.has(Trap::NoCancel) => {
                (phone.disk.keys, phone.disk.moving) = (Some(parcel.keys), Moving::No);
            }
            // A new phone that cancels keeps its secret.
            (Step::Cancel, Moving::Arriving(secret) | Moving::Locked(secret, _)) => {
                phone.disk = Disk { moving: Moving::Asked(secret), ..Disk::default() };
            }
            (Step::Open, _) => self.open(phone),
            (Step::Crash, Moving::Finished(_)) if self.has(Trap::KeyInMemory) => {
                phone.disk.moving = Moving::No;
            }
            (Step::Crash, _) => phone.has_loose_mark = false,
            (Step::Lose, _) => {
                next.is_harmed |= state.needs(phone);
                // A person who has lost a phone does not go on with its receipt.
                next.receipts.clear();
                (*phone, next.faults) = (Phone::default(), state.faults + 1);
            }
            (Step::Copy, _) => {
                next.copies.insert(phone.disk);
                next.faults += 1;
            }
            (Step::PutBack(copy, part), _) => {
                let disk = match part {
                    Part::Vault => Disk { keys: copy.keys, moving: copy.moving, ..phone.disk },
                    Part::Folder => Disk { rows: copy.rows, whole: copy.whole, ..phone.disk },
                    Part::Both => copy,
                };
                let is_noticed = part != Part::Folder && !self.has(Trap::UnnoticedCopy);
                *phone =
                    Phone { disk, is_copied: phone.is_copied || is_noticed, ..Phone::default() };
                next.copies.remove(&copy);
                next.is_harmed = true;
            }
            _ => return None,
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
            Property::always(COPIES_FIRST, |_, state: &State| {
                state.phones.iter().all(|phone| match phone.disk.moving {
                    Moving::Finished(parcel) => state.synced.contains(&parcel.number),
                    _ => true,
                })
            }),
            Property::always(ENDS, |model: &Self, state: &State| {
                state.is_harmed || model.can_end(state, true)
            }),
            Property::always(ARRIVES, |model: &Self, state: &State| {
                let has_lost_a_phone = state.faults as usize > state.copies.len();
                state.is_harmed || has_lost_a_phone || model.can_end(state, false)
            }),
            Property::sometimes(MOVES_TWICE, |_, state| {
                seats(state).any(|keys| keys.moves == 2 && keys.words > 0)
            }),
            Property::sometimes(TRIES_AGAIN, |_, state: &State| {
                state.parcels_made == 2 && seats(state).any(|keys| keys.moves == 1)
            }),
            Property::sometimes(COPY_ARRIVES, |_, state: &State| {
                let has_come = |it: &&Phone| it.disk.keys.is_some_and(|keys| keys.moves == 1);
                state.phones.iter().filter(has_come).count() == 2 && seats(state).count() == 1
            }),
        ]
    }
}

const SMALL: Moves =
    Moves { requests_max: 2, parcels_max: 2, words_max: 1, faults_max: 1, trap: None };

#[test]
fn at_most_one_phone_signs_and_an_interrupted_move_can_end() {
    exhaust(SMALL);
}

#[test]
#[ignore = "wider bounds"]
fn the_same_holds_with_two_faults() {
    exhaust(Moves { faults_max: 2, ..SMALL });
}

#[test]
#[ignore = "wider bounds"]
fn the_same_holds_with_three_parcels() {
    exhaust(Moves { parcels_max: 3, ..SMALL });
}

#[test]
#[ignore = "wider bounds"]
fn the_same_holds_with_three_requests_and_two_statements() {
    exhaust(Moves { requests_max: 3, words_max: 2, ..SMALL });
}

#[test]
fn each_wrong_way_to_move_is_caught() {
    for (trap, property) in [
        (Trap::ParcelFirst, REMEMBERS),
        (Trap::NoLock, ONE_SIGNER),
        (Trap::SharedKey, REMEMBERS),
        (Trap::AnyReceipt, COPIES_FIRST),
        (Trap::ReceiptBeforeRows, COPIES_FIRST),
        (Trap::KeyFirst, ONE_SIGNER),
        (Trap::KeyInMemory, ENDS),
        (Trap::NoCancel, ENDS),
        (Trap::CopyKeepsKey, ONE_SIGNER),
        (Trap::FreshRequests, ENDS),
        (Trap::FreshRequests, ARRIVES),
        (Trap::KeepsSecret, REMEMBERS),
        (Trap::UnmarkedRequest, ONE_SIGNER),
        (Trap::MarkInMemory, ONE_SIGNER),
        (Trap::UnnoticedCopy, ONE_SIGNER),
    ] {
        refute(Moves { trap: Some(trap), ..SMALL }, property);
    }
}
