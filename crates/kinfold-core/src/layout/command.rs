//! An operator's command: locking the relays, and signing one layout after another until its goal is reached.
//!
//! It keeps nothing on a disk. All that it needs is in the layout and the relays' pledges, so it may be killed at any
//! time and run again, on any machine.

use std::collections::{BTreeMap, BTreeSet};

use super::plan::refuse;
use super::{
    Ballot, Change, Layout, Move, Partition, Plan, Pledge, Post, Reply, Request, Staffing, Stage,
};
use crate::crypto::SigningSecret;
use crate::{Arrival, Cell, CellFigures, Certainty, Error, PeerKey, Result};

/// How long a command waits for relays that it cannot do without, and for how long partitions are [`Stage::Leaving`].
const PATIENCE_MS: u64 = 10_000;

/// What a command is for.
#[derive(Clone, Debug)]
pub enum Goal {
    /// The service has these relays.
    Staff(Staffing),
    /// These partitions are in this cell.
    Move(BTreeSet<Partition>, Cell),
    /// The cells have equal shares, but for these, which have none.
    Balance(BTreeSet<Cell>),
    /// Each partition has a new generation, which is higher than this.
    Renew(u64),
    /// The service awaits the imports of these old relays, or has done so.
    Await(BTreeSet<PeerKey>),
    /// It awaits this one no longer. If it did, each partition has a new generation.
    StopAwaiting(PeerKey),
}

/// Send its [`request`](Self::request) to all its [`relays`](Self::relays), and let it [`hear`](Self::hear) the replies
/// that come within a few seconds. Repeat that until it is done or fails.
pub struct Command {
    goal: Goal,
    secret: SigningSecret,
    ballot: Ballot,
    /// The operator's own layout, and the highest that it has met.
    first: Layout,
    layout: Layout,
    /// The last that the twins of each new relay are known to have synced.
    settled: Layout,
    phase: Phase,
    since_ms: Option<u64>,
    /// Since when a relay of a move's new cell has not found a word that the former has left in its bucket.
    wordless_ms: Option<u64>,
    /// Why it has withdrawn that move.
    refusal: Option<Error>,
}

/// What follows one set of replies.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Step {
    /// Ask again at once.
    Next,
    /// Ask again after a short pause. This says what for.
    Wait(String),
    /// The goal is reached.
    Done,
}

#[derive(Clone, PartialEq)]
enum Phase {
    Locking,
    /// It has the relays note a change of an earlier command, and then locks them again.
    Finishing(Change),
    Noting(Change),
    /// It has the lock, and has signed nothing of its own.
    Locked,
    Signed,
}

type Replies = BTreeMap<PeerKey, Reply>;

impl Command {
    /// `secret` must be the signer of `layout`, and `run` random.
    pub fn new(goal: Goal, layout: Layout, secret: SigningSecret, run: u32) -> Result<Self> {
        if PeerKey(secret.public()) != layout.signer() {
            return refuse("this is not the key that signs the service's layouts".into());
        }
        let (first, settled, ballot) = (layout.clone(), layout.clone(), Ballot { count: 1, run });
        Ok(Self {
            goal,
            secret,
            ballot,
            first,
            layout,
            settled,
            phase: Phase::Locking,
            since_ms: None,
            wordless_ms: None,
            refusal: None,
        })
    }

    /// The layout for the operator to keep, and to give to new relays. It holds even if the command fails.
    pub fn settled(&self) -> &Layout {
        &self.settled
    }

    /// Why it has withdrawn its own move, if it has. Running it again would change nothing.
    pub fn refusal(&self) -> Option<&Error> {
        self.refusal.as_ref()
    }

    /// Whom to ask. A relay whose address is to change is there twice.
    pub fn relays(&self) -> Vec<Post> {
        let mut posts = Vec::from_iter(self.layout.relays().iter().cloned());
        for planned in self.staffing().iter().flat_map(|it| &it.relays) {
            let post =
                self.layout.relay_with(planned.key).filter(|it| it.address != planned.address);
            posts.extend(post.map(|it| Post { address: planned.address.clone(), ..it.clone() }));
        }
        posts
    }

