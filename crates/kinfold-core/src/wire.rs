//! The sync protocol's frames and messages. Phones and relays speak the same ones.
//!
//! A phone *asks* a peer about a journal, and says what it holds. The peer sends what the phone
//! lacks, and ends with exactly one of `Holds`, `Done`, `Denied`, `Unadmitted` and `Busy`. The phone then *gives*
//! what the peer lacks. While the link lasts, both push small news unasked.

mod former;
mod framing;
mod registration;
mod weight;

use serde::{Deserialize, Serialize};

pub(crate) use self::former::{Vouch, Vouched};
pub(crate) use self::framing::Unfinished;
pub(crate) use self::registration::{Registration, Serial};
pub(crate) use self::weight::Scales;
use crate::chain::Beginning;
use crate::fact::Run;
use crate::journal::{Bypass, Holding};
use crate::limits::{FRAME_MESSAGES_MAX, HEADS_MAX, ITEMS_MAX, REGISTRATION_BYTES_MAX};
use crate::proposal::ProposalId;
use crate::statement::{Section, Statement};
use crate::word::{Word, WordWanted};
use crate::{Head, JournalId, LogId, Pass, PushRefusal, Request, SeatKey, Turns};

/// The version of this format. It starts every frame.
pub const WIRE_VERSION: u8 = 5;

/// The most sums of pages of shelves in one answer.
pub(crate) const PAGE_SUMS_MAX: usize = 256;

/// The start of a frame. Messages follow it to the frame's end.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) struct Header {
    /// Whether the sender wants to hear that the frame was handled.
    pub awaits: Awaits,
    /// The low bits of the bytes of all frames that the sender has handled on this link.
    pub received_bytes: u32,
    /// How much backlog the sender takes beyond those bytes.
    pub credit_kib: u16,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Awaits {
    #[default]
    No,
    /// Nothing waits for it, so it may come with the receiver's next frame.
    Soon,
    Now,
}

/// The start of the hash of all that a replica holds of a journal.
pub(crate) type Digest = [u8; 8];

/// Names a fact or statement in four bytes. Each question has a new salt, so that nobody can make
/// two things share a tag.
pub(crate) type Tag = [u8; 4];

