//! The parcel of a move (R19): a page with the old phone's vault, sealed to the new phone, and then
//! pages with the rows of its store.

use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;

use super::moving::refuse;
use crate::crypto::{DataKey, Sealed};
use crate::ids::{decode, encode};
use crate::limits::PARCEL_PAGE_BYTES_FULL;
use crate::node::Node;
use crate::node::env::binding::moving::newer;
use crate::node::env::binding::{Asking, Moving, Packed};
use crate::node::upgrade::parcel_1;
use crate::rows::{RowKey, STORE_VERSION, Table};
use crate::{Error, Hash, KeyRange, Result};

/// Each page starts with this, and then with its version.
const MAGIC: &[u8] = b"KFMOVE\n";
pub(super) const VERSION: u8 = 2;

/// A row's key starts with a journal's number and a table. Walks through the store count on that.
const KEY_BYTES_MIN: usize = 6;

/// Where a page belongs. Pages of two readings never mix, since the store may have changed between.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(super) struct Place {
    pub reading: u64,
    pub index: u64,
}

/// Some rows, and whether they are the last.
type Batch = (Vec<(ByteBuf, ByteBuf)>, bool);

/// How far this node has read or taken a parcel.
#[derive(Default)]
pub(super) struct Parcel {
    /// On the old phone: the next page, and its first row unless all have been read.
    reading: Option<(Place, Option<RowKey>)>,
    taking: Option<Taking>,
}

/// A parcel on its way into the new phone's store.
struct Taking {
    next: Place,
    /// The request that it answers.
    asking: Asking,
    first: First,
    /// The old phone's store was itself only a part of a parcel.
    is_partial: bool,
}

/// The first page of a parcel, opened.
enum First {
    Locked(Packed),
    Unlocked(parcel_1::Unlocked),
}

/// What a page of a parcel came to.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Taken {
    /// Give the next page.
    More,
    /// Open the node again, and give it the same page.
    Again,
    /// That was the last page. Open the node again, and ask it for its receipt.
    Whole,
    /// That was the last page from 0.7.0 or earlier, so the move is done. Open the node again.
    Done,
}

