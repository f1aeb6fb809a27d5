//! What the store keeps about one phone, and how each event changes it.
//!
//! Times are milliseconds since 1970, by the store's clock if it has one.

use serde::{Deserialize, Serialize};

use super::budget::Pace;
use super::question::Question;
use super::{PUSH_REQUEST_MS, PUSH_WAIT_MS, PhonePush, PushFate, PushReason, Turns};
use crate::ids::{decode, encode};
use crate::limits::{PUSH_ASKER_QUESTIONS_MAX, PUSH_QUESTIONS_MAX, PUSH_WANTS_MAX};
use crate::wire::{Registration, Serial};
use crate::{PeerKey, PushRefusal, PushToken};

/// The first byte of a record. One of another version counts as none.
const VERSION: u8 = 1;
const DAY_MS: u64 = 24 * 3_600_000;
/// An older question has most likely been shown, whatever has become of the first mailbox since.
const TAKE_OVER_MS: u64 = 60_000;
/// A token goes this long after its phone last sent it. FCM's expire then too.
const TOKEN_MS: u64 = 270 * DAY_MS;
/// The same for a phone that has never been a member of a journal here.
const STRANGER_TOKEN_MS: u64 = 31 * DAY_MS;

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(super) struct Record {
    pub registered: Option<Registered>,
    pub turns: Option<Turns>,
    pub wants: Vec<Want>,
    /// The pushes that still count, oldest first.
    pub sent: Vec<Sent>,
    /// The first silent push since the phone was last heard, and whether there was a visible one.
    pub unanswered_ms: Option<u64>,
    pub is_showing: bool,
    /// Undelivered pushes in a row, and until when they hold back the next.
    pub failures: Failures,
    pub quiet_ms: u64,
    /// The relay that keeps a timer for this phone.
    pub planner: u32,
}

/// A count. Its top bit says that the provider has rejected the token meanwhile, so that the record keeps its layout.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(super) struct Failures(u8);

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(super) struct Registered {
    serial: Serial,
    /// There is none once it is dead.
    token: Option<PushToken>,
    /// When the phone first sent it, and on which day it last did.
    first_ms: u64,
    last_ms: u64,
    is_member: bool,
}

/// Something that waits for the phone.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(super) struct Want {
    pub need: Need,
    /// When it last had news, and when its first push is due.
    pub noted_ms: u64,
    pub due_ms: u64,
}

/// A journal is named by the start of its id.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(super) enum Need {
    Question(Question),
    Agreement,
    Receipt {
        journal: u64,
    },
    /// Receipts in so many journals that the record no longer says which.
    Receipts,
    Acknowledgement,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(super) struct Sent {
    pub kind: Kind,
    /// When it was planned, and by when it has left.
    pub at_ms: u64,
    pub left_ms: u64,
}

/// Each kind has a bound of its own.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(super) enum Kind {
    Silent,
    Question(Question),
    Reminder,
}

/// Making one twice is the same as making it once.
#[derive(Clone, Debug)]
pub(super) enum Change {
    /// A spare is pushed only if one of those who are asked first does not come.
    Wanted {
        need: Need,
        is_spare: bool,
        turns: Option<Turns>,
    },
    Unwanted(Need),
    Fate(Box<PhonePush>, PushFate),
    /// This push has never left its relay.
    Withdrawn(Sent),
}

impl Failures {
    const REJECTED: u8 = 0x80;

    fn count(self) -> u8 {
        self.0 & !Self::REJECTED
    }

    fn is_rejected(self) -> bool {
        self.0 & Self::REJECTED != 0
    }

    fn add(&mut self, fate: PushFate) {
        let is_rejected = self.is_rejected() || matches!(fate, PushFate::Rejected { .. });
        self.0 =
            (self.count() + 1).min(!Self::REJECTED) | if is_rejected { Self::REJECTED } else { 0 };
    }
}

impl Need {
    pub fn question(self) -> Option<Question> {
        if let Self::Question(question) = self { Some(question) } else { None }
    }
}

impl Kind {
    pub fn question(self) -> Option<Question> {
        if let Self::Question(question) = self { Some(question) } else { None }
    }
}

impl Sent {
    pub fn is_for(&self, question: Question) -> bool {
        self.kind.question().is_some_and(|it| it.is(question))
    }
}

