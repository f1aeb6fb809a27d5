//! A backup's file: a header, and then encrypted pages, each after its length.
//!
//! Each page is bound to the one before it, the first has random bytes, and the last is marked. So a
//! file that is cut, reordered or mixed with another does not read to its end.

use serde::{Deserialize, Serialize};

use super::{BackupKey, BackupSummary};
use crate::crypto::DataKey;
use crate::ids::{decode, encode};
use crate::limits::{BACKUP_PAGE_BYTES_MAX, CHUNK_BYTES};
use crate::{Error, FactId, Hash, Head, Key, Result};

/// How every backup begins.
pub const BACKUP_MAGIC: &[u8] = b"kinfold values\n";
const VERSION: u8 = 1;
const LENGTH_BYTES: usize = size_of::<u32>();
const HEADER_BYTES: usize = BACKUP_MAGIC.len() + 1 + 8;
/// This much of a backup's start has its whole first page.
pub const BACKUP_START_BYTES: usize = HEADER_BYTES + LENGTH_BYTES + BACKUP_PAGE_BYTES_MAX;

/// Which backup a file is, and which saves it was made from.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Source {
    pub salt: [u8; 16],
    /// The last fact of each branch, and then [two heads](Self::add_parked) for each log with parked facts.
    pub tips: Vec<Head>,
}

#[derive(Serialize, Deserialize)]
pub(crate) enum Page<'a> {
    First {
        source: Source,
        made_s: u64,
    },
    /// Values of up to a chunk each.
    Values(#[serde(borrow)] Vec<(Key, &'a serde_bytes::Bytes)>),
    /// The next chunk of a longer value, which has `bytes` in all.
    Chunk {
        key: Key,
        bytes: u64,
        chunk: &'a serde_bytes::Bytes,
    },
    Last,
}

/// What writing and reading have in common: where in a file they are.
struct Place {
    cipher: DataKey,
    /// Of the last page.
    link: Hash,
    summary: BackupSummary,
    /// The last value's key, its length, and how many of its bytes are still to come.
    value: Option<(Key, u64, u64)>,
    pages: u64,
    has_ended: bool,
}

pub(crate) struct Writer {
    place: Place,
    bytes: Vec<u8>,
}

pub(crate) struct Reader {
    place: Place,
    tag: [u8; 8],
    /// Whether the header names this key, once that has come.
    is_for_key: Option<bool>,
    /// The start of the header, or of the next page.
    bytes: Vec<u8>,
}

impl BackupKey {
    /// How each backup under this key begins.
    pub fn header(&self) -> Vec<u8> {
        [BACKUP_MAGIC, &[VERSION], &self.tag()].concat()
    }
}

impl Source {
    /// Notes the `tip` of a log whose parked values the backup has, and how many facts before it were `missing`. That
    /// number is the position of a head without a hash, so an earlier release reads the file and never replaces it.
    pub fn add_parked(&mut self, tip: Head, missing: u64) {
        self.tips.extend([tip, Head { seq: missing, fact: FactId::default(), ..tip }]);
    }

    /// The tips of the branches, and then those pairs.
    pub fn split(mut self) -> (Vec<Head>, Vec<(Head, u64)>) {
        let mut parked = Vec::new();
        while let [.., tip, count] = self.tips[..]
            && count.fact == FactId::default()
        {
            parked.push((tip, count.seq));
            self.tips.truncate(self.tips.len() - 2);
        }
        (self.tips, parked)
    }

    /// That of the backup under `key` which begins with `start`, whatever has become of its later pages.
    pub fn read(key: &BackupKey, start: &[u8]) -> Option<Self> {
        let mut found = None;
        let rest = Reader::new(key).read(start, |page, _| {
            if let Page::First { source, .. } = page {
                found = Some(source.clone());
            }
            Ok(())
        });
        drop(rest);
        found
    }
}

impl Place {
    fn new(key: &BackupKey) -> Self {
        let (link, summary) = (Hash::of("kinfold 1 backup", &VERSION), BackupSummary::default());
        Self { cipher: key.cipher(), link, summary, value: None, pages: 0, has_ended: false }
    }

    /// Moves past `page`, unless it does not belong here.
    fn pass(&mut self, page: &Page, sealed: &[u8]) -> Option<()> {
        (matches!(page, Page::First { .. }) == (self.pages == 0)).then_some(())?;
        match page {
            Page::First { made_s, .. } => self.summary.made_s = *made_s,
            Page::Values(values) => {
                for (key, value) in values {
                    (value.len() <= CHUNK_BYTES).then_some(())?;
                    self.begin_value(key, value.len() as u64, 0)?;
                }
            }
            Page::Chunk { key, bytes, chunk } => {
                if !self.is_in_value() {
                    (*bytes > CHUNK_BYTES as u64).then_some(())?;
                    self.begin_value(key, *bytes, *bytes)?;
                }
                let (_, _, left) =
                    self.value.as_mut().filter(|it| it.0 == *key && it.1 == *bytes)?;
                (chunk.len() as u64 == (*left).min(CHUNK_BYTES as u64)).then_some(())?;
                *left -= chunk.len() as u64;
            }
            Page::Last => self.has_ended = (!self.is_in_value()).then_some(true)?,
        }
        self.link = Hash::of("kinfold 1 backup page", &serde_bytes::Bytes::new(sealed));
        self.pages += 1;
        Some(())
    }

