//! What a relay answers to a server that looks an identity's keys up.
//!
//! The first byte of an input is how many epochs an earlier look-up has verified.

use std::sync::LazyLock;

use super::forger::{frame_of, frame_of_each_kind};
use super::{FRAME_END, Target, split, story};
use crate::wire::Message;
use crate::{Contact, KeyState, LookUp, LookedUp, Next, PeerKey, Result, samples};

/// Whatever a relay sends, the keys are those of a true epoch, and of none before the earlier one.
pub const LOOK_UP: Target = Target {
    seeds: || {
        let others = frame_of_each_kind(story().journal);
        let seeds = others.zip(0..).flat_map(|(other, verified)| {
            let (other, commits) = (vec![other], COMMITS.clone());
            [[&other[..], &commits].concat(), [commits, other].concat()]
                .map(|frames| [vec![verified], frames.join(FRAME_END)].concat())
        });
        seeds.collect()
    },
    run: |input| {
        let Some((verified, frames)) = input.split_first() else { return };
        let earlier = TRUTH[..usize::from(*verified) % 3].last();
        if let Ok(LookedUp { key_set, state, .. }) = look_up(earlier.map(|it| &it.state), frames) {
            assert_eq!(key_set.keys, TRUTH[key_set.epoch as usize].key_set.keys);
            assert!(earlier.is_none_or(|it| it.key_set.epoch <= key_set.epoch));
            state.to_string().parse::<KeyState>().expect("a state reads back");
        }
    },
};

/// A frame for the genesis, and one for each commit.
static COMMITS: LazyLock<Vec<Vec<u8>>> = LazyLock::new(|| {
    let (id, scene) = (story().journal, story().scenes.iter().rfind(|scene| scene.has_vault()));
    let scene = scene.expect("the story has phones");
    let frames = scene.open(&scene.disk.to_disk(), false).and_then(|mut node| {
        node.with(id, |node, journal| {
            let frame = |number| {
                let beginning = journal.beginning(&mut node.env.rows, number)?;
                Ok(frame_of(id, [Message::Commit(number, Box::new(beginning))]))
            };
            (0..journal.root.chain).map(frame).collect()
        })
    });
    frames.expect("the last phone has the chain")
});

/// What a look-up finds in each epoch.
static TRUTH: LazyLock<Vec<LookedUp>> = LazyLock::new(|| {
    let find = |count| look_up(None, &COMMITS[..count].join(FRAME_END));
    let truth = (1..=COMMITS.len()).map(find).collect::<Result<Vec<_>>>();
    let truth = truth.expect("the true chain verifies");
    assert!(truth.iter().map(|it| it.key_set.epoch).eq(0..8), "frames stop at an outer check");
    truth
});

fn look_up(earlier: Option<&KeyState>, frames: &[u8]) -> Result<LookedUp> {
    let look_up = LookUp::new(story().journal, story().identity, earlier)?;
    let relay = Contact { key: PeerKey([1; 32]), address: None };
    let mut inquiry = look_up.inquiry(relay, &samples::secret());
    let (mut next, mut sent_bytes) = (Next::Redial { after_ms: 0 }, 0);
    for frame in split(frames) {
        match next {
            Next::Listen => {}
            Next::Redial { .. } => {
                inquiry.begin();
                sent_bytes = 0;
            }
            Next::End => break,
        }
        sent_bytes += inquiry.take_frames().concat().len() as u64;
        next = inquiry.receive(&story().forger.forge(frame, sent_bytes));
    }
    look_up.finish(&[inquiry], Some(&[]), u64::MAX)
}