impl Record {
    pub fn read(bytes: &[u8]) -> Self {
        bytes.strip_prefix(&[VERSION]).and_then(decode).unwrap_or_default()
    }

    /// None, if nothing in it is of any more use.
    pub fn bytes(&self) -> Vec<u8> {
        if self.is_empty() { Vec::new() } else { encode(&(VERSION, self)) }
    }

    pub fn is_empty(&self) -> bool {
        let is_idle = self.wants.is_empty() && self.sent.is_empty() && self.unanswered_ms.is_none();
        is_idle && self.registered.is_none()
    }

    /// The last push for a question, unless the phone has woken since. Its provider may still be keeping it.
    pub fn unseen_question(&self) -> Option<Sent> {
        self.sent.iter().rfind(|it| self.is_showing && it.kind.question().is_some()).copied()
    }

    pub fn note_member(&mut self) {
        self.registered.iter_mut().for_each(|it| it.is_member = true);
    }

    pub fn token(&self) -> Option<&PushToken> {
        self.registered.as_ref()?.token.as_ref()
    }

    /// Whether the journal's other mailbox sends this push. A first showing is left to it only if the phone has said,
    /// under this `list` of relays, that it has the token too. A question had better come twice than late.
    pub fn leaves_to_other(&self, question: Question, list: u32) -> bool {
        let is_alone = |it: &Registered| it.token.is_some() && !it.serial.is_shared_under(list);
        question.is_sent_elsewhere()
            && (question.is_repeat() || !self.registered.as_ref().is_some_and(is_alone))
    }

    /// Has this mailbox show the questions of `journal` that have just come, and that it has left to the other or would.
    pub fn take_over(&mut self, journal: u64, list: u32, at_ms: u64) {
        for index in 0..self.wants.len() {
            let Want { need, noted_ms, .. } = self.wants[index];
            if let Some(first) = need.question().and_then(Question::first_elsewhere)
                && (first.journal == journal && at_ms <= noted_ms + TAKE_OVER_MS)
                && self.leaves_to_other(first, list)
            {
                self.sent.retain(|it| it.kind != Kind::Question(first));
                self.wants[index].need = Need::Question(first.alone());
            }
        }
    }

    /// Whether it is as `new` would have it.
    pub fn has_taken(&self, new: &Registration) -> bool {
        match &self.registered {
            Some(it) => new.token.is_some() && it.serial.is(new.serial),
            None => new.token.is_none(),
        }
    }

    pub fn register(
        &mut self,
        new: &Registration,
        is_member: bool,
        now_ms: u64,
    ) -> Result<(), PushRefusal> {
        let is_member = is_member || self.registered.as_ref().is_some_and(|it| it.is_member);
        let same = self.registered.as_ref().filter(|it| it.serial.is(new.serial));
        if same.is_some_and(|it| it.token.is_none()) {
            return Err(PushRefusal::Dead);
        }
        let Registration { serial, token } = new.clone();
        // All phones register again after a restart, which should cost few writes.
        let (first_ms, last_ms) = (same.map_or(now_ms, |it| it.first_ms), now_ms - now_ms % DAY_MS);
        if token.as_ref() != self.token() {
            (self.failures, self.quiet_ms) = Default::default();
        }
        let registered = Registered { serial, token, first_ms, last_ms, is_member };
        self.registered = Some(registered).filter(|it| it.token.is_some());
        if self.failures.is_rejected() { Err(PushRefusal::Rejected) } else { Ok(()) }
    }

    pub fn hear(&mut self, at_ms: u64, pace: &Pace) {
        // A guardian shows by its receipt that it is done, unless it can give none.
        let done_ms = |want: &Want| match want.need {
            Need::Receipt { .. } => want.noted_ms + pace.grace_ms,
            _ => want.noted_ms + 1,
        };
        self.wants.retain(|want| at_ms < done_ms(want));
        self.unanswered_ms.take_if(|since_ms| *since_ms <= at_ms);
        self.is_showing &= self.sent.iter().any(|it| it.kind != Kind::Silent && it.at_ms > at_ms);
    }

