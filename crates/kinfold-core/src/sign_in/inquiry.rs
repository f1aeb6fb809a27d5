//! Asking one mailbox for an identity's commits, and verifying them.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use super::LOOK_UP_GENERATION;
use super::state::{Verified, mark};
use crate::agreement::Closings;
use crate::cards::SeatCard;
use crate::chain::Beginning;
use crate::crypto::SigningSecret;
use crate::limits::{LOOK_UP_CLOSINGS_MAX, LOOK_UP_WORDS_MAX, Limits};
use crate::roster::Seat;
use crate::statement::{Body, Statement};
use crate::sync::{Gate, Session};
use crate::wire::{Ask, Chunks, Detail, Gap, Message, Side, Tips};
use crate::word::Word;
use crate::{
    Card, Cause, Contact, Counters, Hash, IdentityId, JournalId, PeerKey, Request, SeatKey,
};

/// The pause before dialling a service again, after one of its relays has sent the inquiry away.
const ELSEWHERE_MS: u32 = 100;

/// One mailbox's part in a [`LookUp`](super::LookUp).
///
/// On each new link call [`begin`](Self::begin). Then send what [`take_frames`](Self::take_frames)
/// returns, and do so again after each frame that it has [received](Self::receive).
pub struct Inquiry {
    pub(super) relay: Contact,
    ids: (JournalId, IdentityId),
    request: Request,
    session: Session,
    /// The end of what is verified, which at first is the state of the earlier look-up.
    pub(super) last: Option<Verified>,
    /// The mark of each epoch that this mailbox has shown.
    pub(super) marks: BTreeMap<u64, Hash>,
    gap: Option<Gap>,
    /// The closings with which the mailbox shows a halt. They come before the commits.
    proof: Vec<Statement>,
    pub(super) answer: Answer,
    has_signed_list: bool,
    pub(super) said: Said,
}

/// What a mailbox has said beside its commits. Only the end of the longest chain tells how much of it counts.
#[derive(Default)]
pub(super) struct Said {
    pub words: Vec<Word>,
    pub revocations: Vec<Statement>,
    /// An open proposal would drop a device's key.
    pub is_dropping: bool,
}

/// What to do with the link.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Next {
    /// Wait for another frame.
    Listen,
    /// Hang up, and make another.
    Redial {
        /// How long to stay away.
        after_ms: u32,
    },
    /// Hang up.
    End,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Answer {
    /// It has sent all that it holds. Each of those commits is in `marks`, or is before them.
    Whole(Option<Gap>),
    Short(Cause),
    /// It has proved that two proposals have won this epoch.
    Halted(u64),
    /// It has sent a malformed frame, or a commit or proof that does not verify.
    Bad,
}

impl Inquiry {
    pub(super) fn new(
        relay: Contact,
        ids: (JournalId, IdentityId),
        key: &SigningSecret,
        last: Option<Verified>,
    ) -> Self {
        let contact = Contact { key: PeerKey(key.public()), address: None };
        let card = SeatCard::Clear(Card { name: String::new(), contact });
        let seat = Seat { key: SeatKey(key.public()), seal: key.seal_key(), card };
        let request = Request::signed(ids, LOOK_UP_GENERATION, seat, key);
        let (session, answer) = (session(relay.key), Answer::Short(Cause::OutOfTime));
        let (marks, gap, proof) = Default::default();
        Self {
            relay,
            ids,
            request,
            session,
            last,
            marks,
            gap,
            proof,
            answer,
            has_signed_list: false,
            said: Said::default(),
        }
    }

    /// The relay to dial.
    pub fn relay(&self) -> &Contact {
        &self.relay
    }

    /// Asks, on a new link.
    pub fn begin(&mut self) {
        (self.session, self.gap, self.proof) = (session(self.relay.key), None, Vec::new());
        self.said = Said::default();
        let detail = Detail {
            // The last one that it knows too, which shows whether the mailbox has the same chain.
            chain: self.last.as_ref().map_or(0, |last| last.epoch.number),
            salt: [0; 4],
            tips: Tips::Marked { marks: Vec::new(), latest_base: 0 },
            chunks: Chunks::OnlyCommits,
            has_no_room: true,
            shelves: None,
            tags: Vec::new(),
        };
        let ask = Ask {
            seen: None,
            holds: [0; 8],
            is_live: false,
            wants_pass: false,
            turns: None,
            claim: Some(self.request.clone()),
            detail: Some(detail),
        };
        self.session.send(self.ids.0, &Message::Ask(Box::new(ask)));
    }

    /// The frames to send now. It keeps no time: a relay says when it wants a confirmation at once.
    pub fn take_frames(&mut self) -> Vec<Vec<u8>> {
        self.session.take_frames(0, &mut Counters::default())
    }

    /// Takes one of the relay's frames.
    pub fn receive(&mut self, frame: &[u8]) -> Next {
        let Some(batches) = self.session.receive(frame, 0) else { return self.end(Answer::Bad) };
        self.session.note_handled();
        let journal = self.ids.0;
        let batches = batches.into_iter().filter(|(id, _)| id.is_none_or(|id| id == journal));
        let mut steps = batches.flat_map(|(_, messages)| messages).map(|it| self.handle(it));
        steps.find(|next| *next != Next::Listen).unwrap_or(Next::Listen)
    }