/// Each kind's number is its place here, so a new one goes at the end.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Message {
    /// `journal/serving.rs` writes this one and the next from stored bytes.
    Run(Run),
    Statement(Statement),
    /// The genesis or commit that begins this epoch.
    Commit(u64, Box<Beginning>),
    /// The messages that follow in this frame are about this journal.
    For(JournalId),
    /// The same, by the start of an id that either side has named on this link.
    ForKnown([u8; 4]),
    Ask(Box<Ask>),
    /// Ends an answer: what the sender holds, if the asker holds the same or wanted only this.
    Holds(Digest),
    /// The sender's facts, if the answer may not bring them all or the asker has others. All the
    /// statements of the answer have come before it.
    Has(Holding),
    Done(Done),
    /// Ends an answer: the asker may not read this journal, as far as these commits show.
    Denied {
        chain: u64,
    },
    /// Ends an answer: ask again after this long. Before any journal is named, it ends the link.
    Busy {
        retry_ms: u32,
    },
    /// The sender has news that it did not push, and now holds this.
    Changed(Digest),
    /// The sender could not store something for want of what comes before it.
    Missed,
    /// The sender had no room for something. If `is_final`, it has none for what follows either.
    Full {
        is_final: bool,
    },
    /// Asks which seats name the sender's key, in the journals from this one on.
    Seek(JournalId),
    /// Some of those seats, and where to go on.
    Found {
        seatings: Vec<Seating>,
        next: Option<JournalId>,
    },
    /// A word about a seat, from a phone that may not read the journal.
    Disown(Statement),
    /// From a phone, before a genesis. From a mailbox, to a member that wants one.
    Pass(Pass),
    /// Ends an answer: the relay has no mailbox for this journal, and founds none without a pass.
    Unadmitted {
        is_banned: bool,
    },
    /// Before an answer: acknowledged facts that the mailbox has let go, and now waits to get back.
    Forgotten(Vec<Head>),
    /// To a mailbox, before a gift: it seems to lack these acknowledged facts, or the genesis of a
    /// journal that is not new.
    Outdated(Vec<Head>),
    /// From a mailbox, before an answer and whenever it changes: the gaps that it has.
    Refilling(OpenGaps),
    /// To a mailbox that is refilling: the sender has nothing more to give.
    Filled(Witness),
    /// To a phone, before `Full`: no limit is the cause.
    DiskFull,
    /// From a relay, before `Unadmitted`: relays that have left the list, and that would sign a pass
    /// if they held the journal before passes.
    Former(Vec<crate::Contact>),
    /// Ends an answer, and all talk of the journal on this link: this side does not know a message
    /// of the other's.
    NeedsUpgrade(Side),
    /// Ends the link, before any journal is named: this relay is cut off from the rest of its service,
    /// so try another address.
    Elsewhere,
    /// From a mailbox, after an answer: facts that it holds, but whose bodies its bucket has lost.
    Wanted(Vec<Stretch>),
    /// From a relay, in its first frame: it takes push tokens. `book` changes when it may have lost them.
    TakesTokens {
        book: [u8; 4],
    },
    /// To such a relay: where to send the pushes for the key that this link has proved.
    Register(Box<Registration>),
    /// Its answer, once that is stored.
    Registered {
        serial: Serial,
        refusal: Option<PushRefusal>,
    },
    /// From a mailbox, before an answer: its stamp, unless the asker has brought that.
    Stamp(Stamp),
    /// From a service, before an answer: it does not know whether it has been down.
    Service,
    /// From a mailbox, before an answer: the asker's receipt would acknowledge a save of a device that is online.
    Awaited,
    /// Before any journal is named: how urgent the chunks are that the sender's answers bring next, if they bring any.
    Next(Option<Urgency>),
    /// In reply: keep back the chunks that are less urgent than this, since another link needs the path.
    Bar(Option<Urgency>),
    /// A probe of the link is an empty one of these, and then a longer one.
    Filler(#[serde(with = "serde_bytes")] Vec<u8>),
    /// In reply: how long after the first the second arrived.
    Probed {
        gap_ms: u32,
    },
    /// Before the chunks of an answer, whose end may be many wakes away: these parts of its [`Done`].
    Lacks {
        salt: [u8; 4],
        chain: u64,
        lacks: Vec<u16>,
    },
    /// From a relay, in its first frame: it is of 0.9.0 or later.
    TakesWarnings,
    /// From a mailbox of 0.9.0. It gets no reply, so look-ups of 0.9.0 come to doubt it.
    Canvass(Tag),
    /// From a guardian of 0.9.0, in reply to that.
    Vouch(Vouch),
    /// From a guardian of 0.9.0, whose vote in this epoch waits for the reply.
    Warning(u64),
    /// That reply.
    Warned(u64),
    /// From a mailbox of 0.9.0, to a look-up.
    Vouched(Vouched),
    /// Before [`Self::Found`]: a seat that has been disowned, but has answered that. A new report needs this version.
    FoundAgain(Seating, u64),
    /// From a mailbox to a guardian, before an answer.
    WordWanted(WordWanted),
    /// From that guardian in reply, and from a mailbox before its answer to a look-up.
    Word(Word),
    /// From a mailbox, before its answer to a look-up: an open proposal would drop a device's key.
    Dropping,
    /// To a mailbox, before a gift: it seems to lack some of this, which it has shown or confirmed.
    Had(Had),
    /// After a [`Self::Registered`] that says `Malformed`, since a phone of 0.9.0 would end the link at this refusal.
    Rejected(Serial),
    /// To a mailbox, before a question: these heads are proven, and the facts below them have yet to be.
    Trace(Vec<Head>),
    /// In reply, newest first: a run up to such a head or up to the step before, with hashes in place of its bodies.
    Step(Run),
    /// From a service, ahead of any answer: [`Self::TakesTokens`] has yet to come from another cell.
    BookFollows,
    /// To a mailbox, just before a question: the asker is past its share, and has room for what is below these heads.
    Named(Vec<Head>),
    /// From a mailbox with that many commits, after an answer or a bypass: such facts that it has only with a tail.
    BypassesWanted {
        chain: u64,
        wanted: Vec<Stretch>,
    },
    /// From a guardian in reply, and from the mailbox in an answer.
    Bypass(Box<Bypass>),
    /// To a mailbox, after what it has been given: the journal's other mailbox may not show the newest questions.
    Alone,
    /// From a mailbox, ahead of the same [`Stamp`](Self::Stamp) of another generation: it has lost nothing since the
    /// one in the question.
    Unbroken(Stamp),
    /// Ahead of an answer that may bring goods, and of a phone's unasked ones: the start of the sender's identity.
    Identity(Digest),
}

