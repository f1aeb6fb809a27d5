//! Taking all that a twin holds of one mailbox. A comparison is one such **pull** in each direction.
//!
//! A pull is one or more passes. In each, this relay says what it holds, and the twin sends the rest. The first
//! is quick: it takes an unknown tip to be ahead, and leaves the shelves out. If that was not enough, a thorough
//! one follows. A commit changes which statements are kept, so a pass that brings one is not the last.

use super::catching_up::Pulled;
use super::offers::Reply;
use super::wire::{End, Goods, Holds, TwinMessage, Want};
use super::{Certainty, Peer, State, TwinLane, TwinLink};
use crate::journal::Journal;
use crate::limits::{ITEMS_MAX, TWIN_PULLS_MAX, TWIN_SHELVES_MAX};
use crate::relay::mailbox::{Fate, Replica, Share};
use crate::rows::Rows;
use crate::statement::Section;
use crate::{JournalId, Result, Time};

const INTERRUPTED: Step = Step::End(Pulled::Interrupted);

pub(super) struct Pull {
    pub lane: TwinLane,
    pass: Pass,
    /// This relay's last round that began before it did, and the tour that ran by then.
    after: u64,
    tour: Option<u64>,
    /// The twin's last round that came before it began, if that waits for it.
    owed: Option<u64>,
    /// Set if another has been asked for since it began: what that one owes.
    next: Option<Option<u64>>,
}

/// Who wants a pull.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Cause {
    /// A round of this relay's own.
    Round,
    /// This round of the twin's, which is told when the pull has ended.
    Offer(u64, TwinLane),
    Tour,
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
    End(Pulled),
}

impl State {
    fn begin_pull(
        &mut self,
        peer: Peer,
        id: JournalId,
        owed: Option<u64>,
        lane: TwinLane,
    ) -> Option<Pass> {
        let (pass, after) = (Pass::new(self.next_number(), Depth::Quick), self.rounds.last_begun());
        let twin = self.peer(peer)?;
        let tour = twin.catching_up.tour.as_ref().map(|tour| tour.number);
        twin.pulls.insert(id, Pull { lane, pass, after, tour, owed, next: None });
        self.counts.pulls += 1;
        Some(pass)
    }
}

impl TwinLink {
    /// Begins a pull, at once or after the one that runs.
    pub(super) fn pull(&self, id: JournalId, cause: Cause, now: Time) -> Result<()> {
        let (owed, lane) = match cause {
            Cause::Round => (None, TwinLane::Rounds),
            Cause::Offer(round, lane) => (Some(round), lane),
            Cause::Tour => (None, TwinLane::Bulk),
        };
        // A tour outlasts the link that moves it on, and counts on this pull.
        let Some(twins) = &self.relay.twins else { return Ok(()) };
        let mut state = twins.state();
        let is_wanted = cause == Cause::Tour || self.end().is_none();
        let Some(twin) = state.peer(self.peer).filter(|_| is_wanted) else {
            return Ok(());
        };
        if let Some(running) = twin.pulls.get_mut(&id) {
            running.next = Some(owed.max(running.next.flatten()));
            return Ok(());
        }
        let has_room = twin.pulls.len() < TWIN_PULLS_MAX || cause == Cause::Tour;
        let pass = has_room.then(|| state.begin_pull(self.peer, id, owed, lane)).flatten();
        drop(state);
        pass.map_or(Ok(()), |pass| self.send_want(id, pass, now))
    }

    pub(super) fn on_page(
        &self,
        (id, number): (JournalId, u64),
        goods: Goods,
        end: Option<(End, Certainty)>,
        now: Time,
    ) -> Result<()> {
        let relay = &self.relay;
        let is_wanted =
            self.with_pull(id, number, |_| ()).is_some() && self.admits(goods.messages.len());
        if is_wanted && relay.awaits_haul_of(goods) {
            self.go_on((id, number), (INTERRUPTED, Certainty::Damaged), now)?;
        } else if is_wanted {
            let take = |goods: Goods, share| {
                relay.locked(id, |mailbox| mailbox.take_from_twin(relay, (goods, share), now))
            };
            let fate = take(goods, Share::Part)?;
            let pass = self.with_pull(id, number, |Pull { pass, .. }| {
                pass.fate = pass.fate.max(fate);
                *pass
            });
            if let Some((pass, (end, certainty))) = pass.zip(end) {
                let judge = |_: &mut _, it: &mut Replica| pass.judge(it, &end, self.lane);
                let mut step = relay.look_into(id, now, judge)?.unwrap_or(INTERRUPTED);
                if let (Step::End(Pulled::All), End::Sent { slip, .. }) = (&step, &end)
                    && take(Goods { messages: &[], slip }, Share::Last)? == Fate::Dropped
                {
                    step = Step::End(Pulled::Part);
                }
                relay.locked(id, |mailbox| mailbox.save_or_forget(relay, now))?;
                if matches!(step, Step::End(_)) {
                    self.let_pass(id);
                }
                self.go_on((id, number), (step, certainty), now)?;
            }
        }
        if self.lane == TwinLane::Bulk {
            self.send(&TwinMessage::Got { bytes: super::gifts::weight_bytes(goods) });
        }
        Ok(())
    }

