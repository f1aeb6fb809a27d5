//! Moving a phone to another, with all its seats and data (R19).
//!
//! The old phone makes a *parcel*: a page with its vault, sealed to the new phone, and then pages
//! with the rows of its store. The new phone ends up with both, and opens as the old one would have.

use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;

use crate::crypto::{DataKey, Sealed};
use crate::ids::{decode, encode};
use crate::journal::Journal;
use crate::limits::PARCEL_PAGE_BYTES_FULL;
use crate::node::home::binding::{Asking, Moving, Opened};
use crate::node::home::record::Record;
use crate::node::{Home, Node};
use crate::rows::{RowKey, Table};
use crate::{DiskError, Error, KeyRange, MoveRequest, Result};

/// Each page starts with this. Its last byte is the version.
const MAGIC: &[u8] = b"KFMOVE\n\x01";

/// A row's key starts with a journal's number and a table. Walks through the store count on that.
const KEY_BYTES_MIN: usize = 6;

/// Where a page belongs. Pages of two readings never mix, since the store may have changed between.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(in crate::node) struct Place {
    pub reading: u64,
    pub index: u64,
}

/// Some rows, and whether they are the last.
type Batch = (Vec<(ByteBuf, ByteBuf)>, bool);

/// How far this node has read or taken a parcel.
#[derive(Default)]
pub(in crate::node) struct Parcel {
    /// On the old phone: the next page, and its first row unless all have been read.
    reading: Option<(Place, Option<RowKey>)>,
    /// On the new phone: the next page, the request that it answers, and the first page.
    taking: Option<(Place, Asking, Opened)>,
}

/// What a page of a parcel came to.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Taken {
    /// Give the next page.
    More,
    /// Open the node again, and give it the same page.
    Again,
    /// The move is done. Open the node again.
    Done,
}

impl Node {
    /// On the new phone: the request to hand to the old one. It stays the same until it is used,
    /// unless the vault is put back from a copy. A parcel for an earlier request is still taken.
    pub fn request_move(&mut self) -> Result<MoveRequest> {
        self.check_vacant()?;
        Ok(self.home.keeper.ask(&mut self.home.rng))
    }

    /// On the old phone: gives all its keys to the phone that made `request`, for good. Open the
    /// node again afterwards. From then on it can only give out [the parcel](Self::parcel_page).
    pub fn move_out(&mut self, request: &MoveRequest) -> Result<()> {
        if let Moving::Left { to, .. } = self.home.keeper.moving() {
            let why = format!("this phone has moved to another, whose request was {to}");
            return if to == request { Ok(()) } else { Err(Error::Refused(why)) };
        }
        self.home.check_not_moving()?;
        if self.home.keeper.has_asked(*request) {
            let why = "this phone made that request itself: it is for the old phone";
            return Err(Error::Refused(why.into()));
        }
        if self.home.keeper.records().is_empty() {
            return Err(Error::Refused("this phone holds nothing to move".into()));
        }
        // The new phone's app may list other relays.
        for id in self.home.journals() {
            self.home.keeper.record_mut(id)?.mailboxes = self.net.mailboxes_to_name(&self.home, id);
        }
        self.seal_own()?;
        self.commit()?;
        self.home.keeper.leave(*request, &mut self.home.rng)
    }

    /// On a phone that has moved out: the pages of its parcel in turn, and then `None`. Page 0
    /// starts again, however often that is needed.
    pub fn parcel_page(&mut self, index: u64) -> Result<Option<Vec<u8>>> {
        self.home.check_not_spent()?;
        let Moving::Left { key, vault, .. } = self.home.keeper.moving() else {
            return Err(Error::Refused("this phone has not moved out, so it has no parcel".into()));
        };
        if index == 0 {
            let place = Place { reading: self.home.rng.u64(), index };
            self.parcel.reading = Some((place.next(), Some(RowKey::journal(0))));
            return Ok(Some(place.page(&encode(vault))));
        }
        let reading = self.parcel.reading.clone().filter(|(place, _)| place.index == index);
        let (place, from) = reading.ok_or_else(out_of_turn)?;
        let Some(from) = from else { return Ok(None) };
        let (mut rows, mut bytes, mut next) = (Vec::new(), 0, None);
        self.home.rows.visit(&from, &RowKey::journal(u64::MAX), &mut |key, value| {
            if bytes >= PARCEL_PAGE_BYTES_FULL {
                next = Some(RowKey::from(key));
                return false;
            }
            bytes += key.len() + value.len();
            rows.push((ByteBuf::from(key), ByteBuf::from(value)));
            true
        })?;
        let batch: Batch = (rows, next.is_none());
        self.parcel.reading = Some((place.next(), next));
        Ok(Some(place.encrypted_page(key, &encode(&batch))))
    }

