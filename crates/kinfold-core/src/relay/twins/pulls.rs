//! Taking all that a twin holds of one mailbox. A comparison is one such **pull** in each direction.
//!
//! A pull is one or more passes. In each, this relay says what it holds, and the twin sends the rest. The first
//! is quick: it takes an unknown tip to be ahead, and leaves the shelves out. If that was not enough, a thorough
//! one follows. A commit changes which statements are kept, so a pass that brings one is not the last.

use super::rounds::Progress;
use super::wire::{End, Goods, Holds, TwinMessage, Want};
use super::{State, TwinLane, TwinLink};
use crate::journal::Journal;
use crate::limits::{ITEMS_MAX, TWIN_PULLS_MAX, TWIN_SHELVES_MAX};
use crate::relay::mailbox::{Fate, Replica, Share};
use crate::rows::Rows;
use crate::statement::Section;
use crate::{JournalId, Result, Time};

pub(super) struct Pull {
    pub lane: TwinLane,
    pass: Pass,
    /// This relay's last round that began before it did.
    after: u64,
    /// The twin's last round that came before it began, if that waits for it.
    owed: Option<u64>,
    /// Set if another has been asked for since it began: what that one owes.
    next: Option<Option<u64>>,
}

#[derive(Clone, Copy)]
struct Pass {
    number: u64,
    depth: Depth,
    /// The commits that the mailbox held when it began.
    chain: u64,
    fate: Fate,
}

#[derive(Clone, Copy, PartialEq)]
enum Depth {
    Quick,
    Thorough,
}

/// What follows a pass.
enum Step {
    Pass(Depth, TwinLane),
    Done,
    GiveUp,
}

impl TwinLink {
    /// Begins a pull, at once or after the one that runs. The twin's round that is `owed` is told when it ends.
    pub(super) fn pull(
        &self,
        id: JournalId,
        owed: Option<u64>,
        lane: TwinLane,
        now: Time,
    ) -> Result<()> {
        let pass = self.with_state(|_, state| {
            let (number, after) = (state.next_number(), state.rounds.last_begun());
            let pulls = &mut state.twins.get_mut(&self.site)?.pulls;
            if let Some(running) = pulls.get_mut(&id) {
                running.next = Some(owed.max(running.next.flatten()));
                return None;
            }
            let pass = Pass::new(number, Depth::Quick);
            (pulls.len() < TWIN_PULLS_MAX).then_some(())?;
            pulls.insert(id, Pull { lane, pass, after, owed, next: None });
            Some(pass)
        });
        pass.flatten().map_or(Ok(()), |pass| self.send_want(id, pass, now))
    }

    pub(super) fn on_page(
        &self,
        (id, number): (JournalId, u64),
        goods: Goods,
        end: Option<End>,
        now: Time,
    ) -> Result<()> {
        let relay = &self.relay;
        if self.with_pull(id, number, |_| ()).is_some() {
            let take = |goods: Goods, share| {
                relay.locked(id, |mailbox| mailbox.take_from_twin(relay, (goods, share), now))
            };
            let fate = take(goods, Share::Part)?;
            let pass = self.with_pull(id, number, |Pull { pass, .. }| {
                pass.fate = pass.fate.max(fate);
                *pass
            });
            if let Some((pass, end)) = pass.zip(end) {
                let judge = |_: &mut _, it: &mut Replica| pass.judge(it, &end, self.lane);
                let mut step = relay.look_into(id, now, judge)?.unwrap_or(Step::GiveUp);
                if let (Step::Done, End::Sent { slip, .. }) = (&step, &end)
                    && take(Goods { messages: &[], slip }, Share::Last)? == Fate::Dropped
                {
                    step = Step::GiveUp;
                }
                self.go_on((id, number), step, now)?;
            }
        }
        if self.lane == TwinLane::Bulk {
            self.send(&TwinMessage::Got { bytes: super::gifts::weight_bytes(goods) });
        }
        Ok(())
    }

    fn send_want(&self, id: JournalId, pass: Pass, now: Time) -> Result<()> {
        let want = self.relay.look_into(id, now, |_, replica| pass.want(replica))?;
        let is_sent = want.and_then(|want| {
            self.with_twin(|twin| {
                let pull = twin.pulls.get_mut(&id).filter(|it| it.pass.number == pass.number)?;
                pull.pass.chain = want.chain;
                let lane = pull.lane;
                twin.is_greeted(lane).then(|| twin.send(lane, &TwinMessage::Want(want)))
            })?
        });
        is_sent.map_or_else(|| self.go_on((id, pass.number), Step::GiveUp, now), Ok)
    }

