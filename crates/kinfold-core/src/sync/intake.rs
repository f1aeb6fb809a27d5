//! Taking commits, statements and facts from a peer.

use std::collections::BTreeSet;

use super::access::{is_member, is_parting_word};
use super::{Access, Quota};
use crate::chain::Beginning;
use crate::fact::Run;
use crate::journal::{Admission, Branch, Giver, Journal, Place, Verdict};
use crate::limits::{PARKED_HEADS_MAX, PARKED_RECEIPTS_MAX};
use crate::rows::Rows;
use crate::statement::{Body, Kind, Slot, Statement};
use crate::wire::Message;
use crate::{Head, IdentityId, JournalId, Lane, PeerKey, Result};

/// The terms on which one journal takes what one peer sends.
pub(crate) struct Intake<'a> {
    pub journal: &'a mut Journal,
    pub rows: &'a mut Rows,
    pub quota: Quota<'a>,
    pub peer: PeerKey,
    pub access: Access,
    /// The link's receipts that wait for the facts that they name.
    pub parked: &'a mut Vec<(JournalId, Statement)>,
    /// Gives a new journal the prefix of its rows.
    pub allocate: &'a mut dyn FnMut() -> u64,
    pub phone: Option<PhoneTerms<'a>>,
}

/// What a phone knows of a journal besides what it holds.
#[derive(Clone, Copy)]
pub(crate) struct PhoneTerms<'a> {
    pub identity: Option<IdentityId>,
    /// The most access that it gives to anyone.
    pub access_max: Access,
    pub is_from_relay: bool,
    /// Whether it is catching up, and has to take back all that it held (R14).
    pub is_behind: bool,
    /// By lane: whether its disk has room for such facts.
    pub takes_lane: [bool; 2],
    /// Whether a statement is one of its own that it has forgotten. That must be checked even with
    /// no room for it, since it proves a stale vault (R15).
    pub forgot: &'a dyn Fn(&Journal, &Statement) -> bool,
}

/// What came of it.
#[derive(Default)]
pub(crate) struct Taken {
    pub has_stored: bool,
    pub has_stored_facts: bool,
    /// Something was dropped for want of what comes before it.
    pub has_missed: bool,
    /// Something was dropped for want of room.
    pub is_short_of_room: bool,
    /// That cost more than orphans which stay on the device or friend that has offered them.
    pub lacks_needed_room: bool,
    /// A mailbox's run was dropped that may fit once it is proven.
    pub lacks_proof: bool,
    /// All that follows would be dropped too.
    pub is_full: bool,
    /// A run was forged.
    pub is_forged: bool,
    /// A forgotten statement of the phone's own was genuine, whether or not it was stored.
    pub proves_stale: bool,
    pub refused: u64,
    /// The slot and version of each genuine receipt that came before its facts.
    pub early: Vec<(Slot, u64)>,
}

impl Taken {
    pub(super) fn count(&mut self, verdict: Verdict) {
        match verdict {
            Verdict::Stored => self.has_stored = true,
            Verdict::Known => {}
            Verdict::NeedsFacts | Verdict::NeedsCommits => self.has_missed = true,
            Verdict::Full => (self.is_short_of_room, self.is_full) = (true, true),
            Verdict::Unproven => self.is_short_of_room = true,
            Verdict::Refused => self.refused += 1,
        }
    }
}