    /// What to send each of them.
    pub fn request(&self) -> Request {
        let change = match &self.phase {
            Phase::Finishing(change) | Phase::Noting(change) => Some(change.clone()),
            _ => None,
        };
        Request { layout: self.layout.clone(), ballot: self.ballot, change }
    }

    /// Takes the replies to the last request, by the own keys of their relays.
    pub fn hear(&mut self, replies: &Replies, now_ms: u64) -> Result<Step> {
        let is_late = *self.since_ms.get_or_insert(now_ms) + PATIENCE_MS <= now_ms;
        if self.is_overtaken(replies)? {
            let why = "another command has taken the lock on the layout, so this one has stopped";
            let goes_on = self.phase == Phase::Locking && !is_late;
            return goes_on.then_some(Step::Next).ok_or(Error::Refused(why.into()));
        }
        let missing = self.missing(replies).join(", ");
        if !missing.is_empty() {
            if let (Phase::Locking, Some(staffing)) = (&self.phase, self.staffing()) {
                staffing.plan_after(&self.layout)?;
            }
            // A move that has begun waits for as long as it takes.
            let must_end = is_late && (self.phase == Phase::Locking || self.staffing().is_some());
            return match must_end {
                true => Err(Error::Io(format!(
                    "{missing} must answer before the layout can change. Run this again once that is so"
                ))),
                false => Ok(Step::Wait(format!("Waiting for {missing}."))),
            };
        }
        let next = match self.phase.clone() {
            Phase::Locking => {
                self.settled = self.layout.clone();
                let unfinished = Pledge::unfinished(replies.values().map(|it| &it.kept.pledge));
                unfinished.cloned().map_or(Phase::Locked, Phase::Finishing)
            }
            Phase::Finishing(change) => self.sign(change).map(|()| Phase::Locking)?,
            Phase::Noting(change) => self.sign(change).map(|()| Phase::Signed)?,
            Phase::Locked | Phase::Signed => {
                self.settled = self.layout.clone();
                self.refusal.clone().map_or(Ok(()), Err)?;
                let (number, plan) = match self.decide(replies, is_late)? {
                    Ok(plan) => (self.next_number(), plan),
                    Err(Step::Wait(_)) if self.refuses_move(replies, now_ms) => {
                        (self.next_number(), self.layout.with_move(None))
                    }
                    Err(step) => return Ok(step),
                };
                Phase::Noting(Change { follows: self.layout.digest(), number, plan })
            }
        };
        (self.phase, self.since_ms, self.wordless_ms) = (next, Some(now_ms), None);
        Ok(Step::Next)
    }

    /// Whether to withdraw the move, since its new cell has no room, or could not read the former's large values.
    fn refuses_move(&mut self, replies: &Replies, now_ms: u64) -> bool {
        let Some(moving) = self.layout.moving() else { return false };
        if let Some(post) = first_full(&self.layout, moving, replies) {
            self.refusal = Some(Error::Refused(format!(
                "{} has no room for partitions {moving}. The move is withdrawn: free its disk, raise \
                 `total_bytes_max` in cell {}, or move fewer",
                post.name, moving.to
            )));
            return true;
        }
        let word_of = |post: &Post| Some(replies.get(&post.key)?.has_word);
        let is_left = self.layout.relays_of(moving.from).any(|it| word_of(it) == Some(Some(true)));
        let lacks = |post: &&Post| word_of(post).is_some_and(|it| it != Some(true));
        let post = self.layout.relays_of(moving.to).find(lacks).filter(|_| is_left);
        self.wordless_ms = post.map(|_| self.wordless_ms.unwrap_or(now_ms));
        let is_late = self.wordless_ms.is_some_and(|it| it + PATIENCE_MS <= now_ms);
        self.refusal = post.filter(|it| is_late || word_of(it) == Some(None)).map(|post| {
            Error::Refused(format!(
                "{} does not reach the bucket of cell {}, and so could not read its large values. The move is \
                 withdrawn: give all cells the same bucket",
                post.name, moving.from
            ))
        });
        self.refusal.is_some()
    }

