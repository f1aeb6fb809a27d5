//! The keys of a listing as they all were at one moment, a page at a time.
//!
//! Only a phone that another process serves can change between two pages. Its pages wait in a spool, and the
//! keys that changed meanwhile are read again, the last of them in the very call that finds no more.

use std::collections::BTreeMap;
use std::io::{self, BufRead, Write};

use kinfold::{ChangeToken, Entry, Scope};

use super::values::PAGE_ENTRIES;
use crate::arguments::Globals;
use crate::control::Client;
use crate::control::pages::{Page, Query};
use crate::failure::{Kind, Result};
use crate::spool::Spool;

/// How often a listing begins, if a repair or a compaction leaves it unknown which keys have changed.
const TRIES: usize = 3;

/// By name. A key that has left the listing has no entry.
type Amended = BTreeMap<String, Option<Entry>>;

pub enum Snapshot {
    /// The next page, of a listing that nothing can tear.
    Direct(Query, Option<Page>),
    Spooled(Box<dyn BufRead>, Amended),
}

impl Snapshot {
    pub fn take(phone: &mut Client, globals: &Globals, query: Query) -> Result<Self> {
        let first = phone.page(query.clone(), None, PAGE_ENTRIES)?;
        if first.next.is_none() || phone.is_alone() {
            return Ok(Self::Direct(query, Some(first)));
        }
        for _ in 0..TRIES {
            let since = match phone.changes(None, 1) {
                // A phone follows no changes until its recovery is done.
                Err(_) if query.scope == Scope::Restored => {
                    return Ok(Self::Direct(query, Some(first)));
                }
                changes => changes?.token,
            };
            let spool = spool_pages(phone, globals, &query)?;
            if let Some(amended) = amended(phone, &query, since)? {
                return Ok(Self::Spooled(spool.into_reader(), amended));
            }
        }
        Err(Kind::Busy.because("the keys kept changing while they were listed: try again"))
    }

    /// The next keys, in order, which may be none. `None` is the end.
    pub fn next(&mut self, phone: &mut Client) -> Result<Option<Vec<Entry>>> {
        match self {
            Self::Direct(query, page) => {
                let Some(Page { entries, next }) = page.take() else { return Ok(None) };
                if next.is_some() {
                    *page = Some(phone.page(query.clone(), next, PAGE_ENTRIES)?);
                }
                Ok(Some(entries))
            }
            Self::Spooled(spool, amended) => {
                let Some(Page { entries, next }) = read_page(spool)? else { return Ok(None) };
                let mut all = Amended::from_iter(
                    entries.into_iter().map(|it| (it.key.name.clone(), Some(it))),
                );
                while let Some(first) = amended.first_entry()
                    && next.as_ref().is_none_or(|last| first.key() <= last)
                {
                    all.extend([first.remove_entry()]);
                }
                Ok(Some(all.into_values().flatten().collect()))
            }
        }
    }
}

fn spool_pages(phone: &mut Client, globals: &Globals, query: &Query) -> Result<Spool> {
    let (mut spool, mut after) = (Spool::new(globals.home()?), None);
    loop {
        let page = phone.page(query.clone(), after, PAGE_ENTRIES)?;
        let bytes = postcard::to_extend(&page, Vec::new()).map_err(io::Error::other)?;
        spool.write_all(&bytes.len().to_le_bytes())?;
        spool.write_all(&bytes)?;
        after = page.next;
        if after.is_none() {
            return Ok(spool);
        }
    }
}

fn read_page(spool: &mut dyn BufRead) -> io::Result<Option<Page>> {
    if spool.fill_buf()?.is_empty() {
        return Ok(None);
    }
    let mut length = [0; size_of::<usize>()];
    spool.read_exact(&mut length)?;
    let mut bytes = vec![0; usize::from_le_bytes(length)];
    spool.read_exact(&mut bytes)?;
    postcard::from_bytes(&bytes).map(Some).map_err(io::Error::other)
}

fn amended(phone: &mut Client, query: &Query, since: ChangeToken) -> Result<Option<Amended>> {
    let (mut amended, mut next) = (Amended::new(), Some(since));
    while let Some(since) = next {
        let Some(more) = phone.amendments(query.clone(), since, PAGE_ENTRIES)? else {
            return Ok(None);
        };
        amended.extend(more.entries);
        next = more.next;
    }
    Ok(Some(amended))
}
