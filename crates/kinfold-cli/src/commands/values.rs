//! Moving values between a phone and files, a piece at a time, and waiting until they are safe.

use std::collections::BTreeMap;
use std::io::{Read, Write};
use std::{iter, thread};

use kinfold::limits::VALUE_BYTES_MAX;
use kinfold::{Entry, Head, Key, LogId, Phase, SaveState, Scope, Status, Version};
use serde_bytes::ByteBuf;

use super::{SYNC_HINT, own_journal};
use crate::control::{Client, PIECE_BYTES, Part, STREAMED_BYTES};
use crate::failure::{About, Failure, Kind, Result};
use crate::output::{Output, counted};

/// Keys or versions in one call.
pub const PAGE_ENTRIES: usize = 2048;

/// What the user must do for a save that is in `state`. A sync does nothing for a draft's.
pub fn next_step(phone: &mut Client, state: SaveState, output: Output) -> Option<&'static str> {
    if state != SaveState::Pending || !output.shows_hints() {
        return None;
    }
    // The save is made, so a failure here must not fail the command.
    let status = own_journal(phone).and_then(|journal| phone.status(journal));
    match status.is_ok_and(|it| it.phase == Phase::Draft) {
        true => Some("It is on this phone alone until `kinfold found`, so run `kinfold backup`."),
        false => phone.is_alone().then_some(SYNC_HINT),
    }
}

/// Refuses a value that is known to be too long, before any of it is stored.
pub fn check_length(bytes: u64) -> Result<()> {
    if bytes > VALUE_BYTES_MAX {
        let message = format!("{bytes} bytes, and a value has {VALUE_BYTES_MAX} at most");
        return Err(Kind::Invalid.because(message));
    }
    Ok(())
}

/// Saves all of `source` under `key`. `expected_bytes` is its length if that is known, or else 0.
/// With `replaces`, it saves nothing unless those are the key's versions.
pub fn save(
    phone: &mut Client,
    key: Key,
    mut source: impl Read,
    expected_bytes: u64,
    replaces: Option<Vec<Head>>,
) -> Result<Head> {
    let piece = next_piece(&mut source)?;
    if piece.len() < STREAMED_BYTES {
        return phone.put(key, piece, replaces);
    }
    phone.check_fits(expected_bytes)?;
    phone.begin_put(key, replaces)?;
    phone.write(piece)?;
    write_all(phone, source)?;
    phone.finish_put()
}

/// Adds all of `source` to the put that has begun.
pub fn write_all(phone: &mut Client, mut source: impl Read) -> Result<()> {
    while let piece = next_piece(&mut source)?
        && !piece.is_empty()
    {
        phone.write(piece)?;
    }
    Ok(())
}

fn next_piece(source: impl Read) -> Result<ByteBuf> {
    let mut piece = Vec::with_capacity(STREAMED_BYTES);
    source.take(STREAMED_BYTES as u64).read_to_end(&mut piece)?;
    Ok(piece.into())
}

/// Writes the value `version` to `sink`.
pub fn read(phone: &mut Client, version: &Version, mut sink: impl Write) -> Result<()> {
    let mut first = Some(0);
    while let Some(index) = first {
        let Part { bytes, next } = phone.read_part(version.clone(), index)?;
        sink.write_all(&bytes)?;
        first = next;
    }
    Ok(sink.flush()?)
}

/// A value that [`read_each`] hands over.
pub enum Value<'a> {
    Read(&'a [u8]),
    /// It is large, or it came in a batch of which some value is gone.
    Unread(&'a mut Client, &'a Version),
}

impl Value<'_> {
    pub fn write_to(&mut self, mut sink: impl Write) -> Result<()> {
        match self {
            Self::Read(bytes) => Ok(sink.write_all(bytes)?),
            Self::Unread(phone, version) => read(phone, version, sink),
        }
    }
}

