//! Notices a peer that is paused or cut off, at almost no cost to an idle connection.
//!
//! Whoever receives a record sends something back within [`PING`], a ping if need be. So whoever
//! sent one and hears nothing for [`SILENCE`] knows that the peer is gone. When neither side has
//! anything to say, the side that dialled probes now and then.
//!
//! A probe is answered at once. So a phone that has other ways to its peer need not wait that long: it probes
//! a peer that has not answered for half a second, and **doubts** one that is still silent after as long again.

use std::time::Duration;

use tokio::time::Instant;

use super::bounds::{DOUBT, FRAME_BYTES_PER_S_MIN, PING, PROBE, SILENCE, UNREAD};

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
    /// When a frame last left, or a record that was no ping began to arrive.
    news: Instant,
    /// Since when we wait to hear from the peer.
    awaiting: Option<Instant>,
    /// Since when the peer waits to hear from us.
    owing: Option<Instant>,
    /// A record is arriving, or waits for room. The peer cannot be heard meanwhile.
    reading: bool,
    /// How long a silence it takes to doubt the peer, if there are other ways to it.
    patience: Option<Duration>,
    /// When that last changed.
    adjusted: Instant,
    /// Other people's saves wait while this side listens in vain.
    is_awaited: bool,
    /// What has been done about the present silence.
    enquiry: Enquiry,
    /// When even the slowest path will have carried all that was sent. Until then a silence proves nothing.
    carried: Instant,
    /// Since when frames have left that the peer may have yet to confirm.
    unconfirmed: Option<Instant>,
}

#[derive(Clone, Copy)]
enum Enquiry {
    None,
    /// At the first time. All that was sent before it has been carried by the second.
    Probed(Instant, Instant),
    Doubted,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Duty {
    Ping,
    /// A ping that asks for one back.
    Probe,
    /// Try another way beside this one.
    Doubt,
    GiveUp,
}

impl Liveness {
    pub fn new(side: Side, now: Instant) -> Self {
        // A dialler speaks first.
        let awaiting = (side == Side::Accepted).then_some(now);
        Self {
            side,
            probe: PROBE,
            heard: now,
            news: now,
            awaiting,
            owing: None,
            reading: false,
            patience: None,
            adjusted: now,
            is_awaited: false,
            enquiry: Enquiry::None,
            carried: now,
            unconfirmed: None,
        }
    }

    /// Has this side doubt a peer that leaves it without an answer for this long.
    pub fn doubt_after(&mut self, patience: Option<Duration>) {
        self.patience = patience;
    }

    pub fn patience(&self) -> Option<Duration> {
        self.patience
    }

    /// Notes a duty that is being done. Each doubt doubles the patience, so that a long path or a
    /// busy service costs only a few dials.
    pub fn fulfil(&mut self, duty: Duty, now: Instant) {
        match duty {
            Duty::Ping => self.send(true, now),
            Duty::Probe => {
                self.send(false, now);
                self.enquiry = Enquiry::Probed(now, now.max(self.carried));
            }
            Duty::Doubt => {
                self.patience = self.patience.map(|it| (2 * it).min(2 * SILENCE));
                (self.adjusted, self.enquiry) = (now, Enquiry::Doubted);
            }
            Duty::GiveUp => {}
        }
    }

    /// The socket has taken these bytes.
    pub fn count(&mut self, bytes: usize, now: Instant) {
        let takes = Duration::from_secs_f64(bytes as f64 / FRAME_BYTES_PER_S_MIN as f64);
        self.carried = (self.carried.max(now) + takes).min(now + UNREAD);
    }

    /// A frame of the peer's has been handled, and it may have confirmed all that was sent. If it has long failed to,
    /// the path is slower still. A probe would wait behind the rest, and the peer speaks only every [`PING`].
    pub fn note_handled(&mut self, is_confirmed: bool, now: Instant) {
        if is_confirmed {
            (self.carried, self.unconfirmed) = (now, None);
        } else if self.unconfirmed.is_some_and(|since| since + PING <= now) {
            self.carried = self.carried.max(now + PING);
        }
    }

    pub fn set_awaited(&mut self, is_awaited: bool) {
        self.is_awaited = is_awaited;
    }

    /// A frame is about to leave.
    pub fn note_news(&mut self, now: Instant) {
        self.news = now;
        self.unconfirmed.get_or_insert(now);
    }

    /// Has this side probe, whichever it is.
    pub fn probe_after(&mut self, quiet: Duration) {
        (self.side, self.probe) = (Side::Dialled, quiet);
    }

