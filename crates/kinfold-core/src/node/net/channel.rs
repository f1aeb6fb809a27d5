//! Where one journal stands with one peer.

use std::collections::BTreeMap;

use super::pace::Contest;
use super::tracing::Tracing;
use crate::journal::{Cut, Holding};
use crate::statement::{Item, Section, Slot};
use crate::sync::Reader;
use crate::wire::{Chunks, Digest, OpenGaps, Witness};
use crate::word::WordWanted;
use crate::{Cause, Hash, Head, Lane, LinkId};

/// One journal on one link.
pub(in crate::node) struct Channel {
    pub link: LinkId,
    /// What the peer may read here.
    pub reader: Reader,
    pub counterpart: Counterpart,
    pub state: State,
    pub answer: LastAnswer,
    pub fitness: Fitness,
    /// When to compare again, if there is cause to.
    pub due: Option<Due>,
    /// Until when the peer is left alone, whatever is due.
    pub rests_until_ms: u64,
    /// What the peer last said that it holds.
    pub theirs: Option<Digest>,
    /// The start of the identity that the peer has named.
    pub identity: Option<Digest>,
    /// Why the last comparison ended short of level.
    pub trouble: Option<Cause>,
    /// The peer is a relay of a service, which cannot tell whether it has been down.
    pub is_service: bool,
    /// How many commits the peer held when it last denied this phone, the genesis included.
    pub denied_chain: u64,
    /// This phone is invited, and has found all mailboxes empty for so long that it gives up on them.
    pub has_long_been_empty: bool,
    /// The peer has shown that it may hold more than this phone, and has yet to say what.
    pub may_have_more: bool,
    /// Whether this phone had room for the facts that the peer last offered, if that is known.
    pub offer_fit: Option<bool>,
    /// Set once another mailbox waits for its turn.
    pub contest: Option<Contest>,
    /// This phone has pushed something since the peer last said that it was full.
    pub has_pushed: bool,
    /// It has said more than `busy` since this phone last asked.
    pub has_spoken: bool,
    /// Its last answer brought nothing.
    pub was_vain: bool,
    /// The last chunks that it has sent, in its present answer or unasked.
    pub brought: Option<Brought>,
    pub effort: Effort,
}

/// What the peer is to this journal. That stays the same while the channel is open.
pub(in crate::node) enum Counterpart {
    /// Any peer but a mailbox. It is always asked to push its news.
    Phone {
        /// It has yet to be told of news from elsewhere.
        owes_change: bool,
    },
    Mailbox(Mailbox),
}

/// What only a mailbox can say or be asked.
#[derive(Default)]
pub(in crate::node) struct Mailbox {
    /// Whether this phone has asked it to push its news.
    pub is_live: bool,
    /// What it has yet to catch up on itself.
    pub gaps: OpenGaps,
    /// What this phone has answered to those.
    pub witnessed: Option<Witness>,
    /// Its request for this guardian's word, until that is answered.
    pub word_wanted: Option<WordWanted>,
    /// The same for bypasses, with how many commits it held.
    pub bypasses_wanted: Option<(u64, Vec<crate::wire::Stretch>)>,
    /// It has been found lost on this link, or founded anew since this phone last met it.
    pub was_lost: bool,
    /// Since when it has been level though its partner has not, and what it held when it was last due to hear that.
    pub ahead_ms: Option<u64>,
    pub told_alone: Option<Digest>,
}

/// What the answer to the last question is worth, the best first. Only a new question improves it.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(in crate::node) enum LastAnswer {
    /// With it, equal digests make the two level.
    Counts,
    /// The peer is a mailbox with something more to say, which no digest shows.
    Partial,
    /// The question is from before this wake, or before another mailbox's gap.
    Outdated,
}

/// Whether the peer can keep what it is given.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(in crate::node) enum Fitness {
    Fit,
    /// It has had no room, forged a run, holds another identity, or needs another version of the protocol.
    Unfit,
    /// It has said in this wake that it lacks room on its disk, and not under a limit.
    DiskFull,
}

#[derive(Clone, Copy)]
pub(in crate::node) struct Brought {
    pub at_ms: u64,
    /// Otherwise they were held already.
    pub is_new: bool,
}

pub(in crate::node) enum State {
    /// The peer has not been asked in this wake.
    New,
    /// It has been asked for its digest.
    Checking,
    /// It has been asked for what this phone lacks.
    Fetching(Box<Question>),
    /// It is being sent a backlog.
    Giving,
    /// Nothing is under way. With nothing due and no trouble, the two are level.
    Idle,
}

#[derive(Clone, Copy)]
pub(in crate::node) struct Due {
    pub at_ms: u64,
    /// It waits only in the hope that the peer hears the news from elsewhere, so a hurry ends it.
    pub is_lazy: bool,
}