    /// On the new phone: takes the pages of a parcel in turn. Page 0 starts again.
    pub fn move_in(&mut self, page: &[u8]) -> Result<Taken> {
        self.home.check_not_spent()?;
        let (place, body) = Place::of(page)?;
        if place.index == 0 {
            let vault = decode::<Sealed>(body).ok_or_else(damaged)?;
            let (asking, opened) = self.home.keeper.open_parcel(&vault)?;
            if !self.home.keeper.moving().is_frozen() {
                self.check_vacant()?;
                return self
                    .home
                    .keeper
                    .begin_arrival(asking, &mut self.home.rng)
                    .map(|()| Taken::Again);
            }
            self.home.rows.delete_range(&RowKey::journal(0), &RowKey::journal(u64::MAX))?;
            // Each page is committed, so a backup may hold only some of them.
            self.home.rows.put(&arriving_key(), &())?;
            self.parcel.taking = Some((place.next(), asking, opened));
            return Ok(Taken::More);
        }
        let taking = self.parcel.taking.as_mut().filter(|(next, ..)| *next == place);
        let (next, asking, opened) = taking.ok_or_else(out_of_turn)?;
        let batch = opened.key.decrypt(&encode(&place), body).and_then(|plain| decode(&plain));
        let (rows, is_last): Batch = batch.ok_or_else(damaged)?;
        if rows.iter().any(|(key, _)| key.len() < KEY_BYTES_MIN) {
            return Err(damaged());
        }
        for (key, value) in rows {
            self.home.rows.put_bytes(&RowKey::from(&key[..]), &value)?;
        }
        *next = place.next();
        if !is_last {
            return Ok(Taken::More);
        }
        self.home.rows.delete(&arriving_key())?;
        self.home.rows.commit()?;
        self.home.keeper.arrive(asking, opened, self.home.now).map(|()| Taken::Done)
    }

    /// On the old phone, before it moves out: adds to the parcel what the runtime keeps outside the
    /// store, such as its list of relays.
    pub fn pack(&mut self, luggage: &[u8]) -> Result<()> {
        self.home.check_not_spent()?;
        if self.home.keeper.moving().is_frozen() {
            return Ok(());
        }
        self.home.rows.put_bytes(&luggage_key(), luggage)
    }

    /// What the old phone [packed](Self::pack), if this phone has moved in.
    pub fn unpack(&mut self) -> Result<Option<Vec<u8>>> {
        let Moving::Arrived { .. } = self.home.keeper.moving() else { return Ok(None) };
        Ok(self
            .home
            .rows
            .first_bytes(&luggage_key(), &luggage_key().next())?
            .map(|(_, bytes)| bytes))
    }

    /// Whether a step of a move has replaced the vault, so that the node must be opened again.
    pub fn is_spent(&self) -> bool {
        self.home.is_spent()
    }

    /// A store amid a move has no keys to mend it with, so it only notes what is to be mended.
    pub(in crate::node) fn open_frozen(&mut self, repair: bool) -> Result<()> {
        if repair {
            let lost = self.home.rows.salvage()?;
            let lost = self.with_lost_in_move(lost)?;
            self.home.rows.put(&cut_key(), &lost)?;
            self.home.rows.commit()?;
        }
        Ok(())
    }

    /// Whether a move has left rows out of the store.
    pub(in crate::node) fn is_incomplete(&mut self) -> Result<bool> {
        Ok(self.home.rows.first_bytes(&arriving_key(), &arriving_key().end())?.is_some())
    }

    /// 0.6.0 did not mark a store that had only the first pages of a parcel. Rows come in order,
    /// so such a store lacks the last of a journal's rows.
    pub(in crate::node) fn mend_if_cut_short(&mut self, journal: &mut Journal) -> Result<()> {
        let root = &journal.root;
        let needed = [
            (Table::Beginning, root.chain > 0),
            (Table::DataKey, root.local.newest_key.is_some()),
            (Table::Newest, root.local.indexed.places().next().is_some()),
        ];
        let needed = needed.into_iter().filter(|(_, is_needed)| *is_needed);
        let mut needed = Vec::from_iter(needed.map(|(table, _)| journal.key(table)));
        let runs = |tip: crate::journal::Place| {
            journal.key(Table::Segment).index(tip.branch).number(tip.seq)
        };
        needed.extend(journal.branches().last().map(|(tip, _)| runs(tip)));
        needed.extend(root.recent.last().map(|item| journal.slot_key(item.slot)));
        for start in needed {
            if self.home.rows.first_bytes(&start, &start.clone().end())?.is_none() {
                return self.home.make_again(journal);
            }
        }
        Ok(())
    }