    /// Some bytes have come, but too few to be decrypted.
    pub fn hear(&mut self, now: Instant) {
        (self.heard, self.awaiting) = (now, self.awaiting.and(Some(now)));
        (self.owing, self.enquiry) = (self.owing.or(Some(now)), Enquiry::None);
    }

    pub fn start_reading(&mut self, is_ping: bool, now: Instant) {
        self.reading = true;
        self.news = if is_ping { self.news } else { now };
        self.owing = self.owing.or((!is_ping).then_some(now));
    }

    pub fn finish_reading(&mut self, now: Instant) {
        if std::mem::take(&mut self.reading) {
            self.regain_haste(now);
            (self.heard, self.awaiting, self.enquiry) = (now, None, Enquiry::None);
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
            (None, Side::Dialled) => (self.heard + self.quiet(), Duty::Probe),
        };
        let ping = self.owing.map(|since| (since + PING, Duty::Ping));
        [ping, self.enquire()]
            .into_iter()
            .flatten()
            .fold(quiet, |first, it| if it.0 < first.0 { it } else { first })
    }

    /// A probe that is answered promptly halves the patience, once a minute. Otherwise each lost site would make the
    /// next one cost twice as much.
    fn regain_haste(&mut self, now: Instant) {
        if let (Enquiry::Probed(at, _), Some(patience)) = (self.enquiry, &mut self.patience)
            && now <= at + *patience / 8
            && self.adjusted + PROBE <= now
        {
            (*patience, self.adjusted) = ((*patience / 2).max(DOUBT), now);
        }
    }

    /// News in either direction tends to be followed by more. So a phone with other ways probes sooner after it, and
    /// then ever less often. One that is awaited keeps the first pace for as long as its radio would stay on anyway.
    fn quiet(&self) -> Duration {
        let since_news = self.heard.saturating_duration_since(self.news);
        let is_keen = self.is_awaited && since_news < self.probe;
        let quiet = |patience: Duration| if is_keen { patience } else { patience.max(since_news) };
        self.patience.map_or(self.probe, quiet).min(self.probe)
    }