/// What this phone held when it asked, and what has come of that so far.
pub(in crate::node) struct Question {
    /// The end of its answer repeats this.
    pub salt: [u8; 4],
    pub holds: Digest,
    pub facts: Cut,
    pub items: Vec<Item>,
    pub shelves: Option<Section>,
    pub is_exact: bool,
    pub chunks: Chunks,
    /// It said that it has no room, so a mailbox may have let go of what it lacks.
    pub has_no_room: bool,
    /// The peer's facts, if it has named them.
    pub has: Option<Holding>,
    /// The latest version in each slot of the receipts that came before their facts.
    pub early: BTreeMap<Slot, u64>,
    /// The lost bodies that the mailbox has asked for amid its answer.
    pub wanted: Vec<crate::wire::Stretch>,
    pub has_stored: bool,
    pub has_missed: bool,
    pub is_full: bool,
    pub lacks_proof: bool,
}

/// What has been tried since the two last held the same, so that nothing is tried for ever.
#[derive(Default)]
pub(in crate::node) struct Effort {
    /// The next question names whole heads, since logs may have forked.
    pub is_exact: bool,
    /// The next question is for the chunks that closings name. The last one was, in this epoch and
    /// while the peer held this.
    pub wants_closed: bool,
    pub closed: Option<(u64, Option<Digest>)>,
    /// The next question is about the page of shelves before this section.
    pub shelves: Option<Section>,
    pub recent: Recent,
    /// What both held when the shelves were last gone through to the end.
    pub shelved: Option<Hash>,
    /// The next questions go with requests for trails, and what both held when those last began.
    pub tracing: Option<Tracing>,
    pub traced: Option<(Digest, Digest)>,
    /// The heads from which those began.
    pub named: Vec<crate::Head>,
    /// What both held when this phone last gave.
    pub gave: Option<(Digest, Digest)>,
    /// The peer has had no room for the rest of that.
    pub was_full: bool,
    /// What this phone held when it last gave saves, and statements, ahead of an answer's end.
    pub gave_saves: Option<Digest>,
    pub gave_statements: Option<Digest>,
    /// The peer has not taken receipts that it was given. So a head of its that this phone could
    /// not fetch may be a fork, and is no longer taken to be ahead.
    pub suspects_fork: bool,
    /// The facts that both held when this phone began to wait for another to give.
    pub waited: Option<Hash>,
    /// How often in a row the peer has been busy, and the wait that is doubled each time.
    pub refusals: u32,
    pub refused_for_ms: u32,
    /// The peer is a mailbox that lacked settled facts when it last named its own.
    pub lacks_settled: bool,
    /// How many facts were settled when it was last told so.
    pub warned_of: u64,
}

/// How the recent statements stand while the two go through their shelves, which can take a hundred round trips.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(in crate::node) enum Recent {
    #[default]
    Compared,
    /// One side has had news since, which no push has carried.
    Changed,
    /// A page has had its turn since then, so they come next.
    Due,
}

impl Effort {
    pub fn note_unpushed_news(&mut self) {
        self.recent = self.recent.max(Recent::Changed);
    }

    /// Whether only old epochs are left to compare, for which no other peer's turn waits.
    pub fn has_only_pages(&self) -> bool {
        self.shelves.is_some() && self.recent == Recent::Compared
    }

    /// The page of shelves that the next question is about, or `None` for the recent statements. Those take
    /// turns with the pages for as long as they change, so that neither holds the other up.
    pub fn take_next_page(&mut self) -> Option<Section> {
        let page = self.shelves.take_if(|_| self.recent != Recent::Due);
        let has_waited = page.is_some() && self.recent == Recent::Changed;
        self.recent = if has_waited { Recent::Due } else { Recent::Compared };
        page
    }
}

impl Question {
    /// Whether `head` is of a lane that this phone did not ask for in full.
    pub fn leaves_out(&self, head: &Head) -> bool {
        self.chunks != Chunks::All && head.log.lane == Lane::Bulk
    }
}

impl Channel {
    pub fn new(link: LinkId, reader: Reader, is_mailbox: bool) -> Self {
        Self {
            link,
            reader,
            counterpart: match is_mailbox {
                true => Counterpart::Mailbox(Mailbox::default()),
                false => Counterpart::Phone { owes_change: false },
            },
            state: State::New,
            answer: LastAnswer::Counts,
            fitness: Fitness::Fit,
            due: None,
            rests_until_ms: 0,
            theirs: None,
            identity: None,
            trouble: None,
            is_service: false,
            denied_chain: 0,
            has_long_been_empty: false,
            may_have_more: false,
            offer_fit: None,
            contest: None,
            has_pushed: false,
            has_spoken: false,
            was_vain: false,
            brought: None,
            effort: Effort::default(),
        }
    }

    pub fn mailbox(&self) -> Option<&Mailbox> {
        match &self.counterpart {
            Counterpart::Mailbox(mailbox) => Some(mailbox),
            Counterpart::Phone { .. } => None,
        }
    }

    pub fn mailbox_mut(&mut self) -> Option<&mut Mailbox> {
        match &mut self.counterpart {
            Counterpart::Mailbox(mailbox) => Some(mailbox),
            Counterpart::Phone { .. } => None,
        }
    }

    pub fn is_mailbox(&self) -> bool {
        self.mailbox().is_some()
    }

    /// A phone has none.
    pub fn gaps(&self) -> OpenGaps {
        self.mailbox().map(|it| it.gaps).unwrap_or_default()
    }

