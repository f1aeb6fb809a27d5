//! Notices a peer that is paused or cut off, at almost no cost to an idle connection.
//!
//! Whoever receives a record sends something back within [`PING`], a ping if need be. So whoever
//! sent one and hears nothing for [`SILENCE`] knows that the peer is gone. When neither side has
//! anything to say, the side that dialled probes now and then.

use std::time::Duration;

use tokio::time::Instant;

use super::bounds::{PING, PROBE, SILENCE};

/// Which side opened a connection.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Side {
    Accepted,
    Dialled,
}

pub struct Liveness {
    side: Side,
    /// How long a dialler lets the connection be quiet.
    probe: Duration,
    heard: Instant,
    /// Since when we wait to hear from the peer.
    awaiting: Option<Instant>,
    /// Since when the peer waits to hear from us.
    owing: Option<Instant>,
    /// A record is arriving, or waits for room. The peer cannot be heard meanwhile.
    reading: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Duty {
    Ping,
    /// A ping that asks for one back.
    Probe,
    GiveUp,
}

impl Liveness {
    pub fn new(side: Side, now: Instant) -> Self {
        // A dialler speaks first.
        let awaiting = (side == Side::Accepted).then_some(now);
        Self { side, probe: PROBE, heard: now, awaiting, owing: None, reading: false }
    }

    /// Has this side probe, whichever it is.
    pub fn probe_after(&mut self, quiet: Duration) {
        (self.side, self.probe) = (Side::Dialled, quiet);
    }

    /// Some bytes have come, but too few to be decrypted.
    pub fn hear(&mut self, now: Instant) {
        (self.heard, self.awaiting) = (now, self.awaiting.and(Some(now)));
        self.owing = self.owing.or(Some(now));
    }

    pub fn start_reading(&mut self, is_ping: bool, now: Instant) {
        self.reading = true;
        self.owing = self.owing.or((!is_ping).then_some(now));
    }

    pub fn finish_reading(&mut self, now: Instant) {
        if std::mem::take(&mut self.reading) {
            (self.heard, self.awaiting) = (now, None);
        }
    }

    pub fn send(&mut self, is_ping: bool, now: Instant) {
        self.owing = self.reading.then_some(now);
        self.awaiting = self.awaiting.or((!is_ping).then_some(now));
    }

    /// When the peer was last heard, if it owes an answer and could be heard.
    pub fn silent_since(&self) -> Option<Instant> {
        (self.awaiting.is_some() && !self.reading).then_some(self.heard)
    }

    /// The next duty, and when it is due.
    pub fn next(&self) -> (Instant, Duty) {
        let quiet = match (self.awaiting, self.side) {
            _ if self.reading => (self.heard + Duration::from_secs(u32::MAX.into()), Duty::GiveUp),
            (Some(since), _) => (since + SILENCE, Duty::GiveUp),
            (None, Side::Accepted) => (self.heard + PROBE + 2 * SILENCE, Duty::GiveUp),
            (None, Side::Dialled) => (self.heard + self.probe, Duty::Probe),
        };
        match self.owing {
            Some(since) if since + PING < quiet.0 => (since + PING, Duty::Ping),
            _ => quiet,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_exchange_ends_with_one_ping_and_then_only_probes_are_due() {
        let now = Instant::now();
        let mut phone = Liveness::new(Side::Dialled, now);
        phone.send(false, now);
        assert_eq!(phone.next(), (now + SILENCE, Duty::GiveUp));
        phone.start_reading(false, now);
        phone.finish_reading(now);
        assert_eq!(phone.next(), (now + PING, Duty::Ping));
        phone.send(true, now + PING);
        assert_eq!(phone.next(), (now + PROBE, Duty::Probe));
    }

    #[test]
    fn a_side_that_cannot_read_keeps_pinging_and_never_gives_up() {
        let mut now = Instant::now();
        let mut relay = Liveness::new(Side::Accepted, now);
        relay.send(false, now);
        relay.start_reading(false, now);
        for _ in 0..100 {
            now += PING;
            assert_eq!(relay.next(), (now, Duty::Ping));
            relay.send(true, now);
        }
    }
}
