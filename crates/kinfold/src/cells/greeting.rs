//! The first frame each way on a connection to a relay's port for other relays.
//!
//! TLS has by then proved both keys. The dialler says what it has come for and under which layout, and the other
//! side answers with its own layout. Unless they agree, the later layout is all that follows.

use std::io;

use kinfold_core::layout::Layout;
use kinfold_core::{Hash, Revision, TwinLane};
use serde::{Deserialize, Deserializer, Serialize};

use crate::net::{Connection, Reader};

/// Of all that relays say to each other. It comes first in a greeting, in every release.
const VERSION: u8 = 1;

/// What a connection is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Purpose {
    /// One lane between two twins, or between the two cells of a move.
    Twin(TwinLane),
    /// The legs that either relay has to the other.
    Trunk,
    /// An operator asks how the relay is, with the service's key.
    Status,
    /// An operator sends one request of a command, with the key that signs layouts.
    Command,
    /// A relay only compares layouts.
    Layout,
    /// An operator sends one request of a backup, a restore or an import.
    Clerk,
    /// An operator bans a journal or lifts its ban, with the service's key.
    Ban,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Greeting {
    pub purpose: Purpose,
    pub layout_number: u64,
    pub layout: Hash,
    /// It follows the rest, where a relay of the first revision neither writes nor reads anything.
    #[serde(deserialize_with = "revision_if_any")]
    pub revision: Revision,
    /// Random, for each start of a relay.
    #[serde(deserialize_with = "default_if_none")]
    pub run: u64,
    /// In an answer: the sender works with another run of the relay that has dialled.
    #[serde(deserialize_with = "default_if_none")]
    pub has_other_run: bool,
}

fn revision_if_any<'de, D: Deserializer<'de>>(rest: D) -> Result<Revision, D::Error> {
    Ok(Revision::deserialize(rest).unwrap_or(Revision::FIRST))
}

fn default_if_none<'de, T: Deserialize<'de> + Default, D: Deserializer<'de>>(
    rest: D,
) -> Result<T, D::Error> {
    Ok(T::deserialize(rest).unwrap_or_default())
}

impl Greeting {
    pub fn new(purpose: Purpose, layout: &Layout) -> Self {
        Self {
            purpose,
            layout_number: layout.number(),
            layout: layout.digest(),
            revision: Revision::OWN,
            run: 0,
            has_other_run: false,
        }
    }

    /// Returns once it has left, so the other side learns of it even if nothing follows.
    pub async fn send(self, connection: &Connection) -> io::Result<()> {
        let frame = postcard::to_stdvec(&(VERSION, self)).map_err(io::Error::other)?;
        connection.send_now(frame);
        connection.flushed().await;
        Ok(())
    }

    pub async fn receive(reader: &mut Reader) -> io::Result<Self> {
        match reader.next_frame().await?.split_first() {
            Some((&VERSION, rest)) => postcard::from_bytes(rest).map_err(io::Error::other),
            _ => Err(io::Error::other("it runs a release that cannot work with this one")),
        }
    }

    /// Sends this as the dialler, and returns the answer.
    pub async fn exchange(self, reader: &mut Reader) -> io::Result<Self> {
        self.send(&reader.connection).await?;
        Self::receive(reader).await.map_err(|error| match error.kind() {
            io::ErrorKind::UnexpectedEof | io::ErrorKind::ConnectionReset => {
                io::Error::other("it hung up, as it does if its layout lacks this key")
            }
            _ => error,
        })
    }

    /// Two relays work together only under the same layout.
    pub fn agree_with(self, theirs: Self) -> io::Result<()> {
        let (number, own) = (theirs.layout_number, self.layout_number);
        let why = match (theirs.layout == self.layout, number == own) {
            (true, _) => return Ok(()),
            (false, true) => format!("it has another layout with the same number, {number}"),
            (false, false) => format!("it has layout {number}, and this relay has layout {own}"),
        };
        Err(io::Error::other(why))
    }
}
