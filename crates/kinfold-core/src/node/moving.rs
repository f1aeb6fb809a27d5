//! Moving a phone to another, with all its seats and data (R19).
//!
//! The old phone freezes, and gives out its [parcel](super::parcel). The new phone syncs that and
//! shows a receipt. For the receipt the old phone erases its keys and shows the key that unlocks the
//! new one, which then opens as the old one would have. Until then the old phone can cancel.
//!
//! A step that replaces the vault leaves the node [spent](Node::is_spent).

use crate::node::env::binding::Moving;
use crate::node::env::record::Record;
use crate::node::net::Net;
use crate::node::{Env, Node};
use crate::{DiskError, Error, MoveKey, MoveReceipt, MoveRequest, Result};

impl Node {
    /// On the new phone: the request to hand to the old one. It stays the same until it is used,
    /// unless the vault is put back from a copy. A parcel for an earlier request is still taken.
    pub fn request_move(&mut self) -> Result<MoveRequest> {
        self.check_vacant()?;
        self.env.vault.check_fit_for_seats()?;
        Ok(self.env.vault.ask(&mut self.env.rng))
    }

    /// On the old phone: freezes it for a move to the phone that made `request`. It then only gives
    /// out [the parcel](Self::parcel_page), until it [finishes](Self::move_finish) or
    /// [cancels](Self::move_cancel).
    pub fn move_out(&mut self, request: &MoveRequest) -> Result<()> {
        self.env.check_not_spent()?;
        match self.env.vault.moving().destination() {
            Some(to) if to == *request => return Ok(()),
            Some(to) if !matches!(self.env.vault.moving(), Moving::Leaving { .. }) => {
                return refuse(&format!("this phone has moved to another, whose request was {to}"));
            }
            _ => {}
        }
        self.env.check_not_moving()?;
        if self.env.vault.has_asked(*request) {
            return refuse("this phone made that request itself: it is for the old phone");
        }
        if self.env.vault.records().is_empty() {
            return refuse("this phone holds nothing to move");
        }
        self.seal_own()?;
        self.commit()?;
        self.env.vault.empty_log(&mut self.env.rows)?;
        let journals = self.env.journals().into_iter();
        let mailboxes = journals.map(|id| (id, self.env.mailboxes_to_name(id).0)).collect();
        self.env.vault.freeze(*request, mailboxes, &mut self.env.rng)
    }

    /// On the new phone: reads all that it has taken, and gives the receipt for the old phone.
    pub fn move_receipt(&mut self) -> Result<MoveReceipt> {
        self.env.check_not_spent()?;
        let Moving::Locked { answers, packed, .. } = self.env.vault.moving() else {
            self.env.check_not_moving()?;
            return refuse("this phone waits for no key, so it has no receipt");
        };
        let receipt = answers.receipt(packed);
        self.check_whole(receipt.parcel).map(|()| receipt)
    }

    /// On the old phone: erases its keys for good, if `receipt` is for its parcel. It then has
    /// [the key](Self::move_key) that unlocks the new phone.
    pub fn move_finish(&mut self, receipt: &MoveReceipt) -> Result<()> {
        self.env.check_not_spent()?;
        match self.env.vault.moving() {
            Moving::Leaving { unlock, .. } | Moving::Finished { unlock, .. } => {
                if unlock.parcel() != receipt.parcel {
                    return refuse(
                        "this receipt is for another parcel, such as one from before a cancel: \
                         give the new phone this phone's parcel, and use the receipt for that",
                    );
                }
                self.env.vault.finish(&mut self.env.rng)
            }
            _ => Err(self.no_key()),
        }
    }

    /// On an old phone that has finished: the key that unlocks the new one.
    pub fn move_key(&self) -> Result<MoveKey> {
        self.env.check_not_spent()?;
        match self.env.vault.moving() {
            Moving::Finished { unlock, .. } => Ok(unlock.clone()),
            _ => Err(self.no_key()),
        }
    }

    /// On the new phone: ends the move. This phone is then the old one.
    pub fn move_unlock(&mut self, key: &MoveKey) -> Result<()> {
        self.env.check_not_spent()?;
        let parcel = match self.env.vault.moving() {
            Moving::Locked { packed, .. } => packed.parcel,
            Moving::Arrived { .. } => {
                let is_repeat = self.whole_parcel()? == Some(key.parcel());
                return if is_repeat { Ok(()) } else { refuse("this phone has moved in already") };
            }
            _ => {
                self.env.check_not_moving()?;
                return refuse("this phone has taken no parcel: give it that before the key");
            }
        };
        if parcel != key.parcel() {
            return refuse(
                "this key is for another parcel than this phone has: give it the parcel from the \
                 phone that showed the key",
            );
        }
        // The old phone still has the parcel, and after this step none can be taken.
        self.check_whole(parcel)?;
        Net::withdraw_push_token(&mut self.env)?;
        self.env.vault.unlock(key, self.env.now)
    }

