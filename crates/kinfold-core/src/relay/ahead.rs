//! Reading what a frame will need of a shared store, in one batch for the heads and one for the leaves.

use super::mailbox::Replica;
use super::{Mailbox, Mailboxes, lock};
use crate::journal::{Journal, Place};
use crate::statement::{Body, Statement};
use crate::wire::Message;
use crate::{JournalId, Lane, Wish};

/// The most mailboxes in one batch.
pub(super) const AHEAD_JOURNALS_MAX: usize = 64;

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

    /// Fetches the small facts that these messages will read.
    pub(super) fn read_ahead(&self, batches: &[(JournalId, &[Message])]) {
        let mut wishes = Vec::new();
        for (id, messages) in batches.iter().filter(|(id, _)| !self.is_out_of_reach(*id)) {
            self.locked(*id, |mailbox| {
                if let Some(replica) = mailbox.peek().filter(|it| !it.rows.is_resident()) {
                    messages.iter().for_each(|message| wish(replica, message, &mut wishes));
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

/// Whether these messages are one small save on top of its log's tip. Storing that needs no leaf.
pub(super) fn only_appends(journal: &Journal, messages: &[Message]) -> bool {
    let [Message::Run(run)] = messages else { return false };
    let mut tips = journal.live_branches().map(|(_, branch)| branch.tip.fact);
    run.log.lane == Lane::Main
        && (run.parents.is_empty() && run.base.is_none())
        && tips.any(|tip| tip == run.previous)
}

/// A question reads on from the asker's tips, and a receipt reads the runs at its heads.
fn wish(Replica { journal, rows, .. }: &mut Replica, message: &Message, wishes: &mut Vec<Wish>) {
    let (positions, is_question) = match message {
        Message::Ask(ask) if let Some(detail) = &ask.detail => (detail.positions(), true),
        Message::Statement(Statement { body: Body::Receipt { heads, .. }, .. }) => {
            (heads.iter().map(|head| (head.log, head.seq)).collect(), false)
        }
        _ => return,
    };
    for (tip, branch) in journal.live_branches().filter(|(_, it)| it.tip.log.lane == Lane::Main) {
        let seq = positions.iter().find(|(log, _)| *log == branch.tip.log).map(|(_, seq)| *seq);
        let first = match is_question {
            true => Some(seq.unwrap_or(0)).filter(|seq| *seq < tip.seq),
            false => seq.filter(|seq| *seq <= tip.seq),
        };
        wishes.extend(first.and_then(|seq| journal.wish_from(rows, Place { seq, ..tip })));
    }
}
