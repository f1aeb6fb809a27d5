//! What a phone sends to a front, and what another relay sends on a trunk.
//!
//! An input is frames with [`FRAME_END`] between them. The first byte of each says which of the two brings it.

#![no_main]

use std::sync::{Arc, LazyLock};

use kinfold_core::crypto::SigningSecret;
use kinfold_core::fuzzing::{FRAME_END, split};
use kinfold_core::layout::{Layout, Plan};
use kinfold_core::limits::Limits;
use kinfold_core::memory::MemoryDisk;
use kinfold_core::{LinkId, PeerKey, RelayNode, Time, TrunkOutput, WIRE_VERSION};
use kinfold_fuzz::Target;

kinfold_fuzz::fuzz!(Target { seeds, run: |input| drop(play(0, input)) });

/// The relays of the first site, one in each cell.
const PAIR: [u8; 2] = [0, 3];
const PHONE: LinkId = LinkId(1);

static LAYOUT: LazyLock<Arc<Layout>> = LazyLock::new(|| {
    let relays = (0..6).map(|it| (PeerKey([it; 32]), format!("relay-{it}.test:1")));
    Layout::sign(
        1,
        Plan::in_turn(2, relays),
        PeerKey([0xee; 32]),
        &SigningSecret::from_bytes([9; 32]),
    )
    .unwrap()
    .into()
});

/// A `Seek`, and a word about a journal in each cell. Then what either relay makes of that for the other.
fn seeds() -> Vec<Vec<u8>> {
    let seek = [&[34 << 1, 14, 32][..], &[0; 32]].concat();
    let about = |byte| [&[34 << 1, 3, 32][..], &[byte; 32], &[1 << 1 | 1, 12]].concat();
    let frame = [vec![0, WIRE_VERSION, 2, 0, 0, 0, 0, 0, 1], seek, about(1), about(0xf1)].concat();
    let on_trunk = |frames: Vec<Vec<u8>>| frames.into_iter().map(|it| [vec![1], it].concat());
    let greeted = Vec::from_iter(on_trunk(play(1, &[1])).chain([frame]));
    let forwarded = Vec::from_iter(on_trunk(play(1, &greeted.join(FRAME_END))));
    assert!(forwarded.concat().len() > 100, "the seed is not forwarded");
    vec![greeted.join(FRAME_END), forwarded.join(FRAME_END)]
}

/// Returns what one of the pair has sent to the other.
fn play(index: usize, input: &[u8]) -> Vec<Vec<u8>> {
    let [own, far] = [index, 1 - index].map(|it| PeerKey([PAIR[it]; 32]));
    let (store, mut now, mut sent) = (MemoryDisk::default().store(), Time::at(1), Vec::new());
    let mut relay = RelayNode::open(store, Limits::relay(), now).unwrap();
    relay.forward(LAYOUT.clone(), LAYOUT.relay_with(own).unwrap().clone());
    relay.trunk_up(far);
    relay.link_up(PHONE, PeerKey([7; 32]));
    for (way, frame) in split(input).filter_map(<[u8]>::split_first) {
        now.monotonic_ms += u64::from(way >> 1) * 100;
        relay.set_time(now);
        match way & 1 {
            0 => relay.handle_frame(PHONE, frame).unwrap(),
            _ => relay.handle_trunk_frame(far, frame),
        }
        relay.flush().unwrap();
        for output in relay.take_trunk_outputs() {
            match output {
                TrunkOutput::Send(_, frame) => sent.push(frame),
                TrunkOutput::Close(_) => relay.trunk_up(far),
            }
        }
    }
    sent
}