/// The least goes first.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Urgency {
    pub class: Class,
    /// When a pending value became whole in the mailbox. All guardians then work on the same one, and it soon has its quorum.
    pub since_s: u64,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Class {
    /// Commits, statements, the main lane, and the chunks that it descends from.
    #[default]
    Small,
    /// Chunks that a save, a device or an agreement waits for.
    Awaited,
    /// Chunks that only add a copy.
    Further,
}

/// One state of one mailbox.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Stamp {
    pub generation: Generation,
    /// How often the mailbox has stored something in this generation.
    pub version: u64,
}

/// What a mailbox held when it had the stamp `seen`. Acknowledged facts are left out, since [`Message::Outdated`] is for those.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Had {
    pub seen: Stamp,
    pub chain: u64,
    pub heads: Vec<Head>,
}

/// A mailbox draws a new one whenever it is founded or lost.
pub(crate) type Generation = [u8; 4];

/// The facts of one log from position `first` up to `last`.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Stretch {
    pub first: u64,
    pub last: Head,
}

/// One end of a link, as the message that names it sees them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Side {
    Sender,
    Receiver,
}

impl Side {
    pub fn other(self) -> Self {
        if self == Self::Sender { Self::Receiver } else { Self::Sender }
    }
}

/// The most relays in a [`Message::Former`].
pub(crate) const FORMER_RELAYS_MAX: usize = 4;

/// The worst gaps of a mailbox.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct OpenGaps {
    pub worst: Option<Gap>,
    /// The worst of those that began in the last 30 days. Only these fail a holder's wake.
    pub recent: Option<Gap>,
    pub device: DeviceUse,
    /// It was dialled by the key of a relay that it has replaced, so it may be another of the asker's mailboxes too.
    pub is_alias: bool,
}

/// Whether a device of the journal has asked a mailbox. If none has, it may not be the home.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum DeviceUse {
    #[default]
    Seen,
    /// None has since an earlier release kept the mailbox, which did not note that.
    Unknown,
    /// None has since a phone filled it anew.
    Absent,
}

/// Why a mailbox may lack acknowledged facts or commits, the worst last.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Gap {
    /// Its relay has been down or paused, and has kept its disk.
    Downtime,
    /// A phone has had acknowledged facts that it lacked.
    Missed,
    /// It has been wiped, forgotten, put back or off the list, or is new to an old journal.
    Lost,
    /// Its relay's list gives the journal to others. No phone's word changes that.
    Moved,
}

/// Why it matters that a phone has nothing more to give.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Witness {
    /// It speaks as one of the guardians that this epoch's deal seated.
    Guardian { dealt: u64 },
    /// It is level with a mailbox that is current.
    Mailbox,
}

