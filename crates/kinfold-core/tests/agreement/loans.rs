//! A twin shows an offer to its listeners with no round of its own (docs/protocol/cells.md).
//!
//! A phone gives a save to the lender, which offers it to the borrower. Any two of the three relays may confirm a
//! listener's removal. A relay may start again on an old disk, and the lender may be refilled on an empty one.

use stateright::{Model, Property};

use super::{exhaust, refute};

const SYNCED: &str = "what is shown has been synced in two sites";
const FRESH: &str = "any two sure relays have what was shown";
const PRIVATE: &str = "a phone is shown no save that came after its removal was confirmed";

const LENDER: usize = 0;
const BORROWER: usize = 1;
const THIRD: usize = 2;

/// What the rule leaves out.
#[derive(Clone, Copy, PartialEq)]
enum Without {
    Nothing,
    LendersSync,
    BorrowersSync,
    SameAccess,
    SureLender,
    SureBorrower,
    LastingLink,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Relay {
    has_save: bool,
    has_synced_save: bool,
    has_removal: bool,
    is_unsure: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct State {
    relays: [Relay; 3],
    is_removed: bool,
    /// Once the save has come: whether the removal was confirmed by then.
    came_late: Option<bool>,
    /// The lender as it was when it made the offer that is on its way.
    offer: Option<Relay>,
    has_lenders_word: bool,
    has_link_ended: bool,
    has_loan: bool,
    /// Only one disk is bad at a time.
    has_failed: bool,
    has_lender_synced: bool,
    is_shown: bool,
    has_removed_phone_seen: bool,
}

impl Without {
    fn needs(self, part: Self, holds: bool) -> bool {
        holds || self == part
    }

    fn take(self, now: State, lender: Relay) -> State {
        let (mut next, borrower) = (State { offer: None, ..now }, now.relays[BORROWER]);
        next.relays[BORROWER].has_save = true;
        next.has_loan = self.needs(Self::SureLender, !lender.is_unsure)
            && self.needs(Self::SureBorrower, !borrower.is_unsure)
            && self.needs(Self::SameAccess, lender.has_removal == borrower.has_removal);
        next
    }

    fn may_show(self, now: State) -> bool {
        now.has_loan
            && self.needs(Self::LendersSync, now.has_lenders_word)
            && self.needs(Self::BorrowersSync, now.relays[BORROWER].has_synced_save)
            && self.needs(Self::LastingLink, !now.has_link_ended)
    }
}

impl State {
    fn with(mut self, relay: usize, change: impl FnOnce(&mut Relay)) -> Self {
        change(&mut self.relays[relay]);
        self
    }

    fn after_bad_disk(self, relay: usize) -> Self {
        let mut next = self.with(relay, |it| *it = Relay { is_unsure: true, ..Relay::default() });
        next.has_link_ended |= relay != THIRD && self.came_late.is_some();
        State { has_failed: true, has_loan: self.has_loan && relay != BORROWER, ..next }
    }

    fn after_catching_up(self, relay: usize) -> Self {
        let has_save = self.relays.iter().any(|it| it.has_save);
        let has_removal = self.relays.iter().any(|it| it.has_removal);
        let whole = Relay { has_save, has_synced_save: has_save, has_removal, is_unsure: false };
        self.with(relay, |it| *it = whole)
    }
}

impl Model for Without {
    type State = State;
    type Action = State;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, &now: &State, next: &mut Vec<State>) {
        let [lender, borrower, _] = now.relays;
        if now.came_late.is_none() {
            let given = State { came_late: Some(now.is_removed), offer: Some(lender), ..now };
            next.push(given.with(LENDER, |it| it.has_save = true));
        }
        next.extend(now.offer.map(|lender| self.take(now, lender)));
        if lender.has_synced_save && !now.has_link_ended {
            next.push(State { has_lenders_word: true, ..now });
        }
        if self.may_show(now) {
            next.push(State {
                is_shown: true,
                has_removed_phone_seen: !borrower.has_removal,
                ..now
            });
        }
        for (index, relay) in now.relays.into_iter().enumerate() {
            let mut synced = now.with(index, |it| it.has_synced_save = it.has_save);
            synced.has_lender_synced |= index == LENDER && relay.has_save;
            let removed = State { is_removed: true, ..now }
                .with(index, |it| it.has_removal = true)
                .with((index + 1) % 3, |it| it.has_removal = true);
            next.extend([synced, removed]);
            next.extend((!now.has_failed).then(|| now.after_bad_disk(index)));
            next.extend(relay.is_unsure.then(|| now.after_catching_up(index)));
        }
    }

    fn next_state(&self, _: &State, next: State) -> Option<State> {
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(SYNCED, |_, it: &State| {
                let copies = it.relays.iter().filter(|relay| relay.has_synced_save).count();
                !it.is_shown || (it.has_lender_synced && copies + usize::from(it.has_failed) >= 2)
            }),
            Property::always(FRESH, |_, it: &State| {
                let lacking = it.relays.iter().filter(|it| !it.is_unsure && !it.has_save);
                !it.is_shown || lacking.count() < 2
            }),
            Property::always(PRIVATE, |_, it: &State| {
                !(it.has_removed_phone_seen && it.came_late == Some(true))
            }),
            Property::sometimes("a save is shown after a removal", |_, it: &State| {
                it.is_shown && it.came_late == Some(true)
            }),
        ]
    }
}

#[test]
fn every_state_of_a_loan() {
    exhaust(Without::Nothing);
}

#[test]
fn a_loan_needs_each_of_its_conditions() {
    refute(Without::LendersSync, SYNCED);
    refute(Without::BorrowersSync, SYNCED);
    refute(Without::SameAccess, PRIVATE);
    refute(Without::SureLender, PRIVATE);
    refute(Without::SureBorrower, PRIVATE);
    refute(Without::LastingLink, FRESH);
}
