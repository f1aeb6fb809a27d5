//! What is inside a fact's body.

use serde::{Deserialize, Serialize};

use super::index::check_key;
use crate::crypto::DataKey;
pub(in crate::node) use crate::fact::Envelope;
use crate::fact::FactBody;
use crate::fact::Run;
use crate::ids::{decode, encode, encode_into};
use crate::journal::{Journal, Place};
use crate::limits::{CHUNK_BYTES, DISMISSED_MAX, DISMISSED_STRETCHES_MAX, VALUE_BYTES_MAX};
use crate::node::Owner;
use crate::node::env::stretches::{Imprint, Sitting, Stretch};
use crate::node::owner::successor::origin::{ENDS_MAX, Origin};
use crate::proposal::Span;
use crate::{Head, JournalId, Key, LogId, Result};

/// A put or a delete.
#[derive(Deserialize)]
pub(in crate::node) struct Mutation<'a> {
    pub context: &'a str,
    pub name: &'a str,
    #[serde(borrow)]
    pub value: Value<'a>,
    /// The author's wall clock. It follows the other fields, and facts of 0.5.0 end before it.
    #[serde(skip)]
    pub saved_s: Option<u64>,
    /// It follows the clock and [`IMPRINTED`], and facts of 0.7.0 lack both.
    #[serde(skip)]
    pub sitting: Option<Sitting>,
    /// It comes next, and facts of 0.6.0 end before it.
    #[serde(skip)]
    pub dismissed: Option<Dismissed>,
    /// It follows that list, in a copy that a repair of 0.7.0 made: the write that it stands for.
    #[serde(skip)]
    pub original: Option<Head>,
    /// It follows that list, in a successor's copy.
    #[serde(skip)]
    pub origin: Option<Origin>,
}

/// The fields of a write that follow its clock.
type End = (Option<Sitting>, Option<Dismissed>, Option<Head>, Option<Origin>);

/// The writes of its key that a write replaces, whether or not they are its ancestors (R5). Its author
/// cannot name a parent that went with its data folder, nor another device's unsettled write, which would
/// settle a thief's too.
pub(in crate::node) type Dismissed = Vec<Stretch>;

/// Stands where a write of 0.7.0 has the length of its list, which is never this long.
const IMPRINTED: u8 = 126;

/// Stands for the clock in a copy of a write that has none.
pub(in crate::node::owner) const UNDATED: u64 = u64::MAX;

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
        Imprint { sitting, saved_s }: Imprint,
        dismissed: Option<&Dismissed>,
    ) -> Vec<u8> {
        let mut plain = encode(&(&key.context, &key.name, value, saved_s));
        encode_end(&mut plain, Some(sitting), dismissed);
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
        let (sitting, dismissed, original, origin) = decode_end(rest)?;
        let saved_s = (saved_s != UNDATED).then_some(saved_s);
        Some(Self { saved_s, sitting, dismissed, original, origin, ..mutation })
    }
}

/// Encodes the end of a write up to its original, in a fact or in the index.
pub(super) fn encode_end(
    to: &mut Vec<u8>,
    sitting: Option<Sitting>,
    dismissed: Option<&Dismissed>,
) {
    let Some(dismissed) = dismissed else { return };
    match sitting {
        Some(sitting) => encode_into(to, &(IMPRINTED, sitting, dismissed)),
        None => encode_into(to, &Vec::from_iter(dismissed.iter().map(|it| (it.log, it.last)))),
    }
}

/// Decodes the end of a write, in a fact or in the index.
pub(super) fn decode_end(rest: &[u8]) -> Option<End> {
    match rest {
        [] => Some((None, None, None, None)),
        [IMPRINTED, rest @ ..] => {
            let ((sitting, list), rest) = postcard::take_from_bytes::<(_, Dismissed)>(rest).ok()?;
            let origin = if rest.is_empty() { None } else { Some(decode::<Origin>(rest)?) };
            let fits = origin.iter().all(|it| it.ends.len() <= ENDS_MAX);
            (fits && list.len() <= DISMISSED_STRETCHES_MAX).then_some((
                Some(sitting),
                Some(list),
                None,
                origin,
            ))
        }
        _ => {
            let (logs, rest) = postcard::take_from_bytes::<Vec<(LogId, u64)>>(rest).ok()?;
            let original = if rest.is_empty() { None } else { Some(decode(rest)?) };
            (logs.len() <= DISMISSED_MAX).then(|| {
                (None, Some(logs.into_iter().map(Stretch::up_to).collect()), original, None)
            })
        }
    }
}

impl Owner<'_> {
    /// The plaintext of the fact at `place`, unless it was dropped or does not open.
    pub(in crate::node) fn plaintext(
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

    /// The same, unless it is a chunk.
    pub(in crate::node::owner) fn write_at(
        &mut self,
        journal: &Journal,
        place: Place,
    ) -> Result<Option<Vec<u8>>> {
        let run = self.take_run_at(journal, place)?;
        let body = &run.bodies[(place.seq - run.first.seq) as usize];
        let is_write = Envelope::split(body.bytes()).is_some_and(|(it, _)| !it.chunk);
        self.reader(journal).keep(run);
        if is_write { self.plaintext(journal, place) } else { Ok(None) }
    }

    /// The key that the fact at `place` writes, if any. It may be one of the library's own.
    pub(in crate::node::owner) fn any_key_at(
        &mut self,
        journal: &Journal,
        place: Place,
    ) -> Result<Option<Key>> {
        let plain = self.write_at(journal, place)?.unwrap_or_default();
        let key = Mutation::decode(&plain).map(|it| Key::new(it.context, it.name));
        Ok(key.filter(|it| check_key(&it.context, &it.name).is_ok()))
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

/// Whether all of `run` is under the founder's own key.
pub(in crate::node) fn is_drafted(run: &Run) -> bool {
    let mut envelopes = run.bodies.iter().filter_map(|body| Envelope::split(body.bytes()));
    envelopes.all(|(envelope, _)| envelope.key_number == 0)
}