    fn enquire(&self) -> Option<(Instant, Duty)> {
        let (since, half) = (self.awaiting.filter(|_| !self.reading)?, self.patience? / 2);
        // A peer that gets any bytes speaks by then, however many are still on their way.
        let spoken = since + PING + half;
        match self.enquiry {
            Enquiry::None => Some((self.carried.clamp(since + half, spoken), Duty::Probe)),
            // What is sent later lies behind the probe, and cannot delay its answer.
            Enquiry::Probed(at, carried) => Some((carried.min(spoken).max(at) + half, Duty::Doubt)),
            Enquiry::Doubted => None,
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

    fn with_other_ways(patience: Duration, now: Instant) -> Liveness {
        let mut phone = Liveness::new(Side::Dialled, now);
        phone.probe_after(Duration::from_secs(15));
        phone.doubt_after(Some(patience));
        phone
    }

    /// When its next probe leaves. The answer takes `round_trip`.
    fn answer_probe(phone: &mut Liveness, round_trip: Duration) -> Instant {
        let (at, duty) = phone.next();
        assert_eq!(duty, Duty::Probe);
        phone.fulfil(duty, at);
        phone.start_reading(true, at + round_trip);
        phone.finish_reading(at + round_trip);
        at
    }

    #[test]
    fn a_phone_with_other_ways_that_only_listens_probes_soon_after_news() {
        let start = Instant::now();
        let phone = &mut with_other_ways(DOUBT, start);
        let probes_s = [(); 7].map(|()| (answer_probe(phone, Duration::ZERO) - start).as_secs());
        assert_eq!(probes_s, [1, 2, 4, 8, 16, 31, 46]);
    }

    #[test]
    fn one_that_is_awaited_probes_each_second_at_first() {
        let start = Instant::now();
        let phone = &mut with_other_ways(DOUBT, start);
        phone.set_awaited(true);
        let probes_s = [(); 17].map(|()| (answer_probe(phone, Duration::ZERO) - start).as_secs());
        assert!(probes_s.into_iter().eq((1..=15).chain([30, 45])));
    }

    #[test]
    #[should_panic(expected = "a save would wait for it")]
    fn known_issue_a_guardian_soon_notices_a_silent_site_though_it_has_long_had_no_news() {
        let phone = &mut with_other_ways(DOUBT, Instant::now());
        phone.set_awaited(true);
        let [.., former, last] = [(); 17].map(|()| answer_probe(phone, Duration::ZERO));
        assert!(last - former <= 2 * DOUBT, "a save would wait for it");
    }

    #[test]
    fn a_save_after_a_long_rest_counts_as_news_though_only_pings_come() {
        let phone = &mut with_other_ways(DOUBT, Instant::now());
        let saved = [(); 7].map(|()| answer_probe(phone, Duration::ZERO))[6];
        phone.note_news(saved);
        phone.send(false, saved);
        let probes_ms = [(); 4].map(|()| (answer_probe(phone, Duration::ZERO) - saved).as_millis());
        assert_eq!(probes_ms, [500, 1_500, 3_000, 6_000]);
    }

    #[test]
    fn patience_shrinks_again_unless_the_path_needs_it() {
        for (round_trip_ms, patience_s) in [(60, 1), (400, 2), (900, 4)] {
            let phone = &mut with_other_ways(8 * DOUBT, Instant::now());
            (0..20).for_each(|_| _ = answer_probe(phone, Duration::from_millis(round_trip_ms)));
            assert_eq!(phone.patience(), Some(Duration::from_secs(patience_s)));
        }
    }

    #[test]
    fn an_upload_that_has_been_confirmed_delays_no_doubt() {
        let now = Instant::now();
        let phone = &mut with_other_ways(DOUBT, now);
        phone.count(1 << 20, now);
        phone.note_handled(true, now);
        assert_eq!(unanswered(phone, 300, now)[..2], [(500, Duty::Probe), (1000, Duty::Doubt)]);
    }

    #[test]
    fn saves_that_follow_a_probe_delay_no_doubt() {
        let start = Instant::now();
        let phone = &mut with_other_ways(DOUBT, start);
        let mut duties = Vec::new();
        for now in (0..10).map(|save| start + save * Duration::from_millis(200)) {
            while let (at, duty) = phone.next()
                && at <= now
            {
                phone.fulfil(duty, at);
                duties.push(((at - start).as_millis(), duty));
            }
            phone.note_news(now);
            phone.send(false, now);
            phone.count(300, now);
        }
        assert_eq!(duties, [(500, Duty::Probe), (1000, Duty::Doubt)]);
    }

    #[test]
    fn a_large_upload_puts_a_doubt_off_only_until_the_peer_would_have_pinged() {
        let now = Instant::now();
        let duties = unanswered(&mut with_other_ways(DOUBT, now), 1 << 20, now);
        assert_eq!(duties[..2], [(3_500, Duty::Probe), (4_000, Duty::Doubt)]);
    }

    #[test]
    fn an_upload_that_crawls_is_not_doubted_between_its_confirmations() {
        let mut now = Instant::now();
        let phone = &mut with_other_ways(DOUBT, now);
        phone.note_news(now);
        phone.send(false, now);
        phone.count(32 << 10, now);
        for _ in 0..10 {
            now += PING;
            while let (at, duty) = phone.next()
                && at <= now
            {
                assert_ne!(duty, Duty::Doubt);
                phone.fulfil(duty, at);
            }
            phone.start_reading(false, now);
            phone.finish_reading(now);
            phone.note_handled(false, now);
        }
    }

    /// The duties of a phone with other ways that sends these bytes and hears nothing, each with its time.
    fn unanswered(phone: &mut Liveness, bytes: usize, start: Instant) -> Vec<(u128, Duty)> {
        phone.send(false, start);
        phone.count(bytes, start);
        let mut duties = Vec::new();
        while duties.last().is_none_or(|(_, duty)| *duty != Duty::GiveUp) {
            let (at, duty) = phone.next();
            phone.fulfil(duty, at);
            duties.push(((at - start).as_millis(), duty));
        }
        duties
    }

    #[test]
    fn a_phone_with_other_ways_doubts_a_silent_peer_unless_its_bytes_may_be_on_their_way() {
        use Duty::{Doubt, GiveUp, Probe};
        let (mut now, mut phone) = (Instant::now(), Liveness::new(Side::Dialled, Instant::now()));
        assert_eq!(unanswered(&mut phone, 300, now), [(10_000, GiveUp)]);
        phone.doubt_after(Some(Duration::from_secs(1)));
        for (bytes, expected) in [
            (300, &[(500, Probe), (1000, Doubt), (10_000, GiveUp)][..]),
            (300, &[(1000, Probe), (2000, Doubt), (10_000, GiveUp)]),
            (1 << 20, &[(5_000, Probe), (7_000, Doubt), (10_000, GiveUp)]),
        ] {
            now += SILENCE;
            phone.start_reading(true, now);
            phone.finish_reading(now);
            assert_eq!(unanswered(&mut phone, bytes, now), expected);
        }
    }
}
