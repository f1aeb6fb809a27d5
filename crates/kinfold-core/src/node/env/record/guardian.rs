//! What a guardian or friend has promised in one journal.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use super::{ReadOnly, Record, advance};
use crate::consent::Answers;
use crate::limits::REQUESTS_MAX;
use crate::proposal::ProposalId;
use crate::roster::{Epoch, Seat};
use crate::statement::Statement;
use crate::{Answer, Error, Hash, Head, Request, Result, SeatKey};

pub(in crate::node) type GuardianRecord = ReadOnly<GuardianFields>;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(in crate::node) struct GuardianFields {
    /// The heads that its receipts and closings name.
    pub held: Vec<Head>,
    pub vote: Option<Statement>,
    pub closing: Option<Statement>,
    /// It signs no closing for an epoch below this one.
    pub next_closing: u64,
    /// The requests that it was handed or has answered, in this generation or a later one, and
    /// its yes to the one that began this generation.
    pub requests: Vec<(Request, Answer)>,
    pub answers: Answers,
    /// The hash of the stance that it last published.
    pub stance: Option<Hash>,
    pub taken_over: u64,
    /// The guardian changes of whose handovers it has held a quorum, by the epochs that they began.
    pub handed: Vec<u64>,
    pub notice: Option<Notice>,
    /// As a leaver: when it may drop the data even if some of the new set lack it. As a newcomer that
    /// has let go: until when it refuses the changes that would seat it.
    pub free_at_s: Option<u64>,
    /// Its closings before `closing` that a take-over may need, oldest first (R10).
    pub late_closings: Vec<Statement>,
    pub earlier: EarlierSeats,
    /// Set while only relays answer that the owner may never dial: from when those will do.
    pub unheard_until_s: Option<u64>,
    pub held_deals: Vec<HeldDeal>,
    /// The last questions about the end of a wait that it has told its app of.
    pub told: Option<Hash>,
}

/// A proposed deal that a guardian has seen without a `Ready` from all who stay (R10).
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(in crate::node) struct HeldDeal {
    pub epoch: u64,
    /// The start of the proposal's hash.
    pub proposal: u64,
    /// The steady time from which it passes over the silent ones.
    pub until_s: u64,
}

/// What a holder that has resigned does with its copy.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(in crate::node) enum Notice {
    /// It keeps it for as long as anyone may count on it.
    Keeps,
    /// It drops it once it has told the owner so,
    Drops,
    /// or without telling.
    DropsNow,
    /// It has accepted a friend's seat since, and so has resigned only as a guardian.
    StaysAsFriend,
}

/// The seats that a guardian had when it got a fresh one while it was behind. They may still owe
/// closings, but give none until it holds again what they vouched for.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(in crate::node) struct EarlierSeats {
    pub seats: Vec<SeatKey>,
    pub held: Vec<Head>,
}

/// The proposals that a guardian's vote and closing in one epoch need, and the statements that
/// hold them and make them eligible.
#[derive(Serialize, Deserialize)]
pub(in crate::node) struct Grounds {
    pub epoch: u64,
    pub proposals: BTreeSet<ProposalId>,
    pub statements: Vec<Statement>,
    /// The spans of each compaction among those, which are left out there.
    pub spans: Vec<Vec<u8>>,
}

/// Receipts, votes and closings.
impl GuardianRecord {
    /// It gives a receipt for `heads`.
    pub fn vouch(&mut self, heads: &[Head]) {
        advance(&mut self.0.held, heads);
    }

    /// Its seats are lost, and with them all but its person's noes.
    pub(super) fn lose_seats(&mut self) {
        let mut answers = std::mem::take(&mut self.0.answers);
        answers.change_seat();
        self.0 = GuardianFields { answers, ..GuardianFields::default() };
    }

    pub fn cast_vote(&mut self, vote: Statement) {
        self.0.vote = Some(vote);
    }

    /// It has signed `closing` for `heads`, while the journal is in epoch `present`.
    pub fn close_epoch(
        &mut self,
        closing: Statement,
        heads: Vec<Head>,
        late_closings: Vec<Statement>,
        present: u64,
    ) {
        let it = &mut self.0;
        it.held = heads;
        if !it.earlier.seats.contains(&closing.author) {
            // Its earlier seats close only epochs before this one.
            it.earlier = EarlierSeats::default();
        }
        it.next_closing = closing.epoch + 1;
        (it.closing, it.late_closings) = (Some(closing), late_closings);
        it.vote.take_if(|vote| vote.epoch < present);
    }

    /// It was no guardian in epoch `number`, so it owes no closing.
    pub fn pass_over_epoch(&mut self, number: u64) {
        self.0.next_closing = number + 1;
    }