    /// Whether the peer is asked to push its news.
    pub fn is_live(&self) -> bool {
        self.mailbox().is_none_or(|it| it.is_live)
    }

    /// From the next question on.
    pub fn make_live(&mut self) {
        self.mailbox_mut().into_iter().for_each(|it| it.is_live = true);
    }

    /// Has a new question follow, which alone can make it live. The answer to an open one does not replace that.
    pub fn ask_for_news(&mut self) {
        self.owe_question();
        self.doubt();
    }

    /// Notes news that the peer has not been sent. Only a phone is told of that.
    pub fn owe_change(&mut self) {
        if let Counterpart::Phone { owes_change } = &mut self.counterpart {
            *owes_change = true;
        }
    }

    /// Whether the peer had yet to be told of news. The caller tells it.
    pub fn take_owed_change(&mut self) -> bool {
        match &mut self.counterpart {
            Counterpart::Phone { owes_change } => std::mem::take(owes_change),
            Counterpart::Mailbox(_) => false,
        }
    }

    /// Only in an answer does a mailbox tell of its gaps, or ask for words and lost bodies.
    pub fn owe_question(&mut self) {
        if self.is_mailbox() {
            self.answer = self.answer.max(LastAnswer::Partial);
        }
    }

    pub fn is_outdated(&self) -> bool {
        self.answer == LastAnswer::Outdated
    }

    /// Whether the peer has been found to hold another identity. It is then asked and given nothing.
    pub fn is_foreign(&self) -> bool {
        self.trouble == Some(Cause::AnotherIdentity)
    }

    pub fn is_unfit(&self) -> bool {
        self.fitness != Fitness::Fit
    }

    pub fn mark_unfit(&mut self) {
        self.fitness = self.fitness.max(Fitness::Unfit);
    }

    /// The peer has dropped something for want of room. That may have been a push, which only a comparison shows.
    pub fn on_full(&mut self) {
        if std::mem::take(&mut self.has_pushed) || !self.is_unfit() {
            self.doubt();
        }
        self.mark_unfit();
    }

    /// The same, and its disk is the cause.
    pub fn on_disk_full(&mut self) {
        self.on_full();
        self.fitness = Fitness::DiskFull;
    }

    /// Compares again at `at_ms` or sooner, unless the two turn out to hold the same by then.
    pub fn expect(&mut self, at_ms: u64, is_lazy: bool) {
        let due = self.due.get_or_insert(Due { at_ms, is_lazy });
        *due = Due { at_ms: due.at_ms.min(at_ms), is_lazy: due.is_lazy && is_lazy };
    }

    /// Compares again as soon as it can, whatever the peer has said so far.
    pub fn doubt(&mut self) {
        self.theirs = None;
        self.expect(0, false);
    }

    /// The same, and only the answer to a new question makes the peer level.
    pub fn ask_again(&mut self) {
        self.answer = LastAnswer::Outdated;
        self.doubt();
    }

    /// The same for a new wake, in which no answer to an earlier question counts.
    pub fn ask_afresh(&mut self) {
        if let Some(Mailbox { gaps, .. }) = self.mailbox_mut() {
            *gaps = OpenGaps { is_alias: gaps.is_alias, ..OpenGaps::default() };
        }
        (self.fitness, self.effort) = (self.fitness.min(Fitness::Unfit), Effort::default());
        self.ask_again();
    }

    /// The peer wants a question.
    pub fn on_missed(&mut self) {
        self.owe_question();
        self.effort.note_unpushed_news();
        self.doubt();
    }

    /// Notes that this phone holds `digest`. If the peer does too, nothing is left to compare.
    pub fn note_own(&mut self, digest: Digest) {
        let must_ask = self.answer != LastAnswer::Counts;
        if self.theirs == Some(digest) && matches!(self.state, State::Idle) && !must_ask {
            (self.due, self.trouble, self.rests_until_ms) = (None, None, 0);
            (self.effort, self.may_have_more) = (Effort::default(), false);
        }
    }

    /// Whether it has answered in this wake, and since then each side has sent what the other lacked.
    pub fn is_level(&self) -> bool {
        matches!(self.state, State::Idle) && self.due.is_none() && self.trouble.is_none()
    }

    /// Whether it has the journal's turn. A journal moves to or from one peer at a time, so that
    /// nothing is fetched twice and one mailbox has a large save in half the time.
    pub fn has_turn(&self) -> bool {
        matches!(self.state, State::Fetching(_) | State::Giving)
    }

    /// Whether the peer has not been asked in this wake, and nothing says that it will be.
    pub fn is_unasked(&self) -> bool {
        matches!(self.state, State::New) && self.due.is_none()
    }

    pub fn is_fetching(&self) -> bool {
        matches!(self.state, State::Fetching(_))
    }

    pub fn is_asking(&self) -> bool {
        matches!(self.state, State::Checking | State::Fetching(_))
    }

    pub fn is_at_work(&self) -> bool {
        self.is_asking() || self.has_turn()
    }

    pub fn question(&mut self) -> Option<&mut Question> {
        match &mut self.state {
            State::Fetching(question) => Some(question),
            _ => None,
        }
    }
}