    /// Gives up a move, and says whether there was one. An old phone that has not finished goes on
    /// as before. A new phone drops what it has taken, and can still take that parcel again. Once it
    /// has had a whole parcel, it takes none from another phone.
    pub fn move_cancel(&mut self) -> Result<bool> {
        self.env.check_not_spent()?;
        match self.env.vault.moving() {
            Moving::No | Moving::Asked(_) | Moving::Arrived { .. } => {
                return Ok(self.env.vault.withdraw_request());
            }
            Moving::Leaving { .. } => self.env.vault.thaw()?,
            Moving::Arriving(_) | Moving::Locked { .. } => {
                self.drop_all_rows()?;
                self.env.rows.commit()?;
                self.env.vault.keep_requests(Moving::No, &mut self.env.rng)?;
            }
            Moving::Left(_) | Moving::Finished { .. } => {
                return refuse("this phone has erased its keys, so only the new phone can go on");
            }
        }
        Ok(true)
    }

    /// Fails on a phone that is amid a move or has moved out, and says what it can still do.
    pub fn check_not_frozen(&self) -> Result<()> {
        match self.env.vault.moving() {
            moving if moving.is_frozen() => self.env.check_not_moving(),
            _ => Ok(()),
        }
    }

    /// Whether a step of a move has replaced the vault, so that the node must be opened again.
    pub fn is_spent(&self) -> bool {
        self.env.is_spent()
    }

    /// Why this phone shows no key.
    fn no_key(&self) -> Error {
        if let Moving::Left(_) = self.env.vault.moving() {
            let why = "an earlier release made this phone's parcel, which needs no key";
            return Error::Refused(why.into());
        }
        let why = "this phone is not moving out: that has not begun or was cancelled, or this phone \
                   was put back from a copy";
        self.check_not_frozen().err().unwrap_or(Error::Refused(why.into()))
    }

    /// Forgets the mailboxes that came with a move, where this phone's own list has them anyway.
    pub(super) fn settle_in(&mut self) -> Result<()> {
        if let Moving::Arrived { .. } = self.env.vault.moving() {
            self.env
                .journals()
                .into_iter()
                .try_for_each(|id| self.net.settle_in(&mut self.env, id))?;
        }
        Ok(())
    }

    /// A holder's seat cannot be given up at once, so it would block a move that has begun.
    pub(super) fn check_not_asking(&self) -> Result<()> {
        if self.env.vault.moving().asking().is_some() && self.env.own_journal().is_none() {
            let why = "this phone has asked for a move, which a seat would block: finish the move \
                       first, or abandon it";
            return Err(Error::Refused(why.into()));
        }
        Ok(())
    }

    /// Fails if a move to this phone would replace anything that it needs.
    pub(super) fn check_vacant(&self) -> Result<()> {
        if self.env.vault.moving().destination().is_some() {
            return self.env.check_not_moving();
        }
        // A seat that was resigned before this phone fetched anything has vouched for nothing.
        let is_void = |it: &Record| it.chain == 0 && it.has_resigned();
        let has_seats =
            self.env.vault.records().values().any(|it| !it.seats.is_empty() && !is_void(it));
        if has_seats || self.env.own_journal().is_some() {
            let why = "a move would replace this phone's own identity or seats: abandon the \
                       identity and resign the seats first, or move to a new home";
            return Err(Error::Refused(why.into()));
        }
        Ok(())
    }
}

impl Env {
    pub fn is_spent(&self) -> bool {
        self.vault.is_spent()
    }

    pub(super) fn check_not_spent(&self) -> Result<()> {
        match self.is_spent() {
            true => Err(DiskError::Failed("a move has replaced the vault".into()).into()),
            false => Ok(()),
        }
    }

    pub(super) fn check_not_moving(&self) -> Result<()> {
        refuse(match self.vault.moving() {
            Moving::Leaving { .. } => {
                "this phone is frozen for a move: `move finish` with the new phone's receipt hands \
                 it over, and `move cancel` keeps it in use"
            }
            Moving::Locked { .. } => {
                "this phone is locked amid a move: `move unlock` takes the key from the old \
                 phone's `move finish`, and `move cancel` gives the move up"
            }
            Moving::Left(_) | Moving::Finished { .. } => "this phone has moved to another",
            Moving::Arriving(_) => "this phone is moving in: give it the parcel again",
            _ => return self.check_not_spent(),
        })
    }
}

pub(super) fn refuse<T>(why: &str) -> Result<T> {
    Err(Error::Refused(why.into()))
}