    /// It takes over from the leavers of the deal that began epoch `dealt`, and vouches for `held`.
    pub fn take_over(&mut self, dealt: u64, held: Vec<Head>) {
        (self.0.taken_over, self.0.held) = (dealt, held);
    }

    /// It holds a quorum of the handovers of the deal that began epoch `dealt`.
    pub fn vouch_for_handovers(&mut self, dealt: u64) {
        self.0.handed.push(dealt);
    }

    /// It holds a proposed deal back until `until_s`, and forgets those of other epochs.
    pub fn hold_deal(&mut self, epoch: u64, proposal: u64, until_s: u64) {
        self.0.held_deals.retain(|it| it.epoch == epoch);
        self.0.held_deals.push(HeldDeal { epoch, proposal, until_s });
    }
}

/// Its person's answers, and what it tells the owner.
impl GuardianRecord {
    /// Keeps a request, in place of the oldest one without a yes if there is no room. Returns its index.
    pub fn take_request(&mut self, request: &Request) -> Result<usize> {
        let requests = &mut self.0.requests;
        if let Some(index) = requests.iter().position(|(known, _)| known.id() == request.id()) {
            return Ok(index);
        }
        if requests.len() >= REQUESTS_MAX {
            let spare = requests
                .iter()
                .position(|(_, answer)| matches!(answer, Answer::Open | Answer::Declined));
            requests.remove(spare.ok_or_else(|| {
                Error::Refused(format!(
                    "this guardian has approved {REQUESTS_MAX} requests already"
                ))
            })?);
        }
        let was_declined = self.0.answers.to(request.id(), &[]) == Some(false);
        requests
            .push((request.clone(), if was_declined { Answer::Declined } else { Answer::Open }));
        Ok(requests.len() - 1)
    }

    pub fn answer_request(&mut self, request: &Request, answer: Answer) -> Result<()> {
        self.take_request(request).map(|index| self.0.requests[index].1 = answer)
    }

    /// Time or a generation has passed, and these are the `requests` that are left.
    pub fn age_requests(&mut self, requests: Vec<(Request, Answer)>) {
        self.0.requests = requests;
    }

    /// Its person has answered, or waits have begun or ended, and these are its `answers` now.
    pub fn keep_answers(&mut self, answers: Answers) {
        self.0.answers = answers;
    }

    /// It tells its app of the questions with this `digest`.
    pub fn tell_of_questions(&mut self, digest: Option<Hash>) {
        self.0.told = digest;
    }

    pub fn publish_stance(&mut self, hash: Hash) {
        self.0.stance = Some(hash);
    }

    /// It waits until then for a peer through which the owner hears it. With `None`, it has one.
    pub fn wait_to_be_heard(&mut self, until_s: Option<u64>) {
        self.0.unheard_until_s = until_s;
    }

    pub fn give_notice(&mut self, notice: Notice) {
        self.0.notice = Some(notice);
    }

    /// As a leaver, it waits until then for the last of the new set. With `None`, no quorum has the data.
    pub fn wait_for_relief(&mut self, until_s: Option<u64>) {
        self.0.free_at_s = until_s;
    }
}

impl Record {
    /// Whether it means to leave the journal.
    pub fn has_resigned(&self) -> bool {
        self.guardian.notice.is_some_and(|it| it != Notice::StaysAsFriend)
    }

    /// The seats that the requests to recover ask for, of those that this guardian keeps.
    pub fn requested_seats(&self) -> impl Iterator<Item = &Seat> {
        self.guardian.requests.iter().map(|(request, _)| &request.seat)
    }

    /// Whether it guards `epoch`, has taken it over, has not closed it, and holds all that it vouched for.
    pub fn is_up_to_date_guardian(&self, epoch: &Epoch) -> bool {
        self.guardian_in(&epoch.circle).is_some()
            && !self.is_behind()
            && self.guardian.taken_over >= epoch.dealt
            && self.guardian.next_closing <= epoch.number
    }

    /// A holder has got the `fresh` seat that it waited for.
    pub fn begin_holders_seat(&mut self, fresh: SeatKey, holds_all_vouched: bool) {
        let guardian = &mut self.0.guardian.0;
        guardian.free_at_s = None;
        guardian.answers.change_seat();
        if !holds_all_vouched {
            // The fresh seat has vouched for nothing. The others may still owe closings, which
            // they can give only if all that they vouched for comes back.
            guardian.earlier.seats =
                self.0.seats.iter().copied().filter(|it| *it != fresh).collect();
            guardian.earlier.held.append(&mut guardian.held);
        }
    }
}
