//! What is inside a fact's body.

use serde::{Deserialize, Serialize};

use super::index::check_key;
use crate::crypto::DataKey;
use crate::fact::FactBody;
use crate::ids::{decode, encode, encode_into};
use crate::journal::{Journal, Place};
use crate::limits::{CHUNK_BYTES, VALUE_BYTES_MAX};
use crate::node::Owner;
use crate::proposal::Span;
use crate::{Head, JournalId, Key, LogId, Result};

/// The start of a body, in the clear. The ciphertext follows.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(in crate::node::owner) struct Envelope {
    /// 0 is the founder's own key, and `e + 1` is that of epoch `e`.
    pub key_number: u64,
    /// Whether the plaintext is a piece of a value rather than a [`Mutation`].
    pub chunk: bool,
}

/// A put or a delete.
#[derive(Serialize, Deserialize)]
pub(in crate::node::owner) struct Mutation<'a> {
    pub context: &'a str,
    pub name: &'a str,
    #[serde(borrow)]
    pub value: Value<'a>,
    /// The author's wall clock. It follows the other fields, and facts of 0.5.0 end before it.
    #[serde(skip)]
    pub saved_s: Option<u64>,
    /// It follows the clock, and facts of 0.6.0 end before it.
    #[serde(skip)]
    pub dismissed: Option<Dismissed>,
    /// It follows that list, in a copy that a repair of 0.7.0 made: the write that it stands for.
    #[serde(skip)]
    pub original: Option<Head>,
}

/// The writes of its key that a write replaces though they are not its ancestors: those in each of
/// these logs, up to that position (R5). Its author could not name them as parents. Either their
/// seat had left, and that would settle a thief's writes too, or they went with its data folder.
pub(in crate::node::owner) type Dismissed = Vec<(LogId, u64)>;

/// Stands for the clock in a copy of a write that has none.
pub(in crate::node::owner) const UNDATED: u64 = u64::MAX;

/// The most logs that one write lists. If its key has writes in more, one that needs more lists none.
pub(in crate::node::owner) const DISMISSED_MAX: usize = 64;

#[derive(Serialize, Deserialize)]
pub(in crate::node) enum Value<'a> {
    Deleted,
    Whole(#[serde(with = "serde_bytes")] &'a [u8]),
    /// The chunks are earlier facts of the same log.
    Chunks {
        bytes: u64,
        spans: Vec<Span>,
    },
}

impl Envelope {
    pub fn split(body: &[u8]) -> Option<(Self, &[u8])> {
        postcard::take_from_bytes(body).ok()
    }

    pub fn close(
        self,
        key: &DataKey,
        journal: JournalId,
        log: LogId,
        seq: u64,
        plain: &[u8],
    ) -> Vec<u8> {
        [encode(&self), key.encrypt(&encode(&(journal, log, seq, self)), plain)].concat()
    }

    pub fn open(
        self,
        key: &DataKey,
        journal: JournalId,
        log: LogId,
        seq: u64,
        cipher: &[u8],
    ) -> Option<Vec<u8>> {
        key.decrypt(&encode(&(journal, log, seq, self)), cipher)
    }
}

impl Value<'_> {
    /// Its length, or `None` for a delete.
    pub fn bytes(&self) -> Option<u64> {
        match self {
            Self::Deleted => None,
            Self::Whole(bytes) => Some(bytes.len() as u64),
            Self::Chunks { bytes, .. } => Some(*bytes),
        }
    }

    /// Whether it is within the limit and names just enough chunks. A stolen device could otherwise
    /// name the same chunks without end, and reading the value would use up memory or disk.
    pub fn is_well_formed(&self) -> bool {
        let Self::Chunks { bytes, spans } = self else { return true };
        let chunks = spans.iter().try_fold(0u64, |sum, span| sum.checked_add(span.count));
        *bytes <= VALUE_BYTES_MAX
            && chunks == Some(bytes.div_ceil(CHUNK_BYTES as u64))
            && spans.iter().all(|span| span.count > 0)
    }
}

impl<'a> Mutation<'a> {
    pub fn encode(
        key: &'a Key,
        value: Value<'a>,
        saved_s: u64,
        dismissed: Option<&Dismissed>,
    ) -> Vec<u8> {
        let (context, name) = (&key.context, &key.name);
        let mut plain =
            encode(&Self { context, name, value, saved_s: None, dismissed: None, original: None });
        encode_into(&mut plain, &saved_s);
        dismissed.inspect(|dismissed| encode_into(&mut plain, dismissed));
        plain
    }

    /// Decodes a write whose key and value are within their limits.
    pub fn checked(plain: &'a [u8]) -> Option<Self> {
        Self::decode(plain)
            .filter(|it| check_key(it.context, it.name).is_ok() && it.value.is_well_formed())
    }

    pub fn decode(plain: &'a [u8]) -> Option<Self> {
        let (mutation, rest) = postcard::take_from_bytes(plain).ok()?;
        if rest.is_empty() {
            return Some(mutation);
        }
        let (saved_s, rest) = postcard::take_from_bytes(rest).ok()?;
        let (dismissed, original) = decode_end(rest)?;
        let saved_s = (saved_s != UNDATED).then_some(saved_s);
        Some(Self { saved_s, dismissed, original, ..mutation })
    }
}

/// Whether `dismissed` covers that position.
pub(in crate::node::owner) fn lists(dismissed: Option<&Dismissed>, log: LogId, seq: u64) -> bool {
    dismissed.into_iter().flatten().any(|&(listed, last)| listed == log && seq <= last)
}

/// Decodes the end of a write, in a fact or in the index.
pub(in crate::node::owner) fn decode_end(rest: &[u8]) -> Option<(Option<Dismissed>, Option<Head>)> {
    if rest.is_empty() {
        return Some((None, None));
    }
    let (logs, rest) = postcard::take_from_bytes::<Dismissed>(rest).ok()?;
    let original = if rest.is_empty() { None } else { Some(decode(rest)?) };
    (logs.len() <= DISMISSED_MAX).then_some((Some(logs), original))
}

impl Owner<'_> {
    /// The plaintext of the fact at `place`, unless it was dropped or does not open.
    pub(in crate::node::owner) fn plaintext(
        &mut self,
        journal: &Journal,
        place: Place,
    ) -> Result<Option<Vec<u8>>> {
        let run = self.take_run_at(journal, place)?;
        let body = run.bodies.get(place.seq.wrapping_sub(run.first.seq) as usize);
        let log = journal.root.branches[place.branch].tip.log;
        let plain = body.map(|body| self.open_body(journal, log, place.seq, body)).transpose()?;
        self.reader(journal).keep(run);
        Ok(plain.flatten())
    }

    /// The plaintext of the `body` at a position of `log`, if a key opens it.
    pub(super) fn open_body(
        &mut self,
        journal: &Journal,
        log: LogId,
        seq: u64,
        body: &FactBody,
    ) -> Result<Option<Vec<u8>>> {
        let Some((envelope, cipher)) = Envelope::split(body.bytes()) else { return Ok(None) };
        let Some(key) = self.data_key(journal, envelope.key_number)? else { return Ok(None) };
        let open = |key: DataKey| envelope.open(&key, journal.id, log, seq, cipher);
        Ok(match open(key) {
            None if envelope.key_number == 0 => self.stray_key(journal)?.and_then(open),
            None => self.key_of_other_genesis(journal, log)?.and_then(open),
            plain => plain,
        })
    }
}