    pub fn change(&mut self, change: &Change, at_ms: u64, pace: &Pace) {
        match *change {
            Change::Wanted { need, is_spare, turns } => {
                let due_ms = at_ms + pace.grace_ms + if is_spare { pace.spare_ms } else { 0 };
                self.turns = turns;
                self.note_member();
                self.want(Want { need, noted_ms: at_ms, due_ms }, pace);
            }
            Change::Unwanted(need) => {
                self.wants.retain(|want| want.need != need || want.noted_ms > at_ms);
            }
            Change::Fate(ref push, fate) => self.settle(push, fate, at_ms, pace),
            Change::Withdrawn(push) => self.take_back(push),
        }
    }

    fn want(&mut self, new: Want, pace: &Pace) {
        let is_receipt = |want: &Want| matches!(want.need, Need::Receipt { .. });
        if let Need::Question(question) = new.need {
            self.want_shown(new, question, pace);
        } else if let Some(all) = self.wants.iter_mut().find(|it| it.need == Need::Receipts)
            && is_receipt(&new)
        {
            // So a busy guardian's record is not written for each save.
            if new.noted_ms > all.noted_ms + pace.period_ms {
                all.noted_ms = new.noted_ms;
            }
        } else if let Some(known) = self.wants.iter_mut().find(|it| it.need == new.need) {
            known.noted_ms = known.noted_ms.max(new.noted_ms);
            known.due_ms = known.due_ms.min(new.due_ms);
        } else if is_receipt(&new)
            && self.wants.iter().filter(|it| is_receipt(it)).count() >= PUSH_WANTS_MAX
        {
            let merged = self.wants.extract_if(.., |it| is_receipt(it));
            let due_ms = merged.map(|it| it.due_ms).fold(new.due_ms, u64::min);
            self.wants.push(Want { need: Need::Receipts, due_ms, ..new });
        } else {
            self.wants.push(new);
        }
    }

    /// A question takes the place of its asker's earlier one in that journal, but of nobody else's.
    /// A repeat stays, since the first showing may never have been sent.
    fn want_shown(&mut self, new: Want, question: Question, pace: &Pace) {
        let counts = |it: &&Sent| new.noted_ms < it.left_ms + pace.remembered_ms(it.kind);
        if self.sent.iter().filter(counts).any(|it| it.is_for(question)) {
            return;
        }
        let is_replaced = |it: Question| {
            it.journal == question.journal && it.asker == question.asker && !it.is_repeat()
        };
        self.wants.retain(|want| !want.need.question().is_some_and(is_replaced));
        // No more could be shown before they expire.
        let windows = pace.kept_ms(new.need) / pace.remembered_ms(Kind::Question(question));
        let waiting = || self.wants.iter().filter_map(|want| want.need.question());
        let of_asker = waiting().filter(|it| it.asker == question.asker).count();
        let has_room = waiting().count() < PUSH_QUESTIONS_MAX * windows as usize
            && of_asker < PUSH_ASKER_QUESTIONS_MAX * windows as usize;
        self.wants.extend(has_room.then_some(new));
    }

    /// Adds a push. Until its fate is known, it counts as leaving at the last moment that it may.
    pub fn spend(
        &mut self,
        phone: PeerKey,
        (reason, kind): (PushReason, Kind),
        now_ms: u64,
    ) -> PhonePush {
        let sent = Sent { kind, at_ms: now_ms, left_ms: now_ms + PUSH_WAIT_MS + PUSH_REQUEST_MS };
        self.sent.push(sent);
        let follows_visible = self.is_showing;
        match kind {
            Kind::Silent => _ = self.unanswered_ms.get_or_insert(now_ms),
            _ => self.is_showing = true,
        }
        let registered =
            self.registered.as_ref().map(|it| (it.serial, now_ms.saturating_sub(it.first_ms)));
        let token = self.token().cloned();
        PhonePush { phone, reason, token, follows_visible, registered, sent, claim: None }
    }

    fn take_back(&mut self, push: Sent) {
        self.sent.retain(|it| *it != push);
        self.unanswered_ms.take_if(|since_ms| *since_ms == push.at_ms);
    }

