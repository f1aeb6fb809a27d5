//! Frames from a twin, which has proved its key and may be broken all the same.

use std::sync::{Arc, LazyLock};

use super::story::Scene;
use super::targets::pick_scene;
use super::{FRAME_END, Target, split, story};
use crate::layout::{Layout, Plan, Site};
use crate::limits::Limits;
use crate::memory::MemoryDisk;
use crate::{LinkId, Membership, PeerKey, RelayNode, Result, Time, TwinLane, TwinOutput, samples};

/// Enough steps for an empty relay to catch up, and then for a few rounds.
const STEPS: u64 = 40;

/// A scene's number, whether the relay starts empty, and frames that each begin with their lane.
/// None may make the relay fail, then or after a restart.
pub const TWINS: Target = Target {
    seeds: || {
        let scenes = (0u16..).zip(&story().scenes).filter(|(_, scene)| !scene.has_vault());
        let seeds = scenes.step_by(9).flat_map(|(number, scene)| {
            let heard = converse(scene).expect("two twins can talk");
            let seed = move |(index, frames): (u8, Vec<Vec<u8>>)| {
                [&number.to_le_bytes()[..], &[index], &frames.join(FRAME_END)].concat()
            };
            (0..).zip(heard).map(seed)
        });
        seeds.collect()
    },
    run: |input| {
        if let Some((scene, [index, frames @ ..])) =
            pick_scene(input).filter(|it| !it.0.has_vault())
        {
            replay(scene, usize::from(index % 2), frames).expect("a twin made the relay fail");
        }
    },
};

/// Two relays: the first has the scene's disk and phone, and the second is empty.
struct Twin {
    relay: RelayNode,
    other: Site,
    disk: MemoryDisk,
}

impl Twin {
    fn new(scene: &Scene, index: usize) -> Result<Self> {
        let disk = if index == 0 { scene.disk.to_disk() } else { MemoryDisk::default() };
        let (mut relay, other) = (open(scene, &disk, index)?, Site::in_turn(1 - index));
        relay.mailboxes().exempt_disk()?;
        TwinLane::ALL.into_iter().for_each(|lane| relay.twin_up(other, lane));
        if index == 0 {
            relay.link_up(LinkId(0), scene.peer);
            scene.frames.iter().try_for_each(|frame| relay.handle_frame(LinkId(0), frame))?;
        }
        Ok(Self { relay, other, disk })
    }

    fn take(&mut self, frame: &[u8]) -> Result<()> {
        let Some((lane, frame)) = frame.split_first() else { return Ok(()) };
        self.relay.handle_twin_frame(self.other, TwinLane::ALL[usize::from(lane % 2)], frame)
    }

    /// Returns the frames that it sends.
    fn flush(&mut self, scene: &Scene, step: u64) -> Result<Vec<Vec<u8>>> {
        self.relay.set_time(Time { monotonic_ms: scene.now.monotonic_ms + 60 * step, ..scene.now });
        self.relay.flush()?;
        let frames = self.relay.take_twin_outputs().into_iter().filter_map(|output| match output {
            TwinOutput::Send(_, lane, frame) => Some([vec![lane as u8], frame].concat()),
            TwinOutput::Close(..) => None,
        });
        Ok(frames.collect())
    }
}

pub(super) fn open(scene: &Scene, disk: &MemoryDisk, index: usize) -> Result<RelayNode> {
    static LAYOUT: LazyLock<Arc<Layout>> = LazyLock::new(|| {
        let relays = (1..=3).map(|it| (PeerKey([it; 32]), format!("host-{it}:1")));
        Layout::sign(1, Plan::in_turn(1, relays), PeerKey([0xee; 32]), &samples::secret())
            .expect("it is sound")
            .into()
    });
    let membership = Membership { layout: LAYOUT.clone(), cell: 0, site: Site::in_turn(index) };
    RelayNode::in_cell(disk.store(), Limits::relay(), membership, scene.now)
}

/// The frames that each hears. An empty one stands for a step of time.
fn converse(scene: &Scene) -> Result<[Vec<Vec<u8>>; 2]> {
    let (mut twins, mut heard) = ([Twin::new(scene, 0)?, Twin::new(scene, 1)?], [vec![], vec![]]);
    for step in 0..STEPS {
        for (from, to) in [(0, 1), (1, 0)] {
            heard[from].push(Vec::new());
            for frame in twins[from].flush(scene, step)? {
                twins[to].take(&frame)?;
                heard[to].push(frame);
            }
        }
    }
    Ok(heard)
}

/// Returns how many facts the relay then holds.
fn replay(scene: &Scene, index: usize, frames: &[u8]) -> Result<usize> {
    let (mut twin, mut steps) = (Twin::new(scene, index)?, 0..);
    for frame in split(frames) {
        match frame.is_empty() {
            true => drop(twin.flush(scene, steps.next().unwrap_or_default())?),
            false => twin.take(frame)?,
        }
    }
    twin.relay.close()?;
    Ok(open(scene, &twin.disk, index)?.fact_ids(story().journal)?.len())
}

#[test]
fn a_twins_replayed_frames_fill_an_empty_relay() {
    let scene = story().scenes.iter().rfind(|scene| !scene.has_vault()).unwrap();
    let frames = converse(scene).unwrap()[1].join(FRAME_END);
    assert!(replay(scene, 1, &frames).unwrap() > 3);
}