    /// Whether any relay has a later layout or a higher lock. If so, the next request takes account of those.
    fn is_overtaken(&mut self, replies: &Replies) -> Result<bool> {
        let before = (self.layout.digest(), self.ballot);
        for (key, Reply { kept, .. }) in replies {
            if kept.layout.is_later_than(&self.layout) {
                self.layout = kept.layout.clone();
            } else if kept.layout != self.layout && !self.layout.is_later_than(&kept.layout) {
                let name = kept.layout.relay_with(*key).map_or("", |it| &it.name);
                return Err(Error::Refused(format!(
                    "relay {name} has a layout {} that does not go with this one",
                    kept.layout.number()
                )));
            }
            if kept.pledge.lock > self.ballot {
                self.ballot.count = kept.pledge.lock.count.saturating_add(1);
            }
        }
        Ok(before != (self.layout.digest(), self.ballot))
    }

    /// The relays without which the present phase cannot end.
    fn missing(&self, replies: &Replies) -> Vec<&str> {
        let needs_all = match self.phase {
            Phase::Locking => true,
            Phase::Locked | Phase::Signed => {
                self.staffing().is_some() || matches!(self.goal, Goal::Await(_))
            }
            Phase::Finishing(_) | Phase::Noting(_) => false,
        };
        let mut missing = if needs_all { self.absent(replies) } else { BTreeSet::new() };
        let is_lost = |cell: &Cell| self.staffing().is_some_and(|it| it.lost.contains(cell));
        for cell in self.layout.busy_cells().into_iter().filter(|cell| !is_lost(cell)) {
            let silent = self.layout.relays_of(cell).filter(|it| !replies.contains_key(&it.key));
            let silent = Vec::from_iter(silent.map(|post| post.name.as_str()));
            missing.extend(silent.iter().filter(|_| silent.len() > 1));
        }
        missing.into_iter().collect()
    }

    /// The relays of cells that have not replied, but for those that the command removes, has added, or moves in a cell
    /// that holds nothing.
    fn absent(&self, replies: &Replies) -> BTreeSet<&str> {
        let busy = self.layout.busy_cells();
        let is_excused = |staffing: &Staffing, post: &Post| {
            let planned = staffing.relays.iter().find(|it| it.key == post.key);
            let known = self.first.relay_with(post.key);
            let is_busy = post.cell.is_some_and(|cell| busy.contains(&cell));
            planned.zip(known).is_none_or(|(it, known)| !is_busy && it.address != known.address)
        };
        let is_absent = |post: &&Post| {
            post.cell.is_some()
                && !replies.contains_key(&post.key)
                && !self.staffing().is_some_and(|it| is_excused(it, post))
        };
        self.layout.relays().iter().filter(is_absent).map(|it| it.name.as_str()).collect()
    }

    fn sign(&mut self, Change { number, plan, .. }: Change) -> Result<()> {
        self.layout = Layout::sign(number, plan, self.layout.service(), &self.secret)?;
        Ok(())
    }

    fn staffing(&self) -> Option<&Staffing> {
        if let Goal::Staff(staffing) = &self.goal { Some(staffing) } else { None }
    }

    fn next_number(&self) -> u64 {
        match &self.goal {
            Goal::Staff(staffing) => staffing.number_after(&self.layout),
            // A generation is a layout's number, so the next loss raises it again.
            Goal::Renew(above) => self.layout.number().max(*above).saturating_add(1),
            _ => self.layout.number() + 1,
        }
    }

