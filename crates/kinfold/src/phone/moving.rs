//! Moving to a new phone, and noticing a restored one.

use std::sync::Arc;

use kinfold_core::{MoveRequest, Situation, Taken};

use super::{Phone, forward};
use crate::Result;
use crate::driver::Driver;

impl Phone {
    forward! {
        /// What this phone is. Ask it before offering to create an identity.
        fn situation() -> Situation;
        /// On the new phone: the request to hand to the old one. It stays the same until it is used,
        /// unless the vault is put back from a copy. A parcel for an earlier request is still taken.
        fn request_move() -> MoveRequest;
        /// On a phone that has moved out: the pages of its parcel in turn, and then `None`. Page 0
        /// starts again, however often that is needed.
        fn parcel_page(index: u64) -> Option<Vec<u8>>;
    }

    /// On the old phone: gives all its keys to the phone that made `request`. Nothing undoes that,
    /// so have the user compare the request's code first. It may be repeated with the same request.
    pub async fn move_out(&self, request: &MoveRequest) -> Result<()> {
        let request = *request;
        self.step_move(move |driver| {
            driver.pack_list()?;
            driver.node()?.move_out(&request)
        })
        .await
    }

    /// On the new phone: takes the pages of a parcel in turn, and says whether that was the last.
    /// This phone is then the old one, with its [key](Self::key). Page 0 starts again.
    pub async fn move_in(&self, page: &[u8]) -> Result<bool> {
        let page: Arc<[u8]> = page.into();
        loop {
            let page = page.clone();
            match self.step_move(move |driver| driver.node()?.move_in(&page)).await? {
                Taken::Again => {}
                taken => return Ok(taken == Taken::Done),
            }
        }
    }

    async fn step_move<T: Send + 'static>(
        &self,
        step: impl FnOnce(&mut Driver) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let stepped = self.handle.call(Some(self.handle.place(0)?), |driver| {
            let result = step(driver)?;
            driver.reopen_if_spent();
            driver.node().map(|_| result)
        });
        stepped.await
    }
}
