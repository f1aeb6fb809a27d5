//! Reading what a frame will need of a shared store, in one batch for the heads and one for the leaves.

use std::collections::BTreeMap;

use super::mailbox::Replica;
use super::{Mailbox, Mailboxes, lock};
use crate::journal::{Journal, Place};
use crate::limits::SMALL_FACTS_MAX;
use crate::statement::{Body, Logs, Statement};
use crate::wire::Message;
use crate::{JournalId, Lane};

/// The most mailboxes in one batch.
pub(super) const AHEAD_JOURNALS_MAX: usize = 64;

/// Where each of a link's backlogs begins, until its leaves are fetched.
pub(super) type Unread = BTreeMap<JournalId, Vec<Place>>;

impl Mailboxes {
    /// Loads the mailboxes of these messages. A failure shows when each is served.
    pub(super) fn load_ahead(&self, batches: &[(JournalId, &[Message])]) {
        let mut ids = Vec::from_iter(batches.iter().map(|(id, _)| *id));
        ids.sort_unstable();
        ids.dedup();
        ids.retain(|id| !self.locked(*id, |it| it.is_loaded()) && !self.is_out_of_reach(*id));
        if ids.is_empty() {
            return;
        }
        let read_at = self.tick();
        for (id, opened) in ids.iter().zip(self.depot.open(&ids)) {
            self.locked(*id, |mailbox| mailbox.adopt(self, opened, read_at)).ok();
        }
    }

    /// Fetches the small facts that these messages will read. A backlog is only noted in `unread`, since the link
    /// may yet be refused.
    pub(super) fn read_ahead(&self, batches: &[(JournalId, &[Message])], unread: &mut Unread) {
        self.fetch(batches.iter().copied(), |journal, id, messages| {
            let mut starts = Vec::new();
            for message in messages {
                let (places, facts) = reads_of(journal, message);
                match matches!(message, Message::Ask(_)) && facts > SMALL_FACTS_MAX {
                    true => drop(unread.insert(id, places)),
                    false => starts.extend(places),
                }
            }
            starts
        });
    }

    /// Fetches the backlog of journal `id`, if that is `unread`, and those of the next journals with it.
    pub(super) fn read_backlog(&self, id: JournalId, unread: &mut Unread) {
        if let Some(first) = unread.remove_entry(&id) {
            let all = [first].into_iter().chain(std::iter::from_fn(|| unread.pop_first()));
            self.fetch(all.take(AHEAD_JOURNALS_MAX), |_, _, starts| starts);
        }
    }

    /// Fetches each journal's facts from the places that `starts` gives on.
    fn fetch<T>(
        &self,
        journals: impl Iterator<Item = (JournalId, T)>,
        mut starts: impl FnMut(&Journal, JournalId, T) -> Vec<Place>,
    ) {
        let mut wishes = Vec::new();
        for (id, wanted) in journals.filter(|(id, _)| !self.is_out_of_reach(*id)) {
            self.locked(id, |mailbox| {
                if let Some(Replica { journal, rows, .. }) = mailbox.peek()
                    && !rows.is_resident()
                {
                    let starts = starts(journal, id, wanted).into_iter();
                    wishes.extend(starts.filter_map(|start| journal.wish_from(rows, start)));
                }
            });
        }
        if !wishes.is_empty() {
            self.depot.read_ahead(wishes);
        }
    }

    /// Runs `work` on a mailbox that no link need have open.
    pub(super) fn locked<T>(&self, id: JournalId, work: impl FnOnce(&mut Mailbox) -> T) -> T {
        let shared = self.cache.mailbox(id);
        let mut mailbox = lock(&shared);
        mailbox.drop_if_void(self);
        let result = work(&mut mailbox);
        drop(mailbox);
        self.cache.release(id, shared);
        result
    }
}

/// Whether a mailbox is loaded, and can take these messages and tell its listeners with the leaves that are at hand.
pub(super) fn needs_no_fetch(mailbox: &mut Mailbox, messages: &[Message]) -> bool {
    let mut starts = mailbox.untold_facts();
    let Some(Replica { journal, rows, .. }) = mailbox.peek() else { return false };
    let is_tip = |fact| journal.live_branches().any(|(_, branch)| branch.tip.fact == fact);
    let is_plain = |message: &Message| match message {
        Message::Run(run) => {
            (run.log.lane == Lane::Main && run.base.is_none())
                && (is_tip(run.previous) && run.parents.iter().all(|head| is_tip(head.fact)))
        }
        Message::Statement(Statement { body: Body::Receipt { logs, .. }, .. }) => {
            *logs == Logs::Main
        }
        Message::Ask(ask) => ask.detail.is_none() || ask.holds == journal.digest(),
        _ => false,
    };
    starts.extend(messages.iter().flat_map(|message| reads_of(journal, message).0));
    messages.iter().all(is_plain)
        && starts.into_iter().all(|it| journal.wish_from(rows, it).is_none())
}

/// A question reads on from the asker's tips, and a receipt reads the runs at its heads. Returns those places, and
/// how many facts lie beyond them.
fn reads_of(journal: &Journal, message: &Message) -> (Vec<Place>, u64) {
    let (mut starts, mut facts) = (Vec::new(), 0);
    let (positions, is_question) = match message {
        Message::Ask(ask) if let Some(detail) = &ask.detail => (detail.positions(), true),
        Message::Statement(Statement { body: Body::Receipt { heads, .. }, .. }) => {
            (heads.iter().map(|head| (head.log, head.seq)).collect(), false)
        }
        _ => return (starts, facts),
    };
    for (tip, branch) in journal.live_branches().filter(|(_, it)| it.tip.log.lane == Lane::Main) {
        let seq = positions.iter().find(|(log, _)| *log == branch.tip.log).map(|(_, seq)| *seq);
        let first = match is_question {
            true => Some(seq.unwrap_or(0)).filter(|seq| *seq < tip.seq),
            false => seq.filter(|seq| *seq <= tip.seq),
        };
        starts.extend(first.map(|seq| Place { seq, ..tip }));
        facts += first.map_or(0, |seq| tip.seq - seq);
    }
    (starts, facts)
}