impl Intake<'_> {
    pub fn take(mut self, goods: impl IntoIterator<Item = Message>) -> Result<Taken> {
        let (mut taken, mut has_known_run, mut is_past_share) = (Taken::default(), false, false);
        for message in goods {
            let (message, giver) = self.open_bypass(message);
            // A base has all that can be acknowledged of the seats before it.
            let is_orphan =
                matches!(&message, Message::Run(it) if self.journal.has_base_for(it.log.seat));
            // What follows an unproven run is judged at the end of the answer, when it is known what can be proven.
            let is_needed = !is_past_share && (!is_orphan || giver != Giver::Other);

            let verdict = match message {
                Message::Commit(number, beginning) => self.take_commit(number, &beginning)?,
                Message::Statement(statement)
                    if self.access.may_send(&statement)
                        || is_parting_word(self.journal, self.peer, &statement) =>
                {
                    self.take_statement(statement, &mut taken)?
                }
                Message::Disown(statement) if statement.is_about_a_lost_seat() => {
                    self.take_statement(statement, &mut taken)?
                }
                Message::Word(_) if self.phone.is_some() => Verdict::Known,
                Message::Word(word) if self.access == Access::Full => {
                    match self.journal.offer_word(self.rows, word)? {
                        // Its loss costs only freshness, so it is worth no stamp, sync or further question.
                        Verdict::Stored | Verdict::NeedsCommits => Verdict::Known,
                        verdict => verdict,
                    }
                }
                Message::Run(_) if taken.is_full => Verdict::Full,
                Message::Run(run) if self.access == Access::Full => {
                    let ends_gift = self.ends_gift(&run);
                    let verdict = self.take_run(run, giver)?;
                    taken.has_stored_facts |= verdict == Verdict::Stored;
                    has_known_run |= verdict == Verdict::Known;
                    taken.is_forged |= verdict == Verdict::Refused;
                    is_past_share |= verdict == Verdict::Unproven;
                    taken.lacks_proof |=
                        is_past_share && self.phone.is_some_and(|it| it.is_from_relay);
                    // Later runs may still be ones that the reserve is for.
                    let (root, epoch) = (&self.journal.root, &self.journal.epoch);
                    let hopes = root.waiting > 0 || self.journal.based() < epoch.removal;
                    taken.is_full |= verdict == Verdict::Unproven && is_orphan && !hopes;
                    if verdict == Verdict::Full && hopes && !ends_gift {
                        taken.is_short_of_room = true;
                        taken.lacks_needed_room |= is_needed;
                        continue;
                    }
                    // It may descend from an orphan that was dropped.
                    taken.lacks_needed_room |=
                        verdict == Verdict::NeedsFacts && taken.is_short_of_room && is_needed;
                    verdict
                }
                // A commit that is still to come may seat the peer.
                _ => {
                    taken.has_missed = true;
                    Verdict::Refused
                }
            };
            taken.lacks_needed_room |= verdict == Verdict::Full && is_needed;
            taken.count(verdict);
        }
        // A repair may have taken in the facts that a receipt waits for, ahead of this peer's.
        if taken.has_stored_facts || has_known_run {
            self.unpark()?;
        }
        Ok(taken)
    }

    fn take_commit(&mut self, number: u64, beginning: &Beginning) -> Result<Verdict> {
        let verdict = match beginning {
            Beginning::Genesis(genesis)
                if self
                    .phone
                    .and_then(|it| it.identity)
                    .is_some_and(|identity| identity != genesis.identity()) =>
            {
                Verdict::Refused
            }
            _ if number == self.journal.root.chain
                && !self.quota.has_room_for_commit(self.journal, self.rows) =>
            {
                Verdict::Full
            }
            _ => self.journal.offer_beginning(self.rows, number, beginning, &mut *self.allocate)?,
        };
        if verdict == Verdict::Stored && is_member(self.journal, self.peer) {
            self.access = self.phone.map_or(Access::Full, |phone| phone.access_max);
        }
        Ok(verdict)
    }

    fn take_statement(&mut self, statement: Statement, taken: &mut Taken) -> Result<Verdict> {
        let forgot = self.phone.is_some_and(|phone| (phone.forgot)(self.journal, &statement));
        let (journal, rows) = (&mut *self.journal, &mut *self.rows);
        if !forgot && !self.quota.has_room_for_statement(journal, rows, &statement)? {
            return Ok(Verdict::Full);
        }
        let verdict = journal.offer_statement(rows, &statement)?;
        if verdict == Verdict::Stored
            && statement.slot().kind.is_agreement()
            && self.quota.has_room_for_commit(journal, rows)
        {
            journal.try_commit(rows)?;
        }
        // It may be older than the one that is held, and so not have been checked.
        taken.proves_stale |= forgot && statement.is_by_seat(journal.id);
        taken.early.extend(
            (verdict == Verdict::NeedsFacts).then(|| (statement.slot(), statement.version)),
        );
        Ok(if verdict == Verdict::NeedsFacts && self.park(statement) {
            Verdict::Known
        } else {
            verdict
        })
    }

    fn take_run(&mut self, run: Run, from: Giver) -> Result<Verdict> {
        let quota = match self.phone {
            Some(phone) if !phone.takes_lane[run.log.lane as usize] => self.quota.spent(),
            _ => self.quota,
        };
        let terms = quota.fact_terms(self.journal, self.rows);
        // Receipts alone get a relay no further than its share.
        let owed = match self.phone {
            Some(phone) => phone.is_behind || self.is_vouched_for(&run),
            None => run.weight_bytes() <= terms.share_bytes && self.is_vouched_for(&run),
        };
        let tail_room = self.phone.map(|phone| quota.tail_room(self.journal, phone.is_behind));
        let tail_room = tail_room.unwrap_or(terms.tail_room);
        let terms = Admission { from, owed, tail_room, ..terms };
        let ids = run.ids(self.journal.id);
        self.journal.offer_run(self.rows, run, ids, terms)
    }

    /// Whether these are chunks for which not even a relay's reserve has room. Chunks go after the
    /// small facts that need none, so the phone would send all the rest in vain.
    fn ends_gift(&self, run: &Run) -> bool {
        self.phone.is_none()
            && run.log.lane == Lane::Bulk
            && run.weight_bytes() > self.quota.fact_terms(self.journal, self.rows).disk_bytes
    }

    /// The message and its giver. A bypass is a run that its guardian gives, whoever has carried it.
    fn open_bypass(&self, message: Message) -> (Message, Giver) {
        match message {
            Message::Bypass(it) if self.journal.is_genuine_bypass(&it) => {
                (Message::Run(it.run), Giver::Guardian)
            }
            Message::Bypass(it) => (Message::Run(it.run), self.giver()),
            _ => (message, self.giver()),
        }
    }

    fn giver(&self) -> Giver {
        match self.phone {
            Some(PhoneTerms { is_from_relay: true, .. }) => Giver::Relay,
            _ if is_source(self.journal, self.peer) => Giver::Guardian,
            _ => Giver::Other,
        }
    }

    /// Whether a quorum's receipts wait for `run`. It may then use the reserve, or pending facts that
    /// came first would keep an acknowledged one out. While a delete is pending, one receipt is enough:
    /// full guardians that each took a different last save could store none of each other's for it.
    fn is_vouched_for(&self, run: &Run) -> bool {
        let names = |head: &Head| head.log == run.log && head.seq >= run.first;
        let vouching = self.parked.iter().filter(|(id, receipt)| {
            *id == self.journal.id && receipt_heads(receipt).iter().any(names)
        });
        let authors = BTreeSet::from_iter(vouching.map(|(_, receipt)| receipt.author));
        let is_pending_delete = |(tip, branch): (Place, &Branch)| {
            branch.tip.log.is_spare() && !self.journal.root.settled.has(tip)
        };
        authors.len() >= self.journal.epoch.quorum().max(1)
            || (!authors.is_empty() && self.journal.live_branches().any(is_pending_delete))
    }

    /// Keeps a genuine receipt until its facts arrive, if there is room.
    fn park(&mut self, receipt: Statement) -> bool {
        let (id, slot) = (self.journal.id, receipt.slot());
        let is_rival = |(of, old): &(JournalId, Statement)| {
            (*of, old.author) == (id, receipt.author) && old.slot() == slot
        };
        // News that was held back may come after an answer with a later receipt.
        if self.parked.iter().any(|parked| is_rival(parked) && parked.1.version > receipt.version) {
            return true;
        }
        self.parked.retain(|parked| !is_rival(parked));
        let fits = slot.kind == Kind::Receipt
            && receipt_heads(&receipt).len() <= PARKED_HEADS_MAX
            && self.parked.len() < PARKED_RECEIPTS_MAX;
        self.parked.extend(fits.then_some((id, receipt)));
        fits
    }

    fn unpark(&mut self) -> Result<()> {
        let mut index = 0;
        while let Some((id, receipt)) = self.parked.get(index) {
            let is_due = *id == self.journal.id
                && receipt_heads(receipt).iter().all(|it| it.seq <= self.journal.highest(it.log));
            if is_due && self.journal.keep_statement(self.rows, receipt)? != Verdict::NeedsFacts {
                self.parked.remove(index);
            } else {
                index += 1;
            }
        }
        Ok(())
    }
}

/// Whether `phone` is a guardian, which holds all that it names. A friend could pour in a thief's forks.
pub(crate) fn is_source(journal: &Journal, phone: PeerKey) -> bool {
    journal.sources().any(|seat| seat.phone() == phone)
}

pub(crate) fn receipt_heads(statement: &Statement) -> &[Head] {
    match &statement.body {
        Body::Receipt { heads, .. } => heads,
        _ => &[],
    }
}