    fn send_want(&self, id: JournalId, pass: Pass, now: Time) -> Result<()> {
        let want = self.relay.look_into(id, now, |_, replica| pass.want(replica))?;
        let is_sent = want.zip(self.relay.twins.as_ref()).and_then(|(want, twins)| {
            let mut state = twins.state();
            let twin = state.peer(self.peer)?;
            let pull = twin.pulls.get_mut(&id).filter(|it| it.pass.number == pass.number)?;
            pull.pass.chain = want.chain;
            let lane = pull.lane;
            let has_room = lane == TwinLane::Rounds || !self.relay.is_disk_full();
            (has_room && twin.is_greeted(lane)).then(|| twin.send(lane, &TwinMessage::Want(want)))
        });
        let give_up = || self.go_on((id, pass.number), (INTERRUPTED, Certainty::Damaged), now);
        is_sent.map_or_else(give_up, Ok)
    }

    /// `certainty` is the twin's, during the pass that has ended.
    fn go_on(
        &self,
        (id, number): (JournalId, u64),
        (step, certainty): (Step, Certainty),
        now: Time,
    ) -> Result<()> {
        // Even if this link has ended meanwhile, or nothing would ever end the pull.
        let Some(twins) = &self.relay.twins else { return Ok(()) };
        let mut state = self.relay.reviewed_state(twins);
        let next_number = state.next_number();
        let Some(twin) = state.peer(self.peer) else { return Ok(()) };
        let Some(pull) = twin.pulls.get_mut(&id).filter(|it| it.pass.number == number) else {
            return Ok(());
        };
        let next = match step {
            Step::Pass(depth, lane) => {
                (pull.pass, pull.lane) = (Pass::new(next_number, depth), lane);
                Some(pull.pass)
            }
            Step::End(pulled) => self.end_pull(&mut state, id, (pulled, certainty), now),
        };
        drop(state);
        next.map_or(Ok(()), |pass| self.send_want(id, pass, now))
    }

    /// Returns the first pass of the next one, if another has been asked for.
    fn end_pull(
        &self,
        state: &mut State,
        id: JournalId,
        (pulled, certainty): (Pulled, Certainty),
        now: Time,
    ) -> Option<Pass> {
        // Room may come back, so that shows nothing of the mailbox.
        let is_for_room = pulled == Pulled::Part && self.relay.is_disk_full();
        let pulled = if is_for_room { Pulled::Interrupted } else { pulled };
        let twin = state.peer(self.peer)?;
        let Pull { after, tour, owed, next, .. } = twin.pulls.remove(&id)?;
        if let Some(round) = owed.filter(|_| pulled == Pulled::All) {
            twin.tell_once_synced(&self.relay, Reply::Holds(Holds { round, id, equal: None }));
            state.note_offered_goods(&self.relay, (self.site, round), id, now);
        }
        match (pulled, self.peer) {
            (Pulled::All, Peer::Twin(site)) => state.note_taken(id, site, after, certainty),
            (Pulled::Part, Peer::Twin(site)) => state.note_withheld(id, site, after),
            _ => {}
        }
        state.counts.failed_pulls += u64::from(pulled != Pulled::All);
        let next = next.and_then(|owed| state.begin_pull(self.peer, id, owed, TwinLane::Rounds));
        // A twin that has lost the mailbox meanwhile no longer has what the tour came for.
        let pulled = if certainty == Certainty::Damaged { Pulled::Interrupted } else { pulled };
        if tour.is_some_and(|tour| state.note_pulled((self.peer, tour), id, pulled)) {
            state.note_damage(id, self.relay.tick());
        }
        next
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
            End::Equal => return Ok(Step::End(Pulled::All)),
            End::TooLarge if lane == TwinLane::Rounds => {
                return Ok(Step::Pass(self.depth, TwinLane::Bulk));
            }
            End::TooLarge | End::Failed => return Ok(Step::End(Pulled::Part)),
        };
        let again = Step::Pass(Depth::Thorough, lane);
        Ok(match (self.fate, self.depth) {
            (Fate::Dropped, _) => Step::End(Pulled::Part),
            _ if journal.root.chain != self.chain => again,
            (Fate::Taken, Depth::Thorough) => Step::End(Pulled::All),
            // Two halted chains have nothing in common from where they part.
            (Fate::Early, Depth::Thorough) if journal.root.halted => Step::End(Pulled::All),
            (Fate::Early, Depth::Thorough) => Step::End(Pulled::Part),
            (Fate::Taken, Depth::Quick)
                if shelved == journal.root.shelved
                    && journal.not_held(rows, &holding.heads)?.is_empty() =>
            {
                Step::End(Pulled::All)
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