impl Node {
    /// On a phone that has moved out: the pages of its parcel in turn, and then `None`. Page 0
    /// starts again, however often that is needed.
    pub fn parcel_page(&mut self, index: u64) -> Result<Option<Vec<u8>>> {
        self.env.check_not_spent()?;
        let env = &mut self.env;
        let sealed;
        let (version, key, vault) = match env.vault.moving() {
            Moving::Leaving { to, packed, .. } => {
                sealed = packed.seal(*to, &mut env.rng)?;
                (VERSION, &packed.key, &sealed)
            }
            Moving::Finished { gone, .. } => (VERSION, &gone.key, &gone.vault),
            Moving::Left(gone) => (parcel_1::VERSION, &gone.key, &gone.vault),
            _ => return refuse("this phone has not moved out, so it has no parcel"),
        };
        if index == 0 {
            let place = Place { reading: env.rng.u64(), index };
            self.parcel.reading = Some((place.next(), Some(RowKey::journal(0))));
            return Ok(Some(place.page(version, &encode(vault))));
        }
        let reading = self.parcel.reading.clone().filter(|(place, _)| place.index == index);
        let (place, from) = reading.ok_or_else(out_of_turn)?;
        let Some(from) = from else { return Ok(None) };
        let (mut rows, mut bytes, mut next) = (Vec::new(), 0, None);
        env.rows.visit(&from, &RowKey::journal(u64::MAX), &mut |key, value| {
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
        Ok(Some(place.encrypted_page(version, key, &encode(&batch))))
    }

    /// On the new phone: takes the pages of a parcel in turn. Page 0 starts again.
    pub fn move_in(&mut self, page: &[u8]) -> Result<Taken> {
        self.env.check_not_spent()?;
        let (version, place, body) = Place::of(page)?;
        if place.index == 0 {
            return self.take_first(version, place, body);
        }
        let taking = self.parcel.taking.as_mut().filter(|it| it.next == place);
        let (taking, env) = (taking.ok_or_else(out_of_turn)?, &mut self.env);
        let batch = taking.first.key().decrypt(&encode(&place), body).and_then(|it| decode(&it));
        let (rows, is_last): Batch = batch.ok_or_else(damaged)?;
        if rows.iter().any(|(key, _)| key.len() < KEY_BYTES_MIN) {
            return Err(damaged());
        }
        for (key, value) in rows {
            let key = RowKey::from(&key[..]);
            taking.is_partial |= key == arriving_key();
            env.rows.put_bytes(&key, &value)?;
        }
        taking.next = place.next();
        if !is_last {
            return Ok(Taken::More);
        }
        if !taking.is_partial {
            env.rows.delete(&arriving_key())?;
        }
        match &taking.first {
            First::Locked(packed) => {
                env.rows.put(&whole_key(), &packed.parcel)?;
                env.rows.commit()?;
                env.vault.receive(taking.asking.clone(), Some(packed.clone()), &mut env.rng)?;
                Ok(Taken::Whole)
            }
            First::Unlocked(vault) => {
                env.rows.commit()?;
                vault.arrive(&mut env.vault, &taking.asking, env.now).map(|()| Taken::Done)
            }
        }
    }

    fn take_first(&mut self, version: u8, place: Place, body: &[u8]) -> Result<Taken> {
        let (vault, sealed) = (&self.env.vault, decode::<Sealed>(body).ok_or_else(damaged)?);
        if vault.moving().destination().is_some() {
            self.env.check_not_moving()?;
        }
        let (asking, first) = match version {
            VERSION => vault.open_parcel(&sealed).map(|(by, it)| (by, First::Locked(it)))?,
            _ => parcel_1::Unlocked::open(vault, &sealed)
                .map(|(by, it)| (by, First::Unlocked(it)))?,
        };
        // The first phone may have erased its keys for this one's receipt, and an unlock would
        // erase the only secret that opens its parcel. A cancel here shows nothing of that phone.
        let is_promised = match &first {
            First::Locked(packed) => vault.is_promised_to_another(packed.phone),
            // An earlier release has surely erased its keys, so it gives way only to an open move.
            First::Unlocked(_) => matches!(vault.moving(), Moving::Locked { .. }),
        };
        if is_promised {
            return refuse(
                "this home has taken the parcel of another phone, which may have erased its keys \
                 for the receipt: keep this home for that phone, and move this one to a new home",
            );
        }
        if !vault.moving().is_frozen() {
            self.check_vacant()?;
            let restored = self.restored_identity()?;
            self.env.vault.set_restored(restored);
            self.env.vault.receive(asking, None, &mut self.env.rng)?;
            return Ok(Taken::Again);
        }
        self.drop_all_rows()?;
        // Each page is committed, so a backup may hold only some of them.
        self.env.rows.put(&arriving_key(), &())?;
        self.parcel.taking = Some(Taking { next: place.next(), asking, first, is_partial: false });
        Ok(Taken::More)
    }

    pub(super) fn drop_all_rows(&mut self) -> Result<()> {
        self.env.rows.delete_range(&RowKey::journal(0), &RowKey::journal(u64::MAX))
    }

    /// The last parcel that this store has taken whole.
    pub(super) fn whole_parcel(&mut self) -> Result<Option<Hash>> {
        self.env.rows.get(&whole_key())
    }

    /// Fails unless the store has all of `parcel`, and can read and open it.
    pub(super) fn check_whole(&mut self, parcel: Hash) -> Result<()> {
        if self.whole_parcel()? != Some(parcel) {
            return refuse("this phone no longer has the whole parcel: give it the parcel again");
        }
        if self.env.rows.get::<u32>(&RowKey::new(0, Table::Version))? > Some(STORE_VERSION) {
            return Err(newer());
        }
        self.env.rows.read_through(Vec::new(), u64::MAX).map(drop)
    }

    /// On the old phone, before it moves out: adds to the parcel what the runtime keeps outside the
    /// store, such as its list of relays.
    pub fn pack(&mut self, luggage: &[u8]) -> Result<()> {
        self.env.check_not_spent()?;
        if self.env.vault.moving().is_frozen() {
            return Ok(());
        }
        self.env.rows.put_bytes(&luggage_key(), luggage)
    }

    /// What the old phone [packed](Self::pack), if this phone has moved in.
    pub fn unpack(&mut self) -> Result<Option<Vec<u8>>> {
        let Moving::Arrived { .. } = self.env.vault.moving() else { return Ok(None) };
        Ok(self
            .env
            .rows
            .first_bytes(&luggage_key(), &luggage_key().next())?
            .map(|(_, bytes)| bytes))
    }

    /// A store amid a move has no keys to mend it with, so it only notes what is to be mended.
    pub(super) fn open_frozen(&mut self, repair: bool) -> Result<()> {
        if repair {
            let lost = self.env.rows.salvage()?;
            let lost = self.with_lost_in_move(lost)?;
            self.env.rows.put(&cut_key(), &lost)?;
            self.env.rows.delete(&whole_key())?;
            self.env.rows.commit()?;
        }
        Ok(())
    }

    /// Whether a move has left rows out of the store.
    pub(super) fn is_incomplete(&mut self) -> Result<bool> {
        Ok(self.env.rows.first_bytes(&arriving_key(), &arriving_key().end())?.is_some())
    }

    /// Adds to `lost` what a move has left out, and forgets that. `None` stands for any row.
    pub(super) fn with_lost_in_move(
        &mut self,
        lost: Option<Vec<KeyRange>>,
    ) -> Result<Option<Vec<KeyRange>>> {
        let is_partial = self.env.rows.get::<()>(&arriving_key())?.is_some()
            || lost.iter().flatten().any(|range| cut_key().starts_any_of(range));
        let cut =
            self.env.rows.get::<Option<Vec<KeyRange>>>(&cut_key())?.unwrap_or(Some(Vec::new()));
        self.env.rows.delete_range(&arriving_key(), &arriving_key().end())?;
        Ok(lost.zip(cut).filter(|_| !is_partial).map(|(lost, cut)| [lost, cut].concat()))
    }
}

impl First {
    fn key(&self) -> &DataKey {
        match self {
            Self::Locked(packed) => &packed.key,
            Self::Unlocked(vault) => &vault.key,
        }
    }
}

impl Place {
    /// The version, the place and the body of a page.
    fn of(page: &[u8]) -> Result<(u8, Self, &[u8])> {
        let Some([version @ (parcel_1::VERSION | VERSION), rest @ ..]) = page.strip_prefix(MAGIC)
        else {
            return Err(Error::Invalid("this is not a parcel of this version of Kinfold".into()));
        };
        let (place, body) = postcard::take_from_bytes(rest).map_err(|_| damaged())?;
        Ok((*version, place, body))
    }

    fn next(self) -> Self {
        Self { index: self.index + 1, ..self }
    }

    pub fn page(self, version: u8, body: &[u8]) -> Vec<u8> {
        [MAGIC, &[version], &encode(&self), body].concat()
    }

    pub fn encrypted_page(self, version: u8, key: &DataKey, batch: &[u8]) -> Vec<u8> {
        self.page(version, &key.encrypt(&encode(&self), batch))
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

fn whole_key() -> RowKey {
    RowKey::new(0, Table::Parcel)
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
