//! A replica keeps an envelope for its header alone, within a bound for each author.

use serde::{Deserialize, Serialize};

use super::{DEVICES, People, Replica};
use crate::journal::Verdict;
use crate::limits::{GUARDIAN_LETTER_BYTES_MAX, LETTER_BYTES_MAX, TOPICS_MAX};
use crate::proposal::Change;
use crate::statement::{Body, Envelope, Letter, Topic};
use crate::{Role, SeatKey};

const GUARDIAN: usize = DEVICES;
const STRANGER: usize = DEVICES + 5;

#[derive(Debug, PartialEq, Serialize, Deserialize)]
struct Weather(u32);

impl Letter for Weather {
    const TOPIC: Topic = Topic(TOPICS_MAX - 1);
    const AUTHORS: &[Role] = &[Role::Guardian];
}

fn envelope(topic: u8, device: Option<SeatKey>, bytes: usize) -> Body {
    Body::Envelope(Envelope { topic: Topic(topic), device, letter: vec![0xff; bytes] })
}

fn key(people: &People, who: usize) -> SeatKey {
    SeatKey(people.secrets[who].public())
}

fn weather(replica: &mut Replica, device: Option<SeatKey>) -> Vec<(SeatKey, Weather)> {
    replica.journal.letters(&mut replica.rows, device).unwrap()
}

#[test]
fn an_envelope_counts_in_the_digest_and_only_the_newest_stays() {
    let people = People::new(1);
    let said = [1, 2].map(|n| people.say(GUARDIAN, 0, n, Weather(n as u32).body()));
    let (mut first, mut second) = (people.replica(), people.replica());
    let before = first.digests().0;
    assert_eq!(said.each_ref().map(|it| first.statement(it)), [Verdict::Stored; 2]);
    assert_eq!([1, 0].map(|n| second.statement(&said[n])), [Verdict::Stored, Verdict::Known]);
    assert!(first.digests() == second.digests() && first.digests().0 != before);
    assert_eq!(weather(&mut second, None), [(key(&people, GUARDIAN), Weather(2))]);
}

#[test]
fn a_letter_that_makes_no_sense_is_kept_and_never_read() {
    let people = People::new(1);
    let mut replica = people.replica();
    let from_device = people.say(0, 0, 1, Weather(1).body());
    let garbled = people.say(GUARDIAN, 0, 1, envelope(Weather::TOPIC.0, None, 9));
    assert_eq!([from_device, garbled].map(|it| replica.statement(&it)), [Verdict::Stored; 2]);
    assert_eq!(weather(&mut replica, None), []);
}

#[test]
fn each_author_has_few_slots_of_bounded_size() {
    let people = People::new(1);
    let (mut replica, device) = (people.replica(), Some(key(&people, 0)));
    let cases = [
        (0, envelope(9, None, LETTER_BYTES_MAX), Verdict::Stored),
        (0, envelope(10, None, LETTER_BYTES_MAX + 1), Verdict::Refused),
        (0, envelope(TOPICS_MAX, None, 1), Verdict::Refused),
        (0, envelope(9, device, 1), Verdict::Refused),
        (GUARDIAN, envelope(9, device, GUARDIAN_LETTER_BYTES_MAX), Verdict::Stored),
        (GUARDIAN, envelope(9, None, GUARDIAN_LETTER_BYTES_MAX + 1), Verdict::Refused),
        (GUARDIAN, envelope(9, Some(key(&people, STRANGER)), 1), Verdict::Refused),
        (STRANGER, envelope(9, None, 1), Verdict::Refused),
    ];
    for (case, (who, body, verdict)) in cases.into_iter().enumerate() {
        assert_eq!(replica.statement(&people.say(who, 0, 1, body)), verdict, "case {case}");
    }
}

#[test]
fn the_signature_covers_the_header() {
    let people = People::new(1);
    let said = people.say(GUARDIAN, 0, 1, envelope(9, None, 1));
    for body in [envelope(10, None, 1), envelope(9, Some(key(&people, 0)), 1)] {
        let moved = crate::statement::Statement { body, ..said.clone() };
        assert_eq!(people.replica().statement(&moved), Verdict::Refused);
    }
}

#[test]
fn envelopes_from_and_for_a_device_go_with_its_seat() {
    let people = People::new(1);
    let (mut replica, [kept, gone]) = (people.replica(), [0, 1].map(|who| key(&people, who)));
    let own = people.say(1, 0, 1, envelope(9, None, 1));
    replica.statement(&own);
    for (version, device) in [(1, kept), (2, gone)] {
        replica.statement(&people.say(GUARDIAN, 0, version, Weather(7).body_for(device)));
    }
    assert_eq!(weather(&mut replica, Some(gone)).len(), 1);
    let epoch = replica.journal.epoch.clone();
    let (proposal, proposed) = people.propose(&epoch, Change::RemoveDevice(gone));
    replica.statement(&proposed);
    (0..3).for_each(|it| _ = replica.statement(&people.closing(it, &epoch, &proposal, &[])));
    assert_eq!(replica.journal.epoch.number, 1);
    assert_eq!([kept, gone].map(|it| weather(&mut replica, Some(it)).len()), [1, 0]);
    assert_eq!(replica.journal.item(&mut replica.rows, own.slot()), Ok(None));
}
