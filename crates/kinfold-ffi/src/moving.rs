//! Moving to a new phone, and noticing a restored one.

use kinfold::{IdentityId, Situation};

use crate::bytes::Bytes;
use crate::error::Result;
use crate::names::parse;
use crate::phone::Phone;

/// What a phone is, taken as a whole.
#[uniffi::remote(Enum)]
pub enum Situation {
    /// It holds nothing. It can create an identity, accept an invitation, recover or be moved to.
    New,
    /// It has an identity, or holds journals for others.
    InUse,
    /// Its data folder came back from a backup, and its keys did not. Move here from the old phone
    /// if that still works. Otherwise recover `identity`, have another device add this one, or
    /// abandon it. Until then `create_identity` is refused, unless there is no `identity`.
    Restored { identity: Option<IdentityId> },
    /// A move to it was interrupted. Give it the parcel again.
    MovingIn,
    /// It has moved to another phone, and can only give out the parcel and the key that unlocks that.
    MovedOut,
    /// It is frozen for a move to another phone, until `move_finish` or `move_cancel`.
    MovingOut,
    /// It has taken a whole parcel, and waits for `move_unlock`.
    Locked,
}

/// A new phone's wish to take the place of an old one.
#[derive(uniffi::Record)]
pub struct MoveRequest {
    /// What to show to the old phone, and to no other.
    pub text: String,
    /// The short code that both phones show.
    pub code: String,
}

/// A new phone's word that it has the whole parcel on its disk.
#[derive(uniffi::Record)]
pub struct MoveReceipt {
    /// What to show to the old phone.
    pub text: String,
    /// False if the new phone was put back from a copy, so that it would get the data and no seats.
    /// Then offer to cancel on both phones, and to start again.
    pub keeps_seats: bool,
}

/// On the old phone: shows a request's code, without using the request.
#[uniffi::export]
pub fn parse_move_request(text: String) -> Result<MoveRequest> {
    parse::<kinfold::MoveRequest>(&text).map(MoveRequest::from)
}

#[uniffi::export(async_runtime = "tokio")]
impl Phone {
    /// What this phone is. Ask it before offering to create an identity.
    pub async fn situation(&self) -> Result<Situation> {
        Ok(self.0.situation().await?)
    }

    /// On the new phone: the request to hand to the old one. It stays the same until it is used.
    pub async fn request_move(&self) -> Result<MoveRequest> {
        Ok(self.0.request_move().await?.into())
    }

    /// On the old phone: freezes it for a move to the phone that made the request, until
    /// `move_finish` or `move_cancel`. Have the user compare the code first. It may be repeated
    /// with the same request.
    pub async fn move_out(&self, request: String) -> Result<()> {
        Ok(self.0.move_out(&parse(&request)?).await?)
    }

    /// On a phone that has moved out: the pages of its parcel in turn, and then none. Only the new
    /// phone can read them. Page 0 starts again, however often that is needed.
    pub async fn parcel_page(&self, index: u64) -> Result<Option<Bytes>> {
        Ok(self.0.parcel_page(index).await?.map(Bytes))
    }

    /// On the new phone: takes the pages of a parcel in turn. Page 0 starts again. After the last,
    /// call `move_receipt`. Says whether the move is over, which happens only with a parcel of
    /// 0.7.0 or earlier.
    pub async fn move_in(&self, page: Bytes) -> Result<bool> {
        Ok(self.0.move_in(&page.0).await?)
    }

    /// On a locked phone: reads all that it has taken, and gives the receipt for the old phone.
    pub async fn move_receipt(&self) -> Result<MoveReceipt> {
        let receipt = self.0.move_receipt().await?;
        Ok(MoveReceipt { text: receipt.to_string(), keeps_seats: receipt.keeps_seats })
    }

    /// On the old phone: erases its keys for good, and gives the key that unlocks the new one.
    /// It may be repeated.
    pub async fn move_finish(&self, receipt: String) -> Result<String> {
        Ok(self.0.move_finish(&parse(&receipt)?).await?.to_string())
    }

    /// On a phone that has finished its move: that key again.
    pub async fn move_key(&self) -> Result<String> {
        Ok(self.0.move_key().await?.to_string())
    }

    /// On the new phone: ends the move. This phone is then the old one, with its `key`. It may be
    /// repeated.
    pub async fn move_unlock(&self, key: String) -> Result<()> {
        Ok(self.0.move_unlock(&parse(&key)?).await?)
    }

    /// Gives up a move, and says whether there was one. An old phone that has not finished goes on
    /// as before. A new phone drops what it has taken.
    pub async fn move_cancel(&self) -> Result<bool> {
        Ok(self.0.move_cancel().await?)
    }
}

impl From<kinfold::MoveRequest> for MoveRequest {
    fn from(request: kinfold::MoveRequest) -> Self {
        Self { text: request.to_string(), code: request.code() }
    }
}