/// Hands each of `items` to `visit`, in order, with the value of its version. Small values come many
/// in one call, and the phone decrypts the next of those batches while one is visited.
pub fn read_each<T>(
    phone: &mut Client,
    items: impl IntoIterator<Item = (T, Version)>,
    mut visit: impl FnMut(T, &Version, Value) -> Result<()>,
) -> Result<()> {
    let (mut batches, mut ahead) = (batches(items).peekable(), None);
    while let Some((items, versions)) = batches.next() {
        let values = ahead.take().unwrap_or_else(|| read_small(phone, &versions))?;
        let mut batch = items.into_iter().zip(&versions);
        let Some(values) = values else {
            batch.try_for_each(|(item, it)| visit(item, it, Value::Unread(phone, it)))?;
            continue;
        };
        let next = batches.peek().map(|(_, versions)| versions);
        ahead = thread::scope(|scope| -> Result<_> {
            let reading = next.map(|next| scope.spawn(|| read_small(phone, next)));
            for ((item, version), value) in batch.zip(&values) {
                visit(item, version, Value::Read(value))?;
            }
            Ok(reading.map(|it| it.join().expect("a read does not panic")))
        })?;
    }
    Ok(())
}

/// Each batch is one large value, or as many small ones as one call gives.
fn batches<T>(
    items: impl IntoIterator<Item = (T, Version)>,
) -> impl Iterator<Item = (Vec<T>, Vec<Version>)> {
    let mut items = items.into_iter().peekable();
    iter::from_fn(move || {
        let first = items.next()?;
        let mut bytes = first.1.bytes;
        let mut fits = |(_, next): &(T, Version)| {
            bytes += next.bytes;
            bytes <= PIECE_BYTES as u64
        };
        let rest = iter::from_fn(|| items.next_if(&mut fits));
        Some(iter::once(first).chain(rest).take(PAGE_ENTRIES).unzip())
    })
}

/// The values of a batch, unless they must be read one by one.
fn read_small(phone: &mut Client, batch: &[Version]) -> Result<Option<Vec<ByteBuf>>> {
    if batch.iter().any(|it| it.bytes > PIECE_BYTES as u64) {
        return Ok(None);
    }
    match phone.read_many(batch.to_vec()) {
        // Reading them one by one shows which is gone.
        Err(failure) if failure.kind == Kind::NotFound => Ok(None),
        values => values.map(Some),
    }
}

/// The values of `key`, the preferred or the latest one first.
pub fn versions(phone: &mut Client, key: &Key, scope: Scope) -> Result<Vec<Version>> {
    match scope {
        Scope::History => all_pages(Vec::new(), |last: Option<&Version>, count| {
            phone.history(key.clone(), last.map(|last| last.save), count)
        }),
        Scope::Latest | Scope::Settled | Scope::Restored => phone.get(key.clone(), scope),
    }
}

/// Asks for pages until one is short. `page` is given the last item so far, and how many to get.
pub fn all_pages<T>(
    mut items: Vec<T>,
    mut page: impl FnMut(Option<&T>, usize) -> Result<Vec<T>>,
) -> Result<Vec<T>> {
    loop {
        let page = page(items.last(), PAGE_ENTRIES)?;
        let ended = page.len() < PAGE_ENTRIES;
        items.extend(page);
        if ended {
            return Ok(items);
        }
    }
}

/// The page of keys of `prefix`'s context that start with its name and come `after` one, in order.
/// It moves `after` on, and is empty at the end. An entry may have [`more`](Entry::more) versions.
pub fn entries(
    phone: &mut Client,
    prefix: &Key,
    after: &mut Option<String>,
    scope: Scope,
) -> Result<Vec<Entry>> {
    let entries = phone.list(prefix.clone(), after.clone(), PAGE_ENTRIES, scope)?;
    *after = entries.last().map(|entry| entry.key.name.clone()).or(after.take());
    Ok(entries)
}

