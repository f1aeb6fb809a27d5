//! How chunks leave a phone: its own at once and to one mailbox, and further copies when its path is free.

use super::channel::{Channel, State};
use super::{Net, Topic};
use crate::journal::{Cut, Journal, Place};
use crate::node::Env;
use crate::node::env::timers::Timer;
use crate::rows::{Dirty, Table};
use crate::statement::Kind;
use crate::sync::{TURN_MS, Transfer, UNHURRIED_MS};
use crate::wire::{Chunks, Class};
use crate::{JournalId, Lane, LinkId, Result};

/// Of this many wakes in which the same chunk is pending, the last uploads to all mailboxes at once.
const OVERDUE_WAKES: u64 = 4;

/// What [`Net::is_upload_overdue`] has found since the phone went online.
#[derive(Default)]
pub(in crate::node) struct Overdue {
    /// When the last wake that it has counted began.
    counted_ms: Option<u64>,
    /// The chunk that is overdue.
    chunk: Option<Place>,
}

/// What a mailbox is being given while it still answers a question.
pub(in crate::node) struct Meanwhile {
    /// That question's.
    salt: [u8; 4],
    /// What the mailbox will hold.
    facts: Cut,
}

impl Net {
    /// Counts this wake, and returns whether it is one in which no mailbox waits for another's turn.
    /// Only an acknowledgement restarts the count, so nothing that a mailbox says or does puts that off.
    pub(super) fn count_upload_wake(&mut self, env: &mut Env, journal: &Journal) -> Result<bool> {
        let Some(tip) = self.pending(env, journal, Lane::Bulk).next() else { return Ok(false) };
        let oldest = Place { seq: journal.root.settled.get(tip.branch) + 1, ..tip };
        let wake_ms = self.wake_began_ms.unwrap_or(0);
        let Some(Topic { overdue, .. }) = self.topics.get_mut(&journal.id) else {
            return Ok(false);
        };
        if overdue.counted_ms.replace(wake_ms) == Some(wake_ms) {
            return Ok(overdue.chunk == Some(oldest));
        }
        let (row, dirty) = (journal.key(Table::PendingWakes), env.rows.dirty);
        let before = env.rows.get::<(Place, u64)>(&row)?.filter(|(chunk, _)| *chunk == oldest);
        let wakes = before.map_or(0, |(_, wakes)| wakes % OVERDUE_WAKES) + 1;
        env.rows.put(&row, &(oldest, wakes))?;
        if wakes == OVERDUE_WAKES {
            overdue.chunk = Some(oldest);
        }
        let is_overdue = overdue.chunk == Some(oldest);
        // On a full disk the commit may fail, so the upload goes ahead of it.
        if dirty < Dirty::Yes && self.has_no_room(env, journal) {
            env.rows.dirty = Dirty::Hearsay;
        }
        Ok(is_overdue)
    }

    /// When `link` may first be asked, or 0 if it may be now. A device with large values pending lets the
    /// journal's first mailbox go ahead, so that each wake goes on where the last has stopped.
    pub(super) fn first_ask_ms(&self, env: &Env, journal: &Journal, link: LinkId) -> u64 {
        let (Some(topic), Some(state)) = (self.topics.get(&journal.id), self.links.get(&link))
        else {
            return 0;
        };
        let Some(&first) = topic.mailboxes.first() else { return 0 };
        let is_asked = |it: &Channel| it.reader.peer == first && !matches!(it.state, State::New);
        let until_ms = state.up_ms + UNHURRIED_MS;
        let waits = state.session.peer != first
            && env.now.monotonic_ms < until_ms
            && !topic.channels.iter().any(is_asked)
            && self.pending(env, journal, Lane::Bulk).next().is_some()
            && !self.has_failed(first);
        if waits { until_ms } else { 0 }
    }

    /// The same for a value that is saved during a wake.
    pub(super) fn put_first_mailbox_ahead(&mut self, id: JournalId) {
        if let Some(topic) = self.topics.get_mut(&id) {
            topic.channels.sort_by_key(|it| topic.mailboxes.first() != Some(&it.reader.peer));
        }
    }