const _: () = assert!(size_of::<Message>() * FRAME_MESSAGES_MAX <= 4 << 20);

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Ask {
    pub holds: Digest,
    /// Whether the asker wants news pushed. Otherwise it hears only `Changed`, and late.
    pub is_live: bool,
    /// Whether the asker has no pass from this mailbox yet.
    pub wants_pass: bool,
    /// This relay's place among those that the asker uses, unless it uses all of its list.
    pub turns: Option<Turns>,
    /// The asker's own request to recover, which lets it read the commits.
    pub claim: Option<Request>,
    /// The last stamp that this mailbox has given the asker.
    pub seen: Option<Stamp>,
    /// Without it, the asker wants only the digest.
    pub detail: Option<Detail>,
}

/// What an asker holds, in a size that does not depend on its history.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Detail {
    pub chain: u64,
    pub salt: [u8; 4],
    pub tips: Tips,
    pub chunks: Chunks,
    /// The asker's disk takes no more facts, so a mailbox need keep none for it.
    pub has_no_room: bool,
    /// If set, `tags` are of the page of shelves before this section, and not of recent statements.
    pub shelves: Option<Section>,
    pub tags: Vec<Tag>,
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Tips {
    /// A tip that the peer does not know is taken to be ahead of its whole log.
    Marked { marks: Vec<Mark>, latest_base: u64 },
    /// Logs may have forked, so only the heads that the peer knows count.
    Exact(Holding),
}

/// Which facts of the bulk lane an asker wants.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Chunks {
    None,
    All,
    /// Those that are ancestors of facts in the main lane.
    Ancestors,
    /// Those, and what the last epoch's closings name.
    Closed,
    /// None, and no other facts or private statements either, because the journal has ended or
    /// the asker would not take them from this peer.
    OnlyCommits,
}

/// A head with a tag in place of its hash.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Mark {
    pub log: LogId,
    pub seq: u64,
    pub tag: Tag,
}

/// Ends an answer: the sender has sent all that it can of what the asker lacked.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Done {
    pub chain: u64,
    pub holds: Digest,
    /// The sum of its shelves, unless the asker may read only the commits.
    pub shelved: Option<[u8; 8]>,
    /// If it found no other difference: the sums of the older pages of shelves, newest first.
    pub pages: Vec<[u8; 8]>,
    /// The places in the asker's tags of the statements that the sender lacks.
    pub lacks: Vec<u16>,
    /// The chunks that the sender would have asked for.
    pub chunks: Chunks,
    /// To an asker that wants no chunks: where the pending saves begin in each main log.
    pub pending: Vec<(LogId, u64)>,
    /// The salt of the question that this answers.
    pub salt: [u8; 4],
}

/// A seat in a roster, or in the guardian change that is proposed in an epoch.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Seating {
    pub journal: JournalId,
    pub seat: SeatKey,
    pub change: Option<(u64, ProposalId)>,
}

impl Header {
    pub const BYTES: usize = 8;

    pub fn encode(self) -> [u8; Self::BYTES] {
        let ([a, b, c, d], [e, f]) =
            (self.received_bytes.to_le_bytes(), self.credit_kib.to_le_bytes());
        [WIRE_VERSION, self.awaits as u8, a, b, c, d, e, f]
    }

    /// The start of a link's first frame, about journal `id`.
    #[cfg(any(test, feature = "liar"))]
    pub fn begin(id: JournalId) -> Vec<u8> {
        let mut frame =
            Self { awaits: Awaits::No, received_bytes: 0, credit_kib: 0 }.encode().to_vec();
        Message::For(id).write(&mut frame);
        frame
    }

    /// A frame's header and the bytes of its messages, unless it is of another version.
    pub fn read(frame: &[u8]) -> Option<(Self, &[u8])> {
        let (&[WIRE_VERSION, awaits, a, b, c, d, e, f], rest) = frame.split_first_chunk()? else {
            return None;
        };
        let header = Self {
            awaits: *[Awaits::No, Awaits::Soon, Awaits::Now].get(usize::from(awaits))?,
            received_bytes: u32::from_le_bytes([a, b, c, d]),
            credit_kib: u16::from_le_bytes([e, f]),
        };
        Some((header, rest))
    }

    /// A frame's header and messages, unless it is of another version or malformed.
    pub fn split(frame: &[u8]) -> Option<(Self, Vec<Message>)> {
        Self::weigh(frame).map(|(header, messages, _)| (header, messages))
    }

