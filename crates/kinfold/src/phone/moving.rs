//! Moving to a new phone, and noticing a restored one.
//!
//! A phone that is frozen or locked for a move refuses other calls, so these pass that check by.

use std::sync::Arc;

use kinfold_core::{Card, MoveKey, MoveReceipt, MoveRequest, Node, Situation, Taken};

use super::Phone;
use crate::Result;
use crate::driver::Driver;

impl Phone {
    /// What this phone is. Ask it before offering to create an identity.
    pub async fn situation(&self) -> Result<Situation> {
        self.handle.read(self.handle.place(0)?, Node::situation).await
    }

    /// This phone's name and contact. A move changes its key on both phones.
    pub async fn card(&self) -> Result<Card> {
        self.handle.read(self.handle.place(0)?, |node| node.card()).await
    }

    /// On the new phone: the request to hand to the old one. It stays the same until it is used,
    /// unless the vault is put back from a copy. A parcel for an earlier request is still taken.
    pub async fn request_move(&self) -> Result<MoveRequest> {
        self.call_amid_move(Node::request_move).await
    }

    /// On the old phone: freezes it for a move to the phone that made `request`, until
    /// [`move_finish`](Self::move_finish) or [`move_cancel`](Self::move_cancel). Have the user
    /// compare the request's code first. It may be repeated with the same request.
    pub async fn move_out(&self, request: &MoveRequest) -> Result<()> {
        let request = *request;
        self.step_move(move |driver| {
            driver.pack_list()?;
            driver.node_amid_move()?.move_out(&request)
        })
        .await
    }

    /// On a phone that has moved out: the pages of its parcel in turn, and then `None`. Page 0
    /// starts again, however often that is needed.
    pub async fn parcel_page(&self, index: u64) -> Result<Option<Vec<u8>>> {
        self.call_amid_move(move |node| node.parcel_page(index)).await
    }

    /// On the new phone: takes the pages of a parcel in turn. Page 0 starts again. After the last,
    /// the phone is [locked](Situation::Locked) and has a [receipt](Self::move_receipt).
    ///
    /// Says whether the move is over, which happens only with a parcel of 0.7.0 or earlier.
    pub async fn move_in(&self, page: &[u8]) -> Result<bool> {
        Ok(self.take_page(page).await? == Taken::Done)
    }

    /// The same, and tells the last page from the others.
    pub async fn take_page(&self, page: &[u8]) -> Result<Taken> {
        let page: Arc<[u8]> = page.into();
        loop {
            let page = page.clone();
            match self.call_amid_move(move |node| node.move_in(&page)).await? {
                Taken::Again => {}
                taken => return Ok(taken),
            }
        }
    }

    /// On a locked phone: reads all that it has taken, and gives the receipt for the old phone.
    pub async fn move_receipt(&self) -> Result<MoveReceipt> {
        self.call_amid_move(Node::move_receipt).await
    }

    /// On the old phone: erases its keys for good, and gives the key that unlocks the new one.
    /// It may be repeated.
    pub async fn move_finish(&self, receipt: &MoveReceipt) -> Result<MoveKey> {
        let receipt = *receipt;
        self.call_amid_move(move |node| node.move_finish(&receipt)).await?;
        self.move_key().await
    }

    /// On a phone that has finished its move: that key again.
    pub async fn move_key(&self) -> Result<MoveKey> {
        self.call_amid_move(|node| node.move_key()).await
    }

    /// On the new phone: ends the move. This phone is then the old one, with its
    /// [key](Self::key). It may be repeated.
    pub async fn move_unlock(&self, key: &MoveKey) -> Result<()> {
        let key = key.clone();
        self.call_amid_move(move |node| node.move_unlock(&key)).await
    }

    /// Gives up a move, and says whether there was one. An old phone that has not finished goes on
    /// as before. A new phone drops what it has taken.
    pub async fn move_cancel(&self) -> Result<bool> {
        self.call_amid_move(Node::move_cancel).await
    }

    async fn call_amid_move<T: Send + 'static>(
        &self,
        call: impl FnOnce(&mut Node) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        self.step_move(|driver| call(driver.node_amid_move()?)).await
    }

    async fn step_move<T: Send + 'static>(
        &self,
        step: impl FnOnce(&mut Driver) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let stepped = self.handle.call(Some(self.handle.place(0)?), |driver| {
            let result = step(driver)?;
            driver.reopen_if_spent();
            driver.node_amid_move().map(|_| result)
        });
        stepped.await
    }
}