    /// Adds to `lost` what a move has left out, and forgets that. `None` stands for any row.
    pub(in crate::node) fn with_lost_in_move(
        &mut self,
        lost: Option<Vec<KeyRange>>,
    ) -> Result<Option<Vec<KeyRange>>> {
        let is_partial = self.home.rows.get::<()>(&arriving_key())?.is_some()
            || lost.iter().flatten().any(|range| cut_key().starts_any_of(range));
        let cut =
            self.home.rows.get::<Option<Vec<KeyRange>>>(&cut_key())?.unwrap_or(Some(Vec::new()));
        self.home.rows.delete_range(&arriving_key(), &arriving_key().end())?;
        Ok(lost.zip(cut).filter(|_| !is_partial).map(|(lost, cut)| [lost, cut].concat()))
    }

    /// Forgets the mailboxes that came with a move, where this phone's own list has them anyway.
    pub(in crate::node) fn settle_in(&mut self) -> Result<()> {
        if let Moving::Arrived { .. } = self.home.keeper.moving() {
            self.home
                .journals()
                .into_iter()
                .try_for_each(|id| self.net.learn_mailboxes(&mut self.home, id, &[]))?;
        }
        Ok(())
    }

    /// A holder's seat cannot be given up at once, so it would block a move that has begun.
    pub(in crate::node) fn check_not_asking(&self) -> Result<()> {
        if self.home.keeper.moving().asking().is_some() && self.home.own_journal().is_none() {
            let why = "this phone has asked for a move, which a seat would block: finish the move \
                       first, or abandon it";
            return Err(Error::Refused(why.into()));
        }
        Ok(())
    }

    /// Fails if a move to this phone would replace anything that it needs.
    fn check_vacant(&self) -> Result<()> {
        if let Moving::Left { .. } = self.home.keeper.moving() {
            return self.home.check_not_moving();
        }
        // A seat that was resigned before this phone fetched anything has vouched for nothing.
        let is_void = |it: &Record| it.chain == 0 && it.guardian.resigned_until_s.is_some();
        let has_seats =
            self.home.keeper.records().values().any(|it| !it.seats.is_empty() && !is_void(it));
        if has_seats || self.home.own_journal().is_some() {
            let why = "a move would replace this phone's own identity or seats: abandon the \
                       identity and resign the seats first, or move to a new home";
            return Err(Error::Refused(why.into()));
        }
        Ok(())
    }
}

impl Home {
    pub fn is_spent(&self) -> bool {
        self.keeper.is_spent()
    }

    pub(in crate::node) fn check_not_spent(&self) -> Result<()> {
        match self.is_spent() {
            true => Err(DiskError::Failed("a move has replaced the vault".into()).into()),
            false => Ok(()),
        }
    }

    pub(in crate::node) fn check_not_moving(&self) -> Result<()> {
        Err(Error::Refused(match self.keeper.moving() {
            Moving::Left { .. } => "this phone has moved to another".into(),
            Moving::Arriving(_) => "this phone is moving in: give it the parcel again".into(),
            _ => return self.check_not_spent(),
        }))
    }
}

impl Place {
    fn of(page: &[u8]) -> Result<(Self, &[u8])> {
        let other = || Error::Invalid("this is not a parcel of this version of Kinfold".into());
        let rest = page.strip_prefix(MAGIC).ok_or_else(other)?;
        postcard::take_from_bytes(rest).map_err(|_| damaged())
    }

    fn next(self) -> Self {
        Self { index: self.index + 1, ..self }
    }

    pub fn page(self, body: &[u8]) -> Vec<u8> {
        [MAGIC, &encode(&self), body].concat()
    }

    pub fn encrypted_page(self, key: &DataKey, batch: &[u8]) -> Vec<u8> {
        self.page(&key.encrypt(&encode(&self), batch))
    }
}

/// This row is there while the store has only a part of a parcel.
fn arriving_key() -> RowKey {
    RowKey::new(0, Table::Incomplete)
}

/// This row lists what damage has cut out of a store that had moved out.
fn cut_key() -> RowKey {
    arriving_key().next()
}

fn luggage_key() -> RowKey {
    RowKey::new(0, Table::Luggage)
}

fn damaged() -> Error {
    Error::Invalid("this parcel is damaged: get it from the old phone again".into())
}

fn out_of_turn() -> Error {
    Error::Refused("that is not the parcel's next page: start again from the first".into())
}