    /// The next plan, or else what to do without one.
    fn decide(&self, replies: &Replies, is_late: bool) -> Result<Result<Plan, Step>> {
        let (layout, all) = (&self.layout, self.layout.cells());
        let check = |cell: &Cell| match all.contains(cell) {
            true => Ok(()),
            false => refuse(format!("the service has no cell {cell}")),
        };
        let unless_present = |plan| if plan == *layout.plan() { Err(Step::Done) } else { Ok(plan) };
        let wanted = match &self.goal {
            Goal::Staff(_) | Goal::Renew(_) if self.phase == Phase::Signed => {
                return Ok(Err(Step::Done));
            }
            Goal::Renew(_) => return Ok(Ok(layout.renewed(self.next_number()))),
            Goal::Await(keys) => return Ok(unless_present(layout.awaiting(keys))),
            Goal::StopAwaiting(key) => return layout.not_awaiting(*key).map(unless_present),
            Goal::Staff(staffing) => {
                let plan = staffing.plan_after(layout)?;
                check_twins(staffing, layout, replies)?;
                if let Some(why) = why_still_needed(staffing, layout, replies) {
                    return match is_late {
                        true => Err(Error::Refused(format!("{why} `service status` says why"))),
                        false => Ok(Err(Step::Wait(why))),
                    };
                }
                if let Some(Post { name, .. }) = first_with_records(staffing, layout, replies) {
                    return Ok(Err(Step::Wait(format!(
                        "{name} is still handing push tokens to their new cell. If you stop it, they may be lost."
                    ))));
                }
                return Ok(unless_present(plan));
            }
            Goal::Move(partitions, to) => {
                check(to).map(|()| partitions.iter().map(|it| (*it, *to)).collect())?
            }
            Goal::Balance(empty) if empty.is_superset(&all) => {
                return refuse("one cell at least must keep partitions".into());
            }
            Goal::Balance(empty) => {
                empty.iter().try_for_each(check).map(|()| layout.to_balance(&(&all - empty)))?
            }
        };
        Ok(match (layout.moving(), layout.first_move(&wanted)) {
            (None, None) => Err(Step::Done),
            (None, first) => Ok(layout.with_move(first)),
            (Some(present), first) => {
                let is_wanted = first
                    .is_some_and(|it| (&it.partitions, it.to) == (&present.partitions, present.to));
                match is_wanted || present.stage == Stage::HandedOver {
                    true => next_stage(layout, present, replies, is_late).map(|stage| {
                        layout.with_move(stage.map(|stage| Move { stage, ..present.clone() }))
                    }),
                    false => Ok(layout.with_move(None)),
                }
            }
        })
    }
}

/// A relay is replaced only while its twins have all that it has confirmed, or can have.
fn check_twins(staffing: &Staffing, layout: &Layout, replies: &Replies) -> Result<()> {
    for cell in layout.busy_cells().difference(&staffing.lost) {
        for old in staffing.dismissed(layout, *cell) {
            let least =
                if replies.contains_key(&old.key) { Certainty::Sure } else { Certainty::Unsure };
            let is_short =
                |twin: &&Post| figures(replies, twin).is_none_or(|it| it.certainty < least);
            if figures(replies, old)
                .is_some_and(|it| it.certainty == Certainty::Sure && it.unshared_admissions > 0)
            {
                return Err(Error::Refused(format!(
                    "{} is still telling its twins which journals need no pass. Wait for that",
                    old.name
                )));
            }
            if let Some(twin) = layout.twins_of(old).find(is_short) {
                return Err(Error::Refused(format!(
                    "{} has not caught up, and may lack what {old} has. Wait for that. If {old} is gone for good, \
                     add `--lost {cell}`",
                    twin.name,
                    old = old.name
                )));
            }
        }
    }
    Ok(())
}

/// Why a relay that still answers may not go yet, as its twins could not do without it.
fn why_still_needed(staffing: &Staffing, layout: &Layout, replies: &Replies) -> Option<String> {
    let cells = &layout.busy_cells() - &staffing.lost;
    let old = cells.into_iter().flat_map(|cell| staffing.dismissed(layout, cell));
    old.filter(|old| replies.contains_key(&old.key)).find_map(|old| {
        let [one, other] = old.site.others();
        [(one, other), (other, one)].into_iter().find_map(|(own, twin)| {
            let post = layout.relay_of(old.cell?, own)?;
            let (stays, goes) = (figures(replies, post)?, figures(replies, old)?);
            // Neither can confirm or catch up, so waiting would only keep the cell from a disk with room.
            let are_both_full = stays.is_short && goes.is_short;
            (!stays.is_level_with(twin) && !are_both_full)
                .then(|| format!("{} cannot do without {} yet.", post.name, old.name))
        })
    })
}

