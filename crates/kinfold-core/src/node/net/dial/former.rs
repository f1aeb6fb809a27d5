//! The mailboxes that a new list of relays has taken from a guardian's journal (R17, R18).
//!
//! A cancel may lie only there, while its device sleeps for the rest of the wait. So while anything
//! waits, a guardian goes on reading such a mailbox, and passes on what it finds.

use serde::{Deserialize, Serialize};

use crate::journal::Journal;
use crate::limits::{MAILBOX_PATIENCE_S, UNASKED_WAIT_S};
use crate::node::Home;
use crate::node::home::timers::Timer;
use crate::node::net::Net;
use crate::node::net::channel::{Channel, State};
use crate::proposal::Proposal;
use crate::rows::Table;
use crate::statement::Kind;
use crate::wire::Gap;
use crate::{Cause, Contact, PeerKey, Result, Role};

/// The most former mailboxes of one journal. The oldest make way.
const FORMER_MAX: usize = 8;

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
struct Known {
    present: Vec<Contact>,
    /// Each with the steady time at which this phone first went without it.
    former: Vec<(Contact, u64)>,
}

impl Net {
    /// Whether a former mailbox is still to be read.
    pub(in crate::node) fn has_former_mailbox(
        &mut self,
        home: &mut Home,
        journal: &Journal,
    ) -> Result<bool> {
        let known = home.rows.get::<Known>(&journal.key(Table::Mailboxes))?;
        let present = self.mailboxes_of(home, journal.id);
        Ok(known.is_some_and(|it| !it.former.is_empty() || it.present != present))
    }

    /// Notes which mailboxes have gone and which of those have been read. Returns those to dial.
    pub(super) fn review_former_mailboxes(
        &mut self,
        home: &mut Home,
        journal: &Journal,
    ) -> Result<Vec<Contact>> {
        let (id, row, now_s) = (journal.id, journal.key(Table::Mailboxes), home.steady_s());
        let record = home.keeper.record(id)?;
        if record.role == Role::Device || journal.root.chain == 0 {
            return Ok(Vec::new());
        }
        let is_guardian = record.guardian_in(&journal.epoch.circle).is_some();
        let before = home.rows.get::<Known>(&row)?;
        if !is_guardian || !self.knows_of_a_wait(home, journal)? {
            return before.map_or(Ok(()), |_| home.rows.delete(&row)).map(|()| Vec::new());
        }
        let before = before.unwrap_or_default();
        let mut known = Known { present: self.mailboxes_of(home, id), former: Vec::new() };
        let present = before.present.iter().map(|relay| (relay.clone(), now_s));
        for (relay, left_s) in present.chain(before.former.iter().cloned()) {
            if known.present.iter().any(|it| it.key == relay.key) {
                continue;
            }
            if before.present.contains(&relay) {
                // The new list ended its link, which is no failure to wait out.
                let peer = self.peers.entry(relay.key).or_default();
                (peer.failures, peer.evidence) = Default::default();
                home.timers.cancel(Timer::Dial(relay.key));
            }
            let left_s = left_s.min(now_s);
            if known.former.len() < FORMER_MAX
                && !self.is_done_with(home, journal, relay.key, left_s)
            {
                known.former.push((relay, left_s));
            }
        }
        if known != before {
            home.rows.put(&row, &known)?;
            home.due.insert(id);
        }
        let former = Vec::from_iter(known.former.into_iter().map(|(relay, _)| relay));
        // They stay relays to this phone for as long as it is online.
        let own = PeerKey(home.keeper.phone().public());
        for relay in &former {
            let relays = self.topics.entry(id).or_default().former.entry(own).or_default();
            relays.extend((!relays.contains(relay)).then(|| relay.clone()));
        }
        Ok(former)
    }

    /// Whether anything waits, or is proposed to. A guardian may hear of a commit long after it has closed for it.
    fn knows_of_a_wait(&mut self, home: &mut Home, journal: &Journal) -> Result<bool> {
        let is_proposed = journal.root.recent.iter().any(|item| item.slot.kind == Kind::Proposal);
        Ok(!journal.root.compactions.waiting.is_empty()
            || (is_proposed
                && journal.poll(&mut home.rows)?.proposals.values().any(Proposal::destroys)))
    }

    /// Whether nothing more is to be had from `relay`, which has been no mailbox since `left_s`. One
    /// that has not heard of the new list may still be given a cancel, so its first answer is not enough.
    fn is_done_with(
        &mut self,
        home: &mut Home,
        journal: &Journal,
        relay: PeerKey,
        left_s: u64,
    ) -> bool {
        let (id, now_s) = (journal.id, home.steady_s());
        if now_s - left_s > UNASKED_WAIT_S {
            return true;
        }
        if self.was_deaf(id) {
            return false;
        }
        // One that is out of reach may be back before it matters.
        let mut waiting = journal.root.compactions.waiting.iter();
        let is_needed = waiting.clone().any(|it| it.left_s(now_s) == 0)
            && waiting.all(|it| !it.deletes || it.left_s(now_s) == 0);
        let is_overdue = self.has_waited(home, id, left_s + MAILBOX_PATIENCE_S);
        let has_answered = |it: &&Channel| {
            it.reader.peer == relay
                && matches!(it.state, State::Idle)
                && !it.is_outdated
                && it.due.is_none()
        };
        match self.channels_of(id).find(has_answered) {
            Some(it) if it.gap == Some(Gap::Moved) && it.trouble.is_none() => true,
            Some(it) => is_overdue || matches!(it.trouble, Some(Cause::NoPass | Cause::Banned)),
            None => is_overdue && is_needed && self.has_failed(relay) && self.has_fetched(id),
        }
    }
}
