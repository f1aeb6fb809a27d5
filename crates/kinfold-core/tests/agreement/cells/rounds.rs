//! Uploads, questions and fills, each of which waits for a round.

use super::new_disks::WRITTEN_OFF;
use super::state::{Change, Fills, State, Step};
use super::{Cell, Without};

/// Stands, among the uploads, for a slip that has been filled in the new generation. It too is merged only with the goods.
const GENERATION_FILLED: u8 = 1 << 7;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Kind {
    FirstUpload,
    SecondUpload,
    Question,
    Fill,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Round {
    pub at: u8,
    layout: u8,
    stage: Stage,
    /// The upload, or the answer.
    sent: u8,
    /// What the answer must have. It is nothing once the answer says `Refilling`.
    must: u8,
    /// For a fill: the relays that have started since the guardian opened its link.
    pub started: u8,
    /// For a question: the twins with which its relay had been filled when it came.
    filled_with: u8,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Stage {
    Asked,
    /// The last twin that has replied, and what those that have replied held.
    Checked {
        twin: u8,
        theirs: u8,
        ground: Ground,
    },
    Giving,
    /// A twin's digest for these is on its way. It has taken nothing for this round, but may have for another.
    Compared {
        theirs: u8,
        is_sure: bool,
    },
    Held,
}

/// What an answer could be current on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Ground {
    None,
    /// Nothing yet, but the relay may rely on this twin together with the other.
    Half,
    /// This twin was sure when it replied, so the answer is current if its own relay is.
    SureTwin,
    Whole,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum RoundStep {
    BeginsAt(usize),
    IsCheckedBy(usize),
    /// Its relay pulls once, and never asks whether the twin has still more.
    IsAnswered,
    IsTakenBy(usize),
    /// The twin refuses the goods, and so nothing moves.
    IsRefusedBy(usize),
    IsComparedBy(usize),
    /// Only the twin takes the goods, and syncs them some other time.
    IsOfferedTo(usize),
    DigestComes,
    Ends,
}

const KINDS: [Kind; 4] = [Kind::FirstUpload, Kind::SecondUpload, Kind::Question, Kind::Fill];

impl Cell {
    pub fn steps_of_rounds(&self, state: &State, steps: &mut Vec<Step>) {
        for (kind, round) in KINDS.into_iter().zip(state.rounds) {
            let mut add = |step| steps.push(Step::Round(kind, step));
            let Some(round) = round else {
                let may_begin = |at: &usize| match kind {
                    // To spare states, the uploads come before two disks go, and all else afterwards.
                    _ if self.change == Change::LoseTwo
                        && state.has_struck != matches!(kind, Kind::Question | Kind::Fill) =>
                    {
                        false
                    }
                    Kind::Question => true,
                    Kind::Fill => self.fills != Fills::No && !self.is_other_cell(*at),
                    _ => state.uploaded == kind as u8 && state.uploaded < self.uploads,
                };
                let serving = self.running(state).filter(|at| self.serves(state, *at));
                serving.filter(may_begin).for_each(|at| add(RoundStep::BeginsAt(at)));
                continue;
            };
            let twins = self.twins(state, round.layout, round.at.into()).filter(|twin| {
                let has_layout = state.relays[*twin].disk.layout == round.layout;
                self.serves(state, *twin) && (has_layout || !self.keeps(Without::SameLayout))
            });
            if self.compares_late && matches!(round.stage, Stage::Asked | Stage::Giving) {
                for twin in self.twins(state, round.layout, round.at.into()) {
                    add(RoundStep::IsOfferedTo(twin));
                    add(RoundStep::IsComparedBy(twin));
                }
            }
            match round.stage {
                Stage::Compared { .. } => add(RoundStep::DigestComes),
                Stage::Asked => twins.for_each(|twin| add(RoundStep::IsCheckedBy(twin))),
                Stage::Checked { twin: first, ground, .. } => {
                    add(RoundStep::IsAnswered);
                    let is_sure = state.relays[usize::from(round.at)].is_sure;
                    if ground == Ground::Half || (ground == Ground::SureTwin && !is_sure) {
                        let others = twins.filter(|twin| *twin != usize::from(first));
                        others.for_each(|twin| add(RoundStep::IsCheckedBy(twin)));
                    }
                }
                Stage::Giving => twins.for_each(|twin| {
                    add(RoundStep::IsTakenBy(twin));
                    (!self.keeps(Without::TwinsTakeAll)).then(|| add(RoundStep::IsRefusedBy(twin)));
                }),
                Stage::Held => {
                    let is_synced = round.sent & !state.relays[usize::from(round.at)].disk.has == 0;
                    (is_synced || !self.keeps(Without::OwnSync)).then(|| add(RoundStep::Ends));
                }
            }
        }
    }

    pub fn move_round(&self, state: &mut State, kind: Kind, step: RoundStep) {
        state.rounds[kind as usize] = match (step, state.rounds[kind as usize]) {
            (RoundStep::BeginsAt(at), _) => Some(self.begin(state, kind, at)),
            (_, None) => None,
            (RoundStep::IsCheckedBy(twin), Some(round)) => Some(self.check(state, round, twin)),
            (RoundStep::IsAnswered, Some(round)) => Some(self.answer(state, round)),
            (RoundStep::IsTakenBy(twin), Some(round)) => {
                self.reply(state, round, twin, round.sent);
                Some(Round { stage: Stage::Held, ..round })
            }
            (RoundStep::IsRefusedBy(_), Some(round)) => Some(Round { stage: Stage::Held, ..round }),
            (RoundStep::IsOfferedTo(twin), Some(round)) => {
                state.relays[twin].has |= round.sent;
                Some(round)
            }
            (RoundStep::IsComparedBy(twin), Some(round)) => Some(self.compare(state, round, twin)),
            (RoundStep::DigestComes, Some(round)) => self.take_digest(state, round),
            (RoundStep::Ends, Some(round)) => {
                (state.is_stale, state.promised) = (round.must != 0, state.promised | round.sent);
                state.promised &= !(GENERATION_FILLED | WRITTEN_OFF);
                (kind == Kind::Fill).then(|| self.count_filled(state, round));
                None
            }
        };
    }

    fn begin(&self, state: &mut State, kind: Kind, at: usize) -> Round {
        let relay = &mut state.relays[at];
        let (at, layout, stage) = (at as u8, relay.disk.layout, Stage::Giving);
        let round = Round { at, layout, stage, sent: 0, must: 0, started: 0, filled_with: 0 };
        let sent = match kind {
            Kind::Question => {
                let (sent, must, filled_with) = (relay.has, state.promised, relay.filled_with);
                return Round { stage: Stage::Asked, sent, must, filled_with, ..round };
            }
            Kind::Fill if self.fills == Fills::OfAcknowledged => (1 << state.uploaded) - 1,
            Kind::Fill => 0,
            Kind::FirstUpload | Kind::SecondUpload => {
                state.uploaded += 1;
                1 << kind as u8
            }
        };
        relay.has |= sent;
        Round { sent, ..round }
    }

    fn check(&self, state: &mut State, round: Round, twin: usize) -> Round {
        self.reply(state, round, twin, 0);
        let (relay, source) = (state.relays[usize::from(round.at)], state.relays[twin]);
        let is_fit = self.may_rely_on(relay, source) || !self.keeps(Without::FitTwinsForAnswer);
        let is_filled = round.filled_with & relay.filled_with & 1 << twin != 0;
        let (before, ground) = match round.stage {
            Stage::Checked { theirs, .. } if is_fit => (theirs, Ground::Whole),
            Stage::Checked { theirs, .. } => (theirs, Ground::None),
            _ if is_filled => (0, Ground::Whole),
            _ if source.is_sure || !self.keeps(Without::TwinsDoubt) => (0, Ground::SureTwin),
            _ => (0, if is_fit { Ground::Half } else { Ground::None }),
        };
        let stage = Stage::Checked { twin: twin as u8, theirs: before | source.has, ground };
        Round { stage, filled_with: 0, ..round }
    }

    fn answer(&self, state: &mut State, round: Round) -> Round {
        let Stage::Checked { twin, theirs, ground } = round.stage else { return round };
        let twin = state.relays[usize::from(twin)];
        let relay = &mut state.relays[usize::from(round.at)];
        relay.has |= if self.keeps(Without::Pull) { theirs } else { 0 };
        let has_sure_twin =
            ground == Ground::SureTwin || (twin.is_sure && !self.keeps(Without::DoubtAsOfReply));
        let is_sure = relay.is_sure || !self.keeps(Without::OwnDoubt);
        let has_gap = (self.change, round.layout) == (Change::LoseTwo, 1)
            && relay.has & GENERATION_FILLED == 0
            && self.keeps(Without::NewGeneration);
        let has_gap = has_gap || relay.has & WRITTEN_OFF != 0;
        let is_current = (ground == Ground::Whole || (has_sure_twin && is_sure)) && !has_gap;

        let sent = relay.has;
        let is_own = sent == round.sent || !self.keeps(Without::RoundAfterPull);
        let is_held = (sent == theirs && is_own) || !self.keeps(Without::GivingBack);
        let stage = if is_held { Stage::Held } else { Stage::Giving };
        Round { stage, sent, must: if is_current { round.must & !sent } else { 0 }, ..round }
    }

    fn compare(&self, state: &mut State, round: Round, twin: usize) -> Round {
        self.keeps(Without::SyncBeforeLateDigest).then(|| self.reply(state, round, twin, 0));
        let twin = state.relays[twin];
        Round { stage: Stage::Compared { theirs: twin.has, is_sure: twin.is_sure }, ..round }
    }

    /// If it differs, the round goes on as though it had not come, which the other steps cover.
    fn take_digest(&self, state: &State, round: Round) -> Option<Round> {
        let Stage::Compared { theirs, is_sure } = round.stage else { return Some(round) };
        let relay = state.relays[usize::from(round.at)];
        let is_level = match self.keeps(Without::EqualityOfLateDigest) {
            true => relay.has == theirs,
            false => theirs & !relay.has == 0,
        };
        let must = if is_sure && relay.is_sure { round.must & !relay.has } else { 0 };
        // An answer shows all that the mailbox has by now.
        let sent = if round.must == 0 { round.sent } else { relay.has };
        is_level.then_some(Round { stage: Stage::Held, sent, must, ..round })
    }

    fn reply(&self, state: &mut State, round: Round, twin: usize, goods: u8) {
        state.relays[usize::from(round.at)].vouches_for &= 1 << twin;
        let twin = &mut state.relays[twin];
        (twin.has, twin.vouches_for) = (twin.has | goods, twin.vouches_for & 1 << round.at);
        twin.disk.has |= if self.keeps(Without::TwinsSync) { twin.has } else { 0 };
    }

    /// A fill holds for a pair of twins, until either starts. It counts only if the guardian's link is younger than both.
    fn count_filled(&self, state: &mut State, round: Round) {
        let at = usize::from(round.at);
        if (self.change, round.layout) == (Change::LoseTwo, 1) {
            state.relays[at].has |= GENERATION_FILLED;
        }
        for twin in self.twins(state, round.layout, at).filter(|it| round.started & 1 << it == 0) {
            let (ours, theirs) = (state.relays[at], state.relays[twin]);
            if !(ours.is_sure && theirs.is_sure) && theirs.disk.layout == round.layout {
                state.relays[at].filled_with |= 1 << twin;
                state.relays[twin].filled_with |= 1 << at;
            }
        }
    }
}