/// A relay that would take the last copies of push records along. They follow their partitions at their own pace.
fn first_with_records<'a>(
    staffing: &Staffing,
    layout: &'a Layout,
    replies: &Replies,
) -> Option<&'a Post> {
    let cells = &layout.cells() - &staffing.lost;
    let old = cells.into_iter().map(|cell| staffing.dismissed(layout, cell));
    let has_any =
        |post: &&Post| figures(replies, post).is_some_and(|it| it.may_have_foreign_records);
    old.filter(|all| all.len() > 1).flatten().find(has_any)
}

/// The stage that follows, which is none after the last. Each reply is of a relay that has synced this one.
fn next_stage(
    layout: &Layout,
    moving: &Move,
    replies: &Replies,
    is_late: bool,
) -> Result<Option<Stage>, Step> {
    let is_sure =
        |post: &&Post| figures(replies, post).is_some_and(|it| it.certainty == Certainty::Sure);
    // One without room may never catch up. It must still sync each layout, but two sure twins have all.
    let is_spared = |post: &&Post| {
        figures(replies, post).is_some_and(|it| it.is_short && it.certainty == Certainty::Unsure)
            && layout.twins_of(post).all(|twin| is_sure(&twin))
    };
    let former = layout.relays_of(moving.from).filter(|it| !is_spared(it));
    let both = former.chain(layout.relays_of(moving.to));
    let unsure = Vec::from_iter(both.filter(|it| !is_sure(it)).map(|it| it.name.as_str()));
    let goal = if moving.stage == Stage::HandedOver { Arrival::Arrived } else { Arrival::Copied };
    let has_word = |post: &Post| replies.get(&post.key)?.has_word;
    let has_bucket = layout.relays_of(moving.from).any(|post| has_word(post).is_some());
    let lag = |post: &Post| match figures(replies, post).and_then(|it| it.arrival) {
        Some(_) if has_bucket && has_word(post) != Some(true) => {
            Some(format!("{} has yet to show that it has the former cell's bucket", post.name))
        }
        Some(arrival) if arrival == goal => None,
        Some(arrival) => Some(format!("{} {arrival}", post.name)),
        None => Some(format!("{} does not answer", post.name)),
    };
    let behind = Vec::from_iter(layout.relays_of(moving.to).filter_map(lag));
    let is_linked = layout
        .relays_of(moving.to)
        .all(|post| figures(replies, post).is_some_and(|it| it.arrival != Some(Arrival::Unlinked)));
    let wait = |what: String| Err(Step::Wait(format!("Moving {moving}: {what}.")));
    let is_sharing =
        |post: &&Post| figures(replies, post).is_some_and(|it| it.unshared_admissions > 0);
    match (moving.stage, unsure.is_empty(), behind.is_empty()) {
        (Stage::Copying, true, _)
            if let Some(post) = layout.relays_of(moving.from).find(is_sharing) =>
        {
            wait(format!("{} is still noting which journals need no pass", post.name))
        }
        _ if first_full(layout, moving, replies).is_some() => wait(behind.join(", ")),
        (Stage::HandedOver, _, true) => Ok(None),
        (Stage::Copying, true, true) => Ok(Some(Stage::Leaving)),
        (Stage::Leaving, true, is_copied) if is_copied || (is_late && is_linked) => {
            Ok(Some(Stage::HandedOver))
        }
        (Stage::Leaving, ..) if is_late => Ok(Some(Stage::Copying)),
        (Stage::HandedOver, ..) | (_, true, _) => wait(behind.join(", ")),
        (_, false, _) => wait(format!("waiting for {} to answer and catch up", unsure.join(", "))),
    }
}

/// A relay of the new cell that has stopped copying for want of room.
fn first_full<'a>(layout: &'a Layout, moving: &Move, replies: &Replies) -> Option<&'a Post> {
    let arrival = |post: &Post| figures(replies, post)?.arrival;
    layout.relays_of(moving.to).find(|post| arrival(post) == Some(Arrival::Full))
}

fn figures<'a>(replies: &'a Replies, post: &Post) -> Option<&'a CellFigures> {
    replies.get(&post.key)?.figures.as_ref()
}
