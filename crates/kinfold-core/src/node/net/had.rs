//! What each mailbox has shown or confirmed to this phone. One that lacks it later has gone back.
//!
//! A stamp cannot show that if the mailbox has counted as far again, and a cell's stamps count nothing.
//! Like a stamp, a [`Had`] waits for a commit that something else needs, but a device's only until its wake ends.
//! An older one proves less, but nothing false.

use std::collections::BTreeMap;

use super::Net;
use super::channel::Channel;
use crate::journal::{Cut, Holding, Journal, Place};
use crate::limits::HAD_HEADS_MAX;
use crate::node::Env;
use crate::rows::RowKey;
use crate::wire::{Gap, Had, Message};
use crate::{Head, JournalId, Lane, LinkId, PeerKey, Result};

/// Those that are not in their rows yet.
pub(in crate::node) type Unsaved = BTreeMap<(JournalId, PeerKey), Had>;

impl Net {
    /// Notes what each mailbox that is level has shown by its digest, or else has confirmed of this phone's saves.
    pub(in crate::node) fn note_level_mailboxes(
        &mut self,
        env: &mut Env,
        journal: &Journal,
    ) -> Result<()> {
        let digest = journal.digest();
        let is_idle =
            |it: &Channel| self.links.get(&it.link).is_some_and(|it| it.session.is_idle());
        let level = self.channels_of(journal.id).filter(|it| it.is_mailbox()).filter_map(|it| {
            let is_equal = it.theirs == Some(digest);
            (is_equal || (it.has_pushed && it.is_level() && is_idle(it)))
                .then_some((it.link, is_equal))
        });
        for (link, is_equal) in Vec::from_iter(level) {
            let pending = journal.named_branches().filter(|(tip, _)| is_pending(journal, *tip));
            let mut heads = Vec::from_iter(pending.map(|(_, branch)| branch.tip));
            let mut chain = journal.root.chain;
            if !is_equal {
                let before = self.had(env, journal, link)?;
                let is_own = |it: &Head| {
                    it.log.lane == Lane::Main && self.has_written(env, journal.id, it.log)
                };
                heads.retain(is_own);
                heads.extend(before.heads.into_iter().filter(|it| !is_own(it)));
                chain = before.chain;
            }
            self.note_had(env, journal, link, (chain, heads))?;
        }
        Ok(())
    }

    /// Has that done for the phone's own journal, if `link` has just confirmed all its saves.
    pub(in crate::node) fn note_confirmed(&mut self, env: &Env, link: LinkId) {
        if let Some(id) = env.own_journal()
            && let Some((channel, state)) = self.ends(id, link)
            && (channel.is_mailbox() && channel.has_pushed && state.session.is_idle())
        {
            self.stirred.insert(id);
        }
    }

    /// Call it when a mailbox names its facts, before it is given any.
    pub(super) fn check_facts_had(
        &mut self,
        env: &mut Env,
        journal: &Journal,
        link: LinkId,
        has: &Holding,
    ) -> Result<()> {
        let had = self.had(env, journal, link)?;
        let owed = pending_of(env, journal, &had.heads)?;
        let held = match owed.is_empty() {
            true => Cut::default(),
            false => journal.held_by(&mut env.rows, has, false)?,
        };
        if owed.iter().all(|(place, _)| held.has(*place)) {
            let shown = pending_of(env, journal, &has.heads)?.into_iter().map(|(_, head)| head);
            let mut heads = Vec::from_iter(shown);
            let is_unnamed = |it: &Head| heads.iter().all(|shown| shown.log != it.log);
            heads.extend(Vec::from_iter(owed.into_iter().map(|(_, head)| head).filter(is_unnamed)));
            return self.note_had(env, journal, link, (had.chain, heads));
        }
        self.tell_of_loss(env, journal, link, had)
    }

    /// The same for its commits.
    pub(super) fn check_commits_had(
        &mut self,
        env: &mut Env,
        journal: &Journal,
        link: LinkId,
        chain: u64,
    ) -> Result<()> {
        let had = self.had(env, journal, link)?;
        if chain < had.chain { self.tell_of_loss(env, journal, link, had) } else { Ok(()) }
    }

    /// The pending facts that the mailbox has had. To send those again unasked would hide their loss.
    pub(super) fn facts_had(
        &mut self,
        env: &mut Env,
        journal: &Journal,
        link: LinkId,
    ) -> Result<Cut> {
        let (had, mut cut) = (self.had(env, journal, link)?, Cut::default());
        pending_of(env, journal, &had.heads)?
            .into_iter()
            .for_each(|(place, _)| _ = cut.raise(place));
        Ok(cut)
    }

    /// Whether a mailbox has confirmed a pending save, and only memory knows that.
    pub(in crate::node) fn has_unsaved_had(&self, id: JournalId) -> bool {
        self.had.iter().any(|((of, _), had)| *of == id && !had.heads.is_empty())
    }

    /// The phone remembers what the mailbox had until that knows of its loss, since this message may be lost too.
    fn tell_of_loss(
        &mut self,
        env: &mut Env,
        journal: &Journal,
        link: LinkId,
        had: Had,
    ) -> Result<()> {
        // A relay that is only unsure says that it is lost too, and may stop without a refill.
        self.send_confirmed(env, link, Some(journal.id), &Message::Had(had));
        if self.channel(journal.id, link).is_some_and(|it| it.gaps().worst >= Some(Gap::Lost)) {
            return self.note_had(env, journal, link, Default::default());
        }
        Ok(())
    }

    fn had(&mut self, env: &mut Env, journal: &Journal, link: LinkId) -> Result<Had> {
        let Some(relay) = self.stamper(journal, link) else { return Ok(Had::default()) };
        match self.had.get(&(journal.id, relay)) {
            Some(had) => Ok(had.clone()),
            None => Ok(env.rows.get(&row(journal, relay))?.unwrap_or_default()),
        }
    }

    fn note_had(
        &mut self,
        env: &mut Env,
        journal: &Journal,
        link: LinkId,
        (chain, mut heads): (u64, Vec<Head>),
    ) -> Result<()> {
        let (relay, seen) = (self.stamper(journal, link), self.last_stamp(env, journal, link)?);
        let Some((relay, seen)) = relay.zip(seen) else { return Ok(()) };
        heads.sort_unstable();
        heads.truncate(HAD_HEADS_MAX);
        // Any mailbox that is founded has that much, so it needs no row.
        let had = if chain <= 1 && heads.is_empty() {
            Had::default()
        } else {
            Had { seen, chain, heads }
        };
        let before = self.had(env, journal, link)?;
        if had.seen.generation != before.seen.generation
            || (had.chain, &had.heads) != (before.chain, &before.heads)
        {
            self.had.insert((journal.id, relay), had);
        }
        Ok(())
    }
}

/// Whether the fact at `place` can still be acknowledged, and has yet to be.
fn is_pending(journal: &Journal, place: Place) -> bool {
    let log = journal.root.branches[place.branch].tip.log;
    !journal.root.settled.has(place) && !journal.has_base_for(log.seat)
}

/// Those of `heads` that this phone holds as pending facts.
fn pending_of(env: &mut Env, journal: &Journal, heads: &[Head]) -> Result<Vec<(Place, Head)>> {
    let mut pending = Vec::new();
    for head in heads {
        let place = journal.find(&mut env.rows, head)?.filter(|it| is_pending(journal, *it));
        pending.extend(place.map(|place| (place, *head)));
    }
    Ok(pending)
}

pub(super) fn row(journal: &Journal, relay: PeerKey) -> RowKey {
    super::stamps::row(journal, relay).next()
}
