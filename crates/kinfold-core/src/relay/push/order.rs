//! The *order* of a phone's registrations, by which one that comes late overwrites no newer one.
//!
//! A phone registers on a link only once the relay has greeted it there, and has one link to a relay at a time. So the order
//! is the time of that greeting, and rests on nothing that the phone keeps. A link whose order is too low is ended. If its
//! phone is still there, its next link gets a higher one, whatever the relay's clock says.

use std::collections::BTreeMap;

use crate::limits::PUSH_ORDERS_MAX;
use crate::{PeerKey, Time};

#[derive(Default)]
pub(super) struct Orders {
    /// What turns a monotonic time into a record's, once the plan knows.
    pub offset_ms: Option<i64>,
    /// The highest order that has set or removed each phone's token, as far as this relay has seen. No link outlasts its
    /// relay, so a lone one needs no more.
    highest: BTreeMap<PeerKey, u64>,
    /// The time at which it last forgot those.
    forgotten_ms: u64,
}

impl Orders {
    /// That of the first registration on a link that is greeted now. Each further one has the next.
    pub fn first_on_link(&self, phone: PeerKey, now: Time) -> u64 {
        let dated_ms = self.offset_ms.map(|it| now.monotonic_ms.saturating_add_signed(it));
        let now_ms = dated_ms.unwrap_or(now.wall_s.saturating_mul(1000));
        now_ms.max(self.highest(phone).saturating_add(1))
    }

    /// Whether a registration with `order` may replace what one with the order `stored` has left in the record.
    pub fn admit(&mut self, phone: PeerKey, order: u64, stored: u64, now_ms: u64) -> bool {
        let highest = self.highest(phone).max(stored);
        if self.highest.len() >= PUSH_ORDERS_MAX {
            self.highest.clear();
            self.forgotten_ms = now_ms;
        }
        self.highest.insert(phone, highest.max(order));
        order >= highest
    }

    fn highest(&self, phone: PeerKey) -> u64 {
        self.highest.get(&phone).copied().unwrap_or(self.forgotten_ms)
    }
}