    /// Says that the relay hands out an operator's signed list, so that its phones may have spares.
    pub fn note_signed_list(&mut self) {
        self.has_signed_list = true;
    }

    /// Whether that has been said.
    pub fn has_signed_list(&self) -> bool {
        self.has_signed_list
    }

    /// Says that a dial has failed, or that the link has ended early.
    pub fn fail(&mut self, cause: Cause) -> Next {
        self.end(Answer::Short(cause))
    }

    /// Whether the last commit that it has shown begins this epoch.
    pub(super) fn is_at(&self, epoch: Option<u64>) -> bool {
        self.marks.keys().last().copied() == epoch
    }

    fn handle(&mut self, message: Message) -> Next {
        match message {
            Message::Commit(number, beginning) => return self.take(number, &beginning),
            Message::Statement(said) if said.closing().is_some() => return self.take_closing(said),
            Message::Refilling(gaps) => self.gap = self.gap.max(gaps.worst),
            Message::Statement(said) if said.body == Body::Revoked => {
                return self.keep(said, |it| &mut it.revocations);
            }
            Message::Word(word) => return self.keep(word, |it| &mut it.words),
            Message::Dropping => self.said.is_dropping = true,
            // It has no room for a commit.
            Message::Full { .. } => self.gap = self.gap.max(Some(Gap::Missed)),
            Message::Done(_) if !self.proof.is_empty() => return self.end(Answer::Bad),
            // Its chain is shorter than the one that is known, and may be another.
            Message::Done(_) if self.marks.is_empty() && self.last.is_some() => {
                self.last = None;
                return Next::Redial { after_ms: 0 };
            }
            Message::Done(done) => {
                let shown = self.marks.last_key_value().map_or(0, |(number, _)| number + 1);
                return match shown == done.chain {
                    true => self.end(Answer::Whole(self.gap)),
                    false => self.fail(Cause::Refilling),
                };
            }
            Message::Busy { retry_ms } => {
                self.fail(Cause::Busy);
                return Next::Redial { after_ms: retry_ms };
            }
            Message::Elsewhere => {
                self.fail(Cause::Busy);
                return Next::Redial { after_ms: ELSEWHERE_MS };
            }
            Message::Denied { .. } => return self.fail(Cause::Denied),
            Message::Unadmitted { is_banned: true } => return self.fail(Cause::Banned),
            Message::Unadmitted { is_banned: false } => return self.fail(Cause::Denied),
            Message::NeedsUpgrade(Side::Sender) => return self.fail(Cause::AnotherVersion),
            Message::NeedsUpgrade(Side::Receiver) => return self.fail(Cause::NeedsUpgrade),
            _ => {}
        }
        Next::Listen
    }

    fn take(&mut self, number: u64, beginning: &Beginning) -> Next {
        match &self.last {
            Some(last) if number == last.epoch.number && mark(beginning) == last.mark => {
                self.marks.insert(number, last.mark);
            }
            // Only its chain from the genesis on can tell a second commit from a forged one.
            Some(last) if number == last.epoch.number && self.marks.is_empty() => {
                self.last = None;
                return Next::Redial { after_ms: 0 };
            }
            last => match Verified::follow(last.as_ref(), self.ids, beginning) {
                Some(next) => {
                    self.marks.insert(next.epoch.number, next.mark);
                    self.last = Some(next);
                }
                None => return self.end(Answer::Bad),
            },
        }
        if self.proves_halt() { self.end(Answer::Halted(number)) } else { Next::Listen }
    }

    fn keep<T>(&mut self, item: T, list: fn(&mut Said) -> &mut Vec<T>) -> Next {
        let list = list(&mut self.said);
        if list.len() >= LOOK_UP_WORDS_MAX {
            return self.end(Answer::Bad);
        }
        list.push(item);
        Next::Listen
    }

    fn take_closing(&mut self, closing: Statement) -> Next {
        if self.proof.len() >= LOOK_UP_CLOSINGS_MAX || !self.marks.is_empty() {
            return self.end(Answer::Bad);
        }
        self.proof.push(closing);
        // The guardians of that epoch may be known only from the chain's start.
        self.last.take().map_or(Next::Listen, |_| Next::Redial { after_ms: 0 })
    }

    /// Whether two quorums have closed the last epoch that is verified, for different proposals.
    fn proves_halt(&self) -> bool {
        let Some(Verified { journal, epoch, .. }) = &self.last else { return false };
        let genuine = self.proof.iter().filter(|it| epoch.has_guardians_word(*journal, it));
        let closed = genuine.filter_map(|it| Some((it.author, it.closing()?.proposal)));
        Closings(Vec::from_iter(BTreeSet::from_iter(closed))).show_two_commits(epoch.quorum(), None)
    }

    fn end(&mut self, answer: Answer) -> Next {
        self.answer = answer;
        Next::End
    }
}

fn session(relay: PeerKey) -> Session {
    let limits = Limits::phone();
    Session::new(relay, &Arc::new(Gate::new(&limits)), &limits, 0)
}
