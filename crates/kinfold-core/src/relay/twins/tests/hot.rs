//! A mailbox that changes on all three relays during each of their syncs.

use super::*;

#[test]
fn a_round_of_a_hot_mailbox_waits_for_one_sync_of_a_twin_and_not_for_two() {
    const SYNC_MS: u64 = 200;
    let people = People::new(1);
    let mut trio = Trio::with(&people);
    let writers = Site::ALL.map(|site| trio.dial(site, device(&people, site.index())));
    Site::ALL.into_iter().for_each(|site| trio.relay(site).sync_delay_ms = SYNC_MS);
    let (mut heads, mut waits) = ([None; 3], Vec::new());
    let mut asked = (trio.ask(A, &people, guardian(&people, 0)), trio.now_ms);
    for turn in 0..240 {
        let index = turn % 3;
        let (goods, head) = save(&people, index, heads[index], turn as u8);
        heads[index] = Some(head);
        trio.say(writers[index], people.id, [goods]);
        trio.run(SYNC_MS / 6);
        if trio.is_answered(asked.0) {
            waits.push(trio.now_ms - asked.1);
            asked = (trio.ask(A, &people, guardian(&people, 0)), trio.now_ms);
        }
    }
    // With a late comparison before each pull, these wakes last as long as twelve syncs.
    assert!(waits.len() > 3 && waits[1..].iter().all(|ms| *ms <= 10 * SYNC_MS), "{waits:?}");
}
