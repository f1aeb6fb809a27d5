//! How three twins agree to forget a mailbox that nobody uses.
//!
//! Each relay that finds it idle, by its own steady time, **marks** the goods that it holds. Once all three have marked
//! the same, those **lapse**. Any use calls that off, and a relay that holds anything else drops nothing.

use serde::{Deserialize, Deserializer, Serialize};

use crate::layout::Site;
use crate::wire::Digest;

const ALL_SITES: u8 = (1 << Site::ALL.len()) - 1;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(in crate::relay) struct Lapse {
    /// Each first mark raises it, and so does calling off.
    number: u64,
    stage: Stage,
    /// The last number under which goods have lapsed.
    last_done: u64,
}

/// Under one number, the later wins.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
enum Stage {
    /// The digest of the goods, and a bit for each site.
    Marked(Digest, u8),
    Done(Digest),
    #[default]
    CalledOff,
}

impl Lapse {
    pub fn is_untouched(&self) -> bool {
        *self == Self::default()
    }

    /// Reads the end of a slip, which may have nothing left.
    pub(super) fn read_if_any<'de, D: Deserializer<'de>>(rest: D) -> Result<Self, D::Error> {
        Ok(Self::deserialize(rest).unwrap_or_default())
    }

    /// Notes that the relay in `site` finds these `goods` idle. Returns whether they lapse by that.
    pub(super) fn mark(&mut self, site: Site, goods: Digest) -> bool {
        let own = 1 << site.index();
        match self.stage {
            Stage::Marked(marked, _) if marked != goods => self.call_off(),
            Stage::Marked(_, sites) if sites | own == ALL_SITES => {
                (self.stage, self.last_done) = (Stage::Done(goods), self.number);
                return true;
            }
            Stage::Marked(_, sites) => self.stage = Stage::Marked(goods, sites | own),
            Stage::Done(_) | Stage::CalledOff => {
                self.number = self.number.saturating_add(1);
                self.stage = Stage::Marked(goods, own);
            }
        }
        false
    }

    /// A twin that hears of it counts that as a use.
    pub fn call_off(&mut self) {
        (self.number, self.stage) = (self.number.saturating_add(1), Stage::CalledOff);
    }

    pub fn is_called_off(self) -> bool {
        self.stage == Stage::CalledOff
    }

    /// The digest of the goods that have lapsed, unless that was known `earlier` or has been called off.
    pub(super) fn lapsed_since(self, earlier: Self) -> Option<Digest> {
        match self.stage {
            Stage::Done(goods) if self != earlier => Some(goods),
            _ => None,
        }
    }

    pub(super) fn last_done(self) -> u64 {
        self.last_done
    }

    pub(super) fn merge(&mut self, other: Self) {
        (self.number, self.stage) = match (self.stage, other.stage) {
            (Stage::Marked(goods, ours), Stage::Marked(same, theirs))
                if (self.number, goods) == (other.number, same) =>
            {
                (self.number, Stage::Marked(goods, ours | theirs))
            }
            _ => (self.number, self.stage).max((other.number, other.stage)),
        };
        self.last_done = self.last_done.max(other.last_done);
    }
}