    fn begin_value(&mut self, key: &Key, bytes: u64, left: u64) -> Option<()> {
        self.value.as_ref().is_none_or(|(last, _, left)| last < key && *left == 0).then_some(())?;
        self.value = Some((key.clone(), bytes, left));
        self.summary.values += 1;
        self.summary.bytes = self.summary.bytes.checked_add(bytes)?;
        Some(())
    }

    fn is_in_value(&self) -> bool {
        self.value.as_ref().is_some_and(|(.., left)| *left > 0)
    }
}

impl Writer {
    pub fn new(key: &BackupKey) -> Self {
        Self { place: Place::new(key), bytes: key.header() }
    }

    /// Fails rather than write what a [`Reader`] would refuse.
    pub fn add(&mut self, page: &Page) -> Result<()> {
        let sealed = self.place.cipher.encrypt(&self.place.link.0, &encode(page));
        self.place
            .pass(page, &sealed)
            .filter(|()| sealed.len() <= BACKUP_PAGE_BYTES_MAX)
            .ok_or_else(|| {
                Error::Refused("a value does not have the length or the form that it should".into())
            })?;
        self.bytes.extend((sealed.len() as u32).to_le_bytes());
        self.bytes.extend(sealed);
        Ok(())
    }

    /// The bytes that it has not yet given out.
    pub fn bytes(&mut self) -> &mut Vec<u8> {
        &mut self.bytes
    }

    pub fn has_ended(&self) -> bool {
        self.place.has_ended
    }

    pub fn summary(&self) -> BackupSummary {
        self.place.summary
    }
}

impl Reader {
    pub fn new(key: &BackupKey) -> Self {
        Self { place: Place::new(key), tag: key.tag(), is_for_key: None, bytes: Vec::new() }
    }

    /// Reads the file's next `bytes`, and gives `take` each page that they complete, with its plaintext.
    pub fn read(
        &mut self,
        mut bytes: &[u8],
        mut take: impl FnMut(&Page, &[u8]) -> Result<()>,
    ) -> Result<()> {
        while !bytes.is_empty() {
            let (now, later) = bytes.split_at(bytes.len().min(self.wanted()? - self.bytes.len()));
            self.bytes.extend_from_slice(now);
            bytes = later;
            if self.bytes.len() == self.wanted()? {
                match self.is_for_key {
                    None => self.is_for_key = Some(self.bytes.ends_with(&self.tag)),
                    Some(is_for_key) => self.open(is_for_key, &mut take)?,
                }
                self.bytes.clear();
            }
        }
        Ok(())
    }

    /// Fails unless the file was whole.
    pub fn finish(&self) -> Result<BackupSummary> {
        match self.place.has_ended {
            true => Ok(self.place.summary),
            false if self.is_for_key.is_none() && self.bytes.is_empty() => Err(invalid("is empty")),
            false => Err(invalid("is cut short")),
        }
    }

    /// How long the part is that has begun, as far as it shows that.
    fn wanted(&self) -> Result<usize> {
        if self.place.has_ended {
            return Err(invalid("goes on past its last page"));
        }
        if self.is_for_key.is_none() {
            if self.bytes.iter().zip(BACKUP_MAGIC).any(|(read, wanted)| read != wanted) {
                return Err(Error::Invalid("this is not the backup of a draft".into()));
            }
            if self.bytes.get(BACKUP_MAGIC.len()).is_some_and(|version| *version != VERSION) {
                return Err(invalid("was made by another version of Kinfold, so update the app"));
            }
            return Ok(HEADER_BYTES);
        }
        match self.bytes.first_chunk().map(|length| u32::from_le_bytes(*length) as usize) {
            None => Ok(LENGTH_BYTES),
            Some(length @ ..=BACKUP_PAGE_BYTES_MAX) => Ok(LENGTH_BYTES + length),
            Some(_) => Err(self.damage()),
        }
    }

    fn open(
        &mut self,
        is_for_key: bool,
        take: impl FnOnce(&Page, &[u8]) -> Result<()>,
    ) -> Result<()> {
        let sealed = &self.bytes[LENGTH_BYTES..];
        let plain = match (self.place.cipher.decrypt(&self.place.link.0, sealed), is_for_key) {
            (Some(plain), true) => plain,
            (None, false) => {
                let why = "this key has no typo, but the backup was made under another";
                return Err(Error::Refused(why.into()));
            }
            _ => return Err(self.damage()),
        };
        let page = decode(&plain).filter(|page| self.place.pass(page, sealed).is_some());
        take(&page.ok_or_else(|| invalid("is malformed"))?, &plain)
    }

    fn damage(&self) -> Error {
        let page = self.place.pages + 1;
        invalid(&format!("is damaged, reordered or mixed with another at page {page}"))
    }
}

fn invalid(why: &str) -> Error {
    Error::Invalid(format!("the backup {why}"))
}