    fn settle(&mut self, push: &PhonePush, fate: PushFate, at_ms: u64, pace: &Pace) {
        let Some(index) = self.sent.iter().position(|it| *it == push.sent) else { return };
        let (serial, age_ms) = push.registered.unzip();
        let number = |serial: Serial| serial.marked(false);
        let is_same_token =
            self.registered.as_ref().map(|it| number(it.serial)) == serial.map(number);
        if fate < PushFate::Unknown {
            self.take_back(push.sent);
        } else {
            self.sent[index].left_ms = at_ms.max(push.sent.at_ms);
            // All tries of one question count as one push.
            let Sent { kind, at_ms, .. } = push.sent;
            self.sent
                .retain(|it| kind.question().is_none() || it.kind != kind || it.at_ms >= at_ms);
        }
        match fate {
            PushFate::Delivered => {
                (self.failures, self.quiet_ms) = Default::default();
                if let Kind::Question(question) = push.sent.kind {
                    let is_shown =
                        |it: &mut Want| it.need.question().is_some_and(|it| it.is(question));
                    let shown = self.wants.extract_if(.., is_shown).last();
                    let repeat = shown.zip(question.repeat().map(Need::Question));
                    self.wants.extend(repeat.map(|(want, need)| Want { need, ..want }));
                }
            }
            PushFate::Undelivered { retry_ms } | PushFate::Rejected { retry_ms }
                if is_same_token =>
            {
                self.quiet_ms =
                    at_ms + pace.backoff_ms(self.failures.count(), retry_ms, push.phone);
                self.failures.add(fate);
            }
            // A token that the app was given after it died may have come back to life. It has a day to.
            PushFate::Dead { for_ms } if is_same_token && age_ms >= Some(for_ms.min(DAY_MS)) => {
                self.registered.iter_mut().for_each(|it| it.token = None);
            }
            PushFate::Dead { .. } if is_same_token => self.quiet_ms = at_ms + pace.beat_ms,
            _ => {}
        }
    }

    /// Drops what no longer counts. Times that a wrong clock has put far ahead become the present.
    pub fn forget_old(&mut self, now_ms: u64, pace: &Pace) {
        let mend = |at_ms: &mut u64| {
            if *at_ms > now_ms + pace.ahead_ms_max {
                *at_ms = now_ms;
            }
            *at_ms
        };
        self.wants.retain_mut(|want| {
            mend(&mut want.due_ms);
            now_ms < mend(&mut want.noted_ms) + pace.kept_ms(want.need)
        });
        let unseen = self.unseen_question();
        self.sent.retain_mut(|sent| {
            let kept_ms =
                if unseen == Some(*sent) { pace.shown_ms } else { pace.remembered_ms(sent.kind) };
            mend(&mut sent.at_ms);
            now_ms < mend(&mut sent.left_ms) + kept_ms
        });
        self.unanswered_ms.take_if(|since_ms| mend(since_ms) + TOKEN_MS <= now_ms);
        self.registered.take_if(|it| {
            mend(&mut it.first_ms);
            mend(&mut it.last_ms) + if it.is_member { TOKEN_MS } else { STRANGER_TOKEN_MS }
                <= now_ms
        });
        mend(&mut self.quiet_ms);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Never change these bytes: a relay may hold such a record, and would forget its token.
    #[test]
    fn a_record_of_version_1_is_read() {
        let question = Question::new(7, 8, 0, crate::MailboxRank::Only);
        let needs = [
            Need::Question(question),
            Need::Agreement,
            Need::Receipt { journal: 7 },
            Need::Receipts,
            Need::Acknowledgement,
        ];
        let kinds = [Kind::Silent, Kind::Question(question), Kind::Reminder];
        let token = Some(PushToken::Fcm { token: "ab".into() });
        let record = Record {
            registered: Some(Registered {
                serial: Serial(2),
                token,
                first_ms: 3,
                last_ms: 4,
                is_member: true,
            }),
            turns: Some(Turns::ALL),
            wants: needs.map(|need| Want { need, noted_ms: 5, due_ms: 6 }).into(),
            sent: kinds.map(|kind| Sent { kind, at_ms: 9, left_ms: 10 }).into(),
            unanswered_ms: Some(11),
            is_showing: true,
            failures: Failures(12),
            quiet_ms: 13,
            planner: 14,
        };
        let stored = "01 01020101026162030401 010001 05 0007080506 010506 02070506 030506 040506 \
                      03 00090a 010708090a 02090a 010b 01 0c 0d 0e";
        assert_eq!(Record::read(&hex::decode(stored.replace(' ', "")).unwrap()), record);
    }
}