    /// Gives this device's saves to the mailbox that it is fetching a backlog from. The path has room
    /// for both, and the end of the answer may be many wakes away.
    pub(super) fn give_meanwhile(&mut self, env: &mut Env, journal: &Journal) -> Result<()> {
        let id = journal.id;
        let fetch = self.channels_of(id).find_map(|it| match &it.state {
            State::Fetching(question)
                if it.is_mailbox() && !it.is_unfit() && it.turn_ends_ms() == u64::MAX =>
            {
                Some((it.link, question.salt, &question.facts, question.has.as_ref()?))
            }
            _ => None,
        });
        let Some((link, salt, asked, has)) = fetch else { return Ok(()) };
        // Notes that were saved after the question have been pushed.
        let notes = self.pending(env, journal, Lane::Main);
        let notes = notes.map(|tip| Place { seq: asked.get(tip.branch).min(tip.seq), ..tip });
        let mut tips = Vec::from_iter(notes.chain(self.pending(env, journal, Lane::Bulk)));
        let mut gifts = self.links.values().filter_map(|it| it.session.gift_class(id));
        if tips.is_empty() || gifts.any(|class| class < Class::Further) {
            return Ok(());
        }
        let theirs = match self.given_meanwhile(id, salt) {
            Some(facts) => facts.clone(),
            None => journal.held_by(&mut env.rows, has, false)?,
        };
        tips.retain(|tip| !theirs.has(*tip));
        // One that is out of date must be told so first.
        if tips.is_empty() || !theirs.covers(&journal.root.settled) {
            return Ok(());
        }
        let digest = journal.digest();
        if self
            .channel(id, link)
            .is_none_or(|it| it.effort.gave_saves.replace(digest) == Some(digest))
        {
            return Ok(());
        }
        let mut facts = theirs.clone();
        for tip in tips {
            facts.join(&journal.closure(&mut env.rows, tip)?.ancestors);
        }
        let Some(transfer) = Transfer::of_saves(journal, &mut env.rows, theirs, facts.clone())?
        else {
            return Ok(());
        };
        self.topics.entry(id).or_default().meanwhile = Some(Meanwhile { salt, facts });
        self.start_gift(env, journal, link, transfer).map(drop)
    }

    /// Gives a mailbox the commits and statements that it lacks, ahead of the end of its answer.
    pub(super) fn on_lacks(
        &mut self,
        env: &mut Env,
        journal: &Journal,
        link: LinkId,
        salt: [u8; 4],
        (chain, lacks): (u64, &[u16]),
    ) -> Result<()> {
        let digest = journal.digest();
        let Some(channel) = self.channel(journal.id, link) else { return Ok(()) };
        if !channel.is_mailbox()
            || chain == 0
            || channel.effort.gave_statements.replace(digest) == Some(digest)
        {
            return Ok(());
        }
        let question =
            channel.question().filter(|it| it.salt == salt && it.chunks != Chunks::OnlyCommits);
        let Some(question) = question else { return Ok(()) };
        let mut slots = Vec::new();
        for slot in question.slots_at(env, journal, lacks)? {
            // Another's receipt is most likely one that the mailbox has replaced.
            let receipt =
                (slot.kind == Kind::Receipt).then(|| journal.statement(&mut env.rows, slot));
            let seats = &env.vault.record(journal.id)?.seats;
            let is_due = receipt.transpose()?.flatten().is_none_or(|it| seats.contains(&it.author));
            slots.extend(is_due.then_some(slot));
        }
        if slots.is_empty() && chain >= journal.root.chain {
            return Ok(());
        }
        self.start_gift(env, journal, link, Transfer::new(chain, slots, None, None)).map(drop)
    }

    /// What the mailbox will hold, if it was given anything while it answered the question with `salt`.
    pub(super) fn given_meanwhile(&self, id: JournalId, salt: [u8; 4]) -> Option<&Cut> {
        let meanwhile = self.topics.get(&id)?.meanwhile.as_ref();
        meanwhile.filter(|it| it.salt == salt).map(|it| &it.facts)
    }

    /// Whether a mailbox on another link than `link` has been given all that this phone has.
    pub(super) fn is_given_elsewhere(&self, id: JournalId, link: LinkId) -> bool {
        let mut others = self.channels_of(id).filter(|it| it.link != link && it.is_mailbox());
        others.any(|it| {
            it.is_level() || (it.trouble.is_none() && it.effort.gave.is_some() && !it.has_turn())
        })
    }

    /// Whether `link` has only further copies for a mailbox, while the phone is fetching or is giving what
    /// somebody waits for. Those would share the path, and receipts would queue behind the copies.
    pub(in crate::node) fn yields_path(&self, env: &mut Env, link: LinkId) -> bool {
        let state = self.links.get(&link).filter(|it| {
            it.session.backlog_class() == Some(Class::Further)
                && self.is_mailbox(env, it.session.peer)
        });
        let Some(id) = state.and_then(|it| it.journals.first()) else { return false };
        let moved_ms = self.links.values().flat_map(|it| {
            let gives = it.session.backlog_class().is_some_and(|class| class < Class::Further);
            let fetches = it.asked > 0 && self.fetched_ms > 0;
            [gives.then_some(it.given_ms), fetches.then_some(self.fetched_ms)]
        });
        let until_ms = moved_ms.flatten().max().map(|at_ms| at_ms + TURN_MS);
        let until_ms = until_ms.filter(|at_ms| env.now.monotonic_ms < *at_ms);
        until_ms.inspect(|at_ms| env.timers.arm(Timer::Ask(*id), *at_ms)).is_some()
    }

    /// The tips of this device's logs in `lane` that are not settled. On a metered link it names none.
    fn pending(&self, env: &Env, journal: &Journal, lane: Lane) -> impl Iterator<Item = Place> {
        let pending = journal.live_branches().filter(move |(tip, branch)| {
            branch.tip.log.lane == lane
                && !self.metered
                && !journal.root.settled.has(*tip)
                && self.has_written(env, journal.id, branch.tip.log)
        });
        pending.map(|(tip, _)| tip)
    }
}