    /// The same, with what those messages take of memory.
    pub fn weigh(frame: &[u8]) -> Option<(Self, Vec<Message>, usize)> {
        let (header, mut rest) = Self::read(frame)?;
        let (mut messages, mut scales) = (Vec::new(), Scales::default());
        while !rest.is_empty() {
            let message;
            (message, rest) = scales.read(rest)?;
            messages.extend(message);
        }
        Some((header, messages, scales.weight_bytes))
    }
}

impl Message {
    /// The first bytes of [`Self::Run`] and [`Self::Statement`].
    pub const RUN: u8 = 0;
    pub const STATEMENT: u8 = 1;

    /// Whether its loss would cost nothing but time. A peer that does not know it may then skip it.
    fn is_hint(&self) -> bool {
        matches!(
            self,
            Self::Missed
                | Self::Awaited
                | Self::Wanted(_)
                | Self::TakesTokens { .. }
                | Self::Register(_)
                | Self::Registered { .. }
                | Self::Rejected(_)
                | Self::Next(_)
                | Self::Bar(_)
                | Self::Filler(_)
                | Self::Probed { .. }
                | Self::Lacks { .. }
                | Self::TakesWarnings
                | Self::Canvass(_)
                | Self::Vouch(_)
                | Self::Warning(_)
                | Self::Warned(_)
                | Self::Vouched(_)
                | Self::FoundAgain(..)
                | Self::WordWanted(_)
                | Self::Word(_)
                | Self::Dropping
                | Self::Had(_)
                | Self::Trace(_)
                | Self::Step(_)
                | Self::BookFollows
                | Self::Named(_)
                | Self::BypassesWanted { .. }
                | Self::Bypass(_)
                | Self::Alone
                | Self::Unbroken(_)
                | Self::Identity(_)
        )
    }

    pub fn run(&self) -> Option<&Run> {
        if let Self::Run(run) = self { Some(run) } else { None }
    }

    /// Whether it is a part of a journal.
    pub fn is_goods(&self) -> bool {
        matches!(self, Self::Run(_) | Self::Statement(_) | Self::Commit(..) | Self::Word(_))
    }

    /// `length` is what it took of its frame.
    fn is_well_formed(&self, length: usize) -> bool {
        match self {
            Self::Register(_) => length <= REGISTRATION_BYTES_MAX,
            Self::Run(run) | Self::Step(run) => run.is_well_formed() && run.is_whole(),
            Self::Bypass(it) => it.run.is_well_formed() && it.run.is_whole(),
            Self::Wanted(wanted) | Self::BypassesWanted { wanted, .. } => wanted.len() <= HEADS_MAX,
            Self::Had(had) => had.heads.len() <= HEADS_MAX,
            Self::Lacks { lacks, .. } => lacks.len() <= ITEMS_MAX,
            Self::Has(holding) => holding.heads.len() <= HEADS_MAX,
            Self::Forgotten(heads)
            | Self::Outdated(heads)
            | Self::Trace(heads)
            | Self::Named(heads) => heads.len() <= HEADS_MAX,
            Self::Done(done) => {
                done.lacks.len() <= ITEMS_MAX
                    && done.pages.len() <= PAGE_SUMS_MAX
                    && done.pending.len() <= HEADS_MAX
            }
            Self::Ask(ask) => ask.detail.as_ref().is_none_or(|detail| {
                detail.tags.len() <= ITEMS_MAX
                    && match &detail.tips {
                        Tips::Marked { marks, .. } => marks.len() <= HEADS_MAX,
                        Tips::Exact(holding) => holding.heads.len() <= 2 * HEADS_MAX,
                    }
            }),
            _ => true,
        }
    }
}

/// The start of a journal's id, as [`Message::ForKnown`] has it.
pub(crate) fn short_name(id: JournalId) -> [u8; 4] {
    let [a, b, c, d, ..] = id.0;
    [a, b, c, d]
}