/// The saves whose state a command reports.
#[derive(Default)]
pub struct Saves {
    /// Of its own, the last of each log. That descends from the rest, and so stands for them.
    made: BTreeMap<LogId, Head>,
    /// Earlier ones that may be pending. None stands for another, since their log may have forked.
    found: Vec<Head>,
}

impl Saves {
    /// Adds one that this command has made.
    pub fn add(&mut self, save: Head) {
        let last = self.made.entry(save.log).or_insert(save);
        *last = save.max(*last);
    }

    pub fn add_found(&mut self, version: &Version) {
        self.found.extend((version.state != SaveState::Acknowledged).then_some(version.save));
    }

    /// The state of the least safe save, after staying online for acknowledgements if `wait`.
    pub fn state(mut self, phone: &mut Client, wait: bool, output: Output) -> Result<SaveState> {
        let is_decided =
            |phone: &mut Client, _: &Status| Ok(self.least(phone)? != SaveState::Pending);
        let waited = if wait { wait_for(phone, output, is_decided) } else { Ok(()) };
        let least = match waited.and_then(|()| self.least(phone)) {
            // The saves are made, though the phone may have failed or frozen for a move since.
            Err(_) if !wait => Ok(SaveState::Pending),
            Err(Failure { kind: kind @ (Kind::Refused | Kind::Failed), message }) => {
                let kind = if kind == Kind::Failed { Kind::Unknown } else { kind };
                Err(kind.because(message)).about("saved here, but not known to be acknowledged")
            }
            least => least,
        };
        match least? {
            SaveState::Lost => Err(Kind::Failed.because("the save went with a lost data folder")),
            SaveState::Orphaned => Err(Kind::Failed.because(
                "this device was removed, or its disk damaged, before the save was acknowledged; \
                 see `kinfold orphans`, or look on a current device if this one has no seat",
            )),
            state => Ok(state),
        }
    }

    /// It forgets those that are acknowledged.
    fn least(&mut self, phone: &mut Client) -> Result<SaveState> {
        self.found.extend(std::mem::take(&mut self.made).into_values());
        while let Some(&save) = self.found.last() {
            match phone.save_state(save)? {
                SaveState::Acknowledged => self.found.pop(),
                state => return Ok(state),
            };
        }
        Ok(SaveState::Acknowledged)
    }
}

/// Shows the pending facts dwindle until `done`, which is told the journal's status.
pub fn wait_for(
    phone: &mut Client,
    output: Output,
    mut done: impl FnMut(&mut Client, &Status) -> Result<bool>,
) -> Result<()> {
    let journal = own_journal(phone)?;
    let bar = output.count_bar("Waiting for guardians", 0);
    phone.wait_until(output, |phone| {
        let status = phone.status(journal)?;
        let total = status.pending_facts.max(bar.length().unwrap_or(0));
        bar.set_length(total);
        bar.set_position(total - status.pending_facts);
        if done(phone, &status)? {
            return Ok(Ok(()));
        }
        let pending = counted(status.pending_facts, "fact");
        Ok(Err(match status.identity {
            _ if status.phase == Phase::Invited => {
                "this phone is waiting for a seat: see `kinfold devices add` on a current device"
                    .into()
            }
            _ if matches!(status.phase, Phase::Recovering | Phase::CatchingUp) => {
                format!("this phone is catching up, with {pending} pending so far")
            }
            None => format!("{pending} saved here, and pending until `kinfold found`"),
            Some(_) if phone.former_journal()?.is_some_and(|it| it.has_uncopied) => format!(
                "{pending} pending, and the former identity has saves that are not copied: see `kinfold succeed`"
            ),
            Some(_) => format!(
                "{pending} saved here and pending; {} of the {} guardians needed hold all",
                status.members.iter().filter(|m| m.receipted_facts == Some(status.facts)).count(),
                status.threshold,
            ),
        }))
    })
}