    fn go_on(&self, (id, number): (JournalId, u64), step: Step, now: Time) -> Result<()> {
        // Even if this link has ended meanwhile, or nothing would ever end the pull.
        let Some(twins) = &self.relay.twins else { return Ok(()) };
        let mut state = twins.state();
        let next_number = state.next_number();
        let State { twins, rounds, .. } = &mut *state;
        let Some(twin) = twins.get_mut(&self.site) else { return Ok(()) };
        let Some(pull) = twin.pulls.get_mut(&id).filter(|it| it.pass.number == number) else {
            return Ok(());
        };
        if let Step::Pass(depth, lane) = step {
            (pull.pass, pull.lane) = (Pass::new(next_number, depth), lane);
            let pass = pull.pass;
            drop(state);
            return self.send_want(id, pass, now);
        }
        let Some(Pull { after, owed, next, .. }) = twin.pulls.remove(&id) else { return Ok(()) };
        if let Step::Done = step {
            if let Some(round) = owed {
                twin.tell_once_synced(&self.relay, Holds { round, id, is_equal: false });
            }
            rounds.advance(id, self.site, Progress { given: 0, taken: after });
        }
        // What it owes must not reach a later link, so the lock is held until the next one is noted.
        let Some(owed) = next else { return Ok(()) };
        let (pass, after) = (Pass::new(next_number, Depth::Quick), rounds.last_begun());
        twin.pulls.insert(id, Pull { lane: TwinLane::Rounds, pass, after, owed, next: None });
        drop(state);
        self.send_want(id, pass, now)
    }

    fn with_pull<T>(
        &self,
        id: JournalId,
        number: u64,
        work: impl FnOnce(&mut Pull) -> T,
    ) -> Option<T> {
        let is_it = |pull: &&mut Pull| (pull.pass.number, pull.lane) == (number, self.lane);
        self.with_twin(|twin| twin.pulls.get_mut(&id).filter(is_it).map(work))?
    }
}

impl Pass {
    fn new(number: u64, depth: Depth) -> Self {
        Self { number, depth, chain: 0, fate: Fate::Taken }
    }

    fn want(self, replica: &mut Replica) -> Result<Want> {
        let digest = replica.twin_digest()?;
        let Replica { journal, rows, .. } = replica;
        let (holding, shelves) = match self.depth {
            Depth::Quick => (journal.holding_to_ask(), None),
            Depth::Thorough => (journal.exact_holding(rows)?, Some(shelf_sums(journal, rows)?)),
        };
        let recent = journal.root.recent.iter().take(ITEMS_MAX).map(|item| item.id).collect();
        let (id, chain) = (journal.id, journal.root.chain);
        Ok(Want { id, pull: self.number, digest, chain, holding, recent, shelves })
    }

    fn judge(self, replica: &mut Replica, end: &End, lane: TwinLane) -> Result<Step> {
        let Replica { journal, rows, .. } = replica;
        let (holding, shelved) = match end {
            End::Sent { holding, shelved, .. } => (holding, *shelved),
            End::Equal => return Ok(Step::Done),
            End::TooLarge if lane == TwinLane::Rounds => {
                return Ok(Step::Pass(self.depth, TwinLane::Bulk));
            }
            End::TooLarge | End::Failed => return Ok(Step::GiveUp),
        };
        let again = Step::Pass(Depth::Thorough, lane);
        Ok(match (self.fate, self.depth) {
            (Fate::Dropped, _) => Step::GiveUp,
            _ if journal.root.chain != self.chain => again,
            (Fate::Taken, Depth::Thorough) => Step::Done,
            // Two halted chains have nothing in common from where they part.
            (Fate::Early, Depth::Thorough) if journal.root.halted => Step::Done,
            (Fate::Early, Depth::Thorough) => Step::GiveUp,
            (Fate::Taken, Depth::Quick)
                if shelved == journal.root.shelved
                    && journal.not_held(rows, &holding.heads)?.is_empty() =>
            {
                Step::Done
            }
            (_, Depth::Quick) => again,
        })
    }
}

/// The sections that are on shelves, the oldest first.
pub(super) fn shelves(journal: &Journal) -> impl Iterator<Item = Section> + use<> {
    (Section::of(0).0..journal.first_recent().0).map(Section)
}

pub(super) fn shelf_sum(journal: &Journal, rows: &mut Rows, section: Section) -> Result<u64> {
    Ok(journal.items(rows, section)?.iter().fold(0, |sum, item| sum.wrapping_add(item.id)))
}

fn shelf_sums(journal: &Journal, rows: &mut Rows) -> Result<Vec<u64>> {
    shelves(journal).take(TWIN_SHELVES_MAX).map(|it| shelf_sum(journal, rows, it)).collect()
}
