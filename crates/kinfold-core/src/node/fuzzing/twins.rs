//! Frames from a twin, which has proved its key and may be broken all the same.

use std::sync::{Arc, LazyLock};

use super::story::Scene;
use super::targets::pick_scene;
use super::{FRAME_END, Target, split, story};
use crate::cluster::MemoryBucket;
use crate::layout::{Layout, Plan, Site};
use crate::limits::Limits;
use crate::memory::MemoryDisk;
use crate::relay::{Keep, letters, messages_about_objects};
use crate::{
    FactId, Head, LinkId, Membership, PeerKey, RelayNode, Result, Time, TwinLane, TwinOutput,
    samples,
};

/// Enough steps for an empty relay to catch up, and then for a few rounds.
const STEPS: u64 = 40;
/// After those the phone leaves for this long, so that a whole cell forgets the mailbox.
const SILENCE_S: u64 = 100 * 24 * 3600;

/// A scene's number, a byte that says whether the relay starts empty and whether it has a bucket, and frames that
/// each begin with their lane. None may make the relay fail, then or after a restart.
pub const TWINS: Target = Target {
    seeds: || {
        let scenes = (0u16..).zip(&story().scenes).filter(|(_, scene)| !scene.has_vault());
        let pairs = scenes.clone().step_by(9).map(|scene| (scene, 2));
        let seeds = pairs.chain(scenes.clone().last().map(|scene| (scene, 3))).flat_map(
            |((number, scene), count)| {
                let heard = converse(scene, count).expect("twins can talk");
                let seed = move |(index, frames): (u8, Vec<Vec<u8>>)| {
                    [&number.to_le_bytes()[..], &[index], &frames.join(FRAME_END)].concat()
                };
                (0..).zip(heard).map(seed)
            },
        );
        seeds.chain(scenes.last().into_iter().flat_map(about_objects)).collect()
    },
    run: |input| {
        if let Some((scene, [index, frames @ ..])) =
            pick_scene(input).filter(|it| !it.0.has_vault())
        {
            replay(scene, *index, frames).expect("a twin made the relay fail");
        }
    },
};

/// Frames of letters about pushes. None may make a relay fail.
pub const LETTERS: Target = Target {
    seeds: || letters::seeds().expect("a cell can plan a push"),
    run: |input| _ = letters::play(split(input)).expect("a letter made a relay fail"),
};

/// The first relay has the scene's disk and phone, and the others are empty.
struct Twin {
    relay: RelayNode,
    /// The step at which the silence has passed. The second relay is the last, so that the first hears of the end from it.
    silent_from: u64,
    disk: MemoryDisk,
}

impl Twin {
    fn new(scene: &Scene, index: usize, count: usize) -> Result<Self> {
        let disk = if index == 0 { scene.disk.to_disk() } else { MemoryDisk::default() };
        let mut relay = open(scene, &disk, index)?;
        relay.mailboxes().exempt_disk()?;
        for other in (0..count).filter(|other| *other != index).map(Site::in_turn) {
            TwinLane::ALL.into_iter().for_each(|lane| relay.twin_up(other, lane));
        }
        if index == 0 {
            relay.link_up(LinkId(0), scene.peer);
            scene.frames.iter().try_for_each(|frame| relay.handle_frame(LinkId(0), frame))?;
        }
        Ok(Self { relay, silent_from: if index == 1 { STEPS + STEPS / 2 } else { STEPS }, disk })
    }

    fn take(&mut self, from: usize, frame: &[u8]) -> Result<()> {
        let Some((lane, frame)) = frame.split_first() else { return Ok(()) };
        self.relay.handle_twin_frame(
            Site::in_turn(from),
            TwinLane::ALL[usize::from(lane % 2)],
            frame,
        )
    }

    /// Returns the frames that it sends, and to whom.
    fn flush(&mut self, scene: &Scene, step: u64) -> Result<Vec<(usize, Vec<u8>)>> {
        let mut now = Time { monotonic_ms: scene.now.monotonic_ms + 60 * step, ..scene.now };
        if step >= self.silent_from {
            now = now.after_sleep(SILENCE_S);
            self.relay.link_down(LinkId(0));
            self.relay.mailboxes().tend(now)?;
        }
        self.relay.set_time(now);
        self.relay.flush()?;
        let frames = self.relay.take_twin_outputs().into_iter().filter_map(|output| match output {
            TwinOutput::Send(to, lane, frame) => {
                Some((to.index(), [vec![lane as u8], frame].concat()))
            }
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

/// The frames that the first two of `count` relays hear from each other. An empty one stands for a step of time.
fn converse(scene: &Scene, count: usize) -> Result<[Vec<Vec<u8>>; 2]> {
    let twins = (0..count).map(|index| Twin::new(scene, index, count));
    let (mut twins, mut heard) = (twins.collect::<Result<Vec<_>>>()?, [vec![], vec![]]);
    for step in 0..if count == Site::ALL.len() { 2 * STEPS } else { STEPS } {
        for from in 0..count {
            heard.get_mut(from).into_iter().for_each(|heard| heard.push(Vec::new()));
            for (to, frame) in twins[from].flush(scene, step)? {
                twins[to].take(from, &frame)?;
                (from + to == 1).then(|| heard[to].push(frame));
            }
        }
    }
    Ok(heard)
}

/// What no twin says in the story, each to a relay with a bucket and in the midst of its rounds.
fn about_objects((number, scene): (u16, &Scene)) -> Vec<Vec<u8>> {
    let heard = converse(scene, 2).expect("twins can talk")[0].join(FRAME_END);
    let seed = |message: Vec<u8>| {
        let start = [&number.to_le_bytes()[..], &[2], &heard].concat();
        [start, [vec![TwinLane::Bulk as u8], message].concat(), vec![], vec![]].join(FRAME_END)
    };
    let last = Head { log: samples::run().log, seq: 2, fact: FactId([1; 32]) };
    messages_about_objects(story().journal, last).map(seed).into()
}

/// Returns how many facts the relay then holds.
fn replay(scene: &Scene, start: u8, frames: &[u8]) -> Result<usize> {
    let index = usize::from(start % 2);
    let (mut twin, mut steps) = (Twin::new(scene, index, 2)?, 0..);
    if start & 2 != 0 {
        twin.relay.mailboxes().use_bucket(Arc::new(MemoryBucket::default()), Keep::Always);
    }
    for frame in split(frames) {
        match frame.is_empty() {
            true => drop(twin.flush(scene, steps.next().unwrap_or_default())?),
            false => twin.take(1 - index, frame)?,
        }
    }
    twin.relay.close()?;
    Ok(open(scene, &twin.disk, index)?.fact_ids(story().journal)?.len())
}

#[test]
fn a_twins_replayed_frames_fill_an_empty_relay() {
    let scene = story().scenes.iter().rfind(|scene| !scene.has_vault()).unwrap();
    let frames = converse(scene, 2).unwrap()[1].join(FRAME_END);
    assert!(replay(scene, 1, &frames).unwrap() > 3);
}

#[test]
fn those_of_a_whole_cell_have_a_relay_forget_its_idle_mailbox() {
    let scene = story().scenes.iter().rfind(|scene| !scene.has_vault()).unwrap();
    let facts = |count| replay(scene, 0, &converse(scene, count).unwrap()[0].join(FRAME_END));
    assert!(facts(2).unwrap() > 3);
    assert_eq!(facts(3), Ok(0));
}
