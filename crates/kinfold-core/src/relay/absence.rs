//! How a running relay notices that phones may have saved without it: it has stood still, or a list has
//! given a journal to others.

use super::{Mailboxes, Stint, lock};
use crate::{Config, Contact, JournalId, PeerKey, Time, mailboxes};

#[derive(Default)]
pub(super) struct Absences {
    pauses: u64,
    /// The uptime after which the relay has stood still, unless it is put off before.
    due_ms: Option<u64>,
    key: PeerKey,
    /// Each list by which phones have picked mailboxes since the relay was opened, the newest last.
    lists: Vec<Vec<Contact>>,
}

/// Where a journal stands in the relay's lists.
pub(super) struct Listing {
    /// It differs for each list and each opening.
    pub number: u64,
    /// The newest list gives it to other relays.
    pub has_moved: bool,
    /// Some list has, since the one that was asked about.
    pub had_moved: bool,
}

impl Absences {
    fn check(&mut self, now: Time) {
        self.pauses += u64::from(self.due_ms.take_if(|due_ms| *due_ms < now.boot.up_ms).is_some());
    }

    fn moves(&self, list: &[Contact], id: JournalId) -> bool {
        let listed = mailboxes(&id.0, list, Config::default().mailboxes);
        !listed.is_empty() && listed.iter().all(|relay| relay.key != self.key)
    }
}

impl Mailboxes {
    /// Says that the relay has stood still, for long enough that phones may have saved without it, unless
    /// this is called again `within_ms`. Whichever thread is the first to run after that notices.
    pub fn expect_within(&self, within_ms: u64, now: Time) {
        let mut absences = lock(&self.absences);
        absences.check(now);
        absences.due_ms = Some(now.boot.up_ms.saturating_add(within_ms));
    }

    /// Tells the relay with this `key` by which list phones pick their mailboxes.
    pub fn follow_list(&self, key: PeerKey, relays: &[Contact]) {
        let mut absences = lock(&self.absences);
        absences.key = key;
        if absences.lists.last().map_or(&[][..], Vec::as_slice) != relays {
            absences.lists.push(relays.to_vec());
        }
    }

    /// Each pause begins a new one.
    pub(super) fn stint(&self, now: Time) -> Stint {
        let (Stint { folder, id }, mut absences) = (self.depot.stint(), lock(&self.absences));
        absences.check(now);
        Stint { folder, id: id.wrapping_add(absences.pauses) }
    }

    /// Whether the list gives the journal's mailboxes to other relays.
    pub(super) fn has_moved(&self, id: JournalId) -> bool {
        let absences = lock(&self.absences);
        absences.lists.last().is_some_and(|list| absences.moves(list, id))
    }

    /// `since` is the number of an earlier listing. One of another opening is before all lists of this.
    pub(super) fn listing(&self, id: JournalId, since: u64) -> Listing {
        let (first, absences) = (self.depot.stint().id, lock(&self.absences));
        let (lists, moves) = (&absences.lists, |list: &Vec<Contact>| absences.moves(list, id));
        let seen = usize::try_from(since.wrapping_sub(first)).ok();
        Listing {
            number: first.wrapping_add(lists.len() as u64),
            has_moved: lists.last().is_some_and(moves),
            had_moved: seen.and_then(|seen| lists.get(seen..)).unwrap_or(lists).iter().any(moves),
        }
    }
}
