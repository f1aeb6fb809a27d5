//! An echo keeps a later save from a leaving device, and revives no removal that its device has cancelled (R11).
//!
//! A remover writes up to three editions of its letter: it removes a device, cancels that, and removes it again. Its
//! new key wins at any time, and it sleeps from then on. A saver, a guardian and a mailbox compare in any order. The
//! statements go ahead of the save, as [`crate::leaving`] checks. The rule is restated here.

use itertools::iproduct;
use stateright::{Model, Property};

use crate::{exhaust, refute};

const UNREAD: &str = "whoever has the save shuns the device, or knows of a later cancel";
const FREED: &str = "whoever knows of the cancel, and of no later removal, gives facts";
const ECHOED: &str = "an echo alone makes a mailbox that knows of the cancel shun the device";

const REPLICAS: usize = 3;
const SAVER: usize = 0;
/// It signs nothing.
const MAILBOX: usize = 2;
const CANCEL: u8 = 2;
const LAST: u8 = 3;

#[derive(Clone, Copy)]
enum Rule {
    Always,
    /// An echo counts unless a later edition is known. This is what phones and relays do.
    ByEdition,
    /// It counts only where no letter is known.
    WithoutLetter,
}

/// Each number is an edition, or 0 for none.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Replica {
    has_commit: bool,
    letter: u8,
    /// By author.
    echoes: [u8; MAILBOX],
    /// The removal that the saver knew of when it saved.
    save: u8,
}

type State = [Replica; REPLICAS];

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Action {
    Hear(usize, u8),
    Commit(usize),
    Echo(usize),
    Save,
    Give { from: usize, to: usize },
}

impl Rule {
    /// The latest removal that counts at `replica`.
    fn removal(self, replica: &Replica) -> u8 {
        let counts = |echo: &u8| match self {
            Self::Always => true,
            Self::ByEdition => *echo >= replica.letter,
            Self::WithoutLetter => replica.letter == 0,
        };
        let echoes = replica.echoes.into_iter().filter(|it| replica.has_commit && counts(it));
        echoes.chain(Some(replica.letter).filter(|it| *it != CANCEL)).max().unwrap_or(0)
    }
}

impl Model for Rule {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, _: &State, actions: &mut Vec<Action>) {
        actions.extend(iproduct!(0..REPLICAS, 1..=LAST).map(|(at, it)| Action::Hear(at, it)));
        actions.extend((0..REPLICAS).map(Action::Commit).chain((0..MAILBOX).map(Action::Echo)));
        let pairs = iproduct!(0..REPLICAS, 0..REPLICAS);
        actions.extend(pairs.map(|(from, to)| Action::Give { from, to }).chain([Action::Save]));
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut next = *state;
        match action {
            Action::Hear(at, _) if state[at].has_commit => {}
            Action::Hear(at, edition) => next[at].letter = edition.max(state[at].letter),
            Action::Commit(at) => next[at].has_commit = true,
            // An echo that is taken back stays with those that have it, which is the worse case for `FREED`.
            Action::Echo(at) => {
                next[at].echoes[at] = self.removal(&state[at]).max(state[at].echoes[at]);
            }
            Action::Save => {
                let removal = self.removal(&state[SAVER]);
                next[SAVER].save = (state[SAVER].echoes[SAVER] == removal).then_some(removal)?;
            }
            Action::Give { from, to } => {
                let (from, to) = (state[from], &mut next[to]);
                to.has_commit |= from.has_commit;
                if !to.has_commit {
                    to.letter = to.letter.max(from.letter);
                }
                to.echoes = std::array::from_fn(|it| to.echoes[it].max(from.echoes[it]));
                to.save = to.save.max(from.save);
            }
        }
        (next != *state).then_some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(UNREAD, |rule, state| {
                let is_cancelled = |it: &Replica| it.save < CANCEL && it.letter == CANCEL;
                let mut holders = state.iter().filter(|it| it.save > 0);
                holders.all(|it| rule.removal(it) > 0 || is_cancelled(it))
            }),
            Property::<Self>::always(FREED, |rule, state| {
                let is_freed = |it: &&Replica| it.letter == CANCEL && !it.echoes.contains(&LAST);
                state.iter().filter(is_freed).all(|it| rule.removal(it) == 0)
            }),
            Property::<Self>::sometimes(ECHOED, |rule, state| {
                state[MAILBOX].letter == CANCEL && rule.removal(&state[MAILBOX]) == LAST
            }),
        ]
    }
}

#[test]
fn an_echo_counts_unless_a_later_edition_is_known() {
    exhaust(Rule::ByEdition);
}

#[test]
fn neither_rule_without_editions_will_do() {
    refute(Rule::Always, FREED);
    refute(Rule::WithoutLetter, UNREAD);
}
