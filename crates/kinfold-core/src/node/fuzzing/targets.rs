//! The fuzz targets. Each takes any bytes, and panics only if the core misbehaves.
//!
//! Those that need a node take their first two bytes as the number of a scene.

use std::fmt::{Debug, Display};
use std::str::FromStr;

use super::story::Scene;
use super::{Target, seeds, story};
use crate::ids::{decode, encode};
use crate::limits::{CHUNK_BYTES, Limits, VALUE_BYTES_MAX};
use crate::memory::MemoryDisk;
use crate::sign_in::token::Claims;
use crate::{
    Acceptance, Card, Chain, Contact, Counters, DiskError, Endpoint, Error, Invitation, KeyState,
    Lane, LinkId, MoveKey, MoveReceipt, MoveRequest, Node, Operation, Output, Pass, PassTerms,
    PeerKey, PushBudget, RecoveryLink, RelayNode, Request, Result, Scope, Time, Turns,
    VaultContents, samples, text,
};

/// Marks the end of a frame in an input. A length would not survive a fuzzer's insertions.
pub const FRAME_END: &[u8] = b"<end>";
const TOKEN_KINDS: [&str; 9] =
    ["card", "invitation", "acceptance", "link", "request", "move", "receipt", "unlock", "pass"];
const LINK: LinkId = LinkId(0);

/// Frames from a peer that holds every key. None may make a node fail, then or after a restart.
pub const FRAMES: Target = Target {
    seeds: || {
        let later = [story().forger.later_frame(story().journal)];
        let with_later = |scene: &Scene| vec![[&later, &scene.frames[..]].concat().join(FRAME_END)];
        let plain = for_each_scene(1, |scene| vec![scene.frames.join(FRAME_END)]);
        [plain, for_each_scene(7, with_later), for_each_scene(41, seeds::with_each_kind)].concat()
    },
    run: |input| {
        if let Some((scene, frames)) = pick_scene(input) {
            receive(scene, frames).expect("a peer made the node fail");
        }
    },
};

/// Any plaintext in a fact, as a stolen device could write it. The data must stay readable.
pub const BODIES: Target = Target {
    seeds: || {
        let bodies = seeds::writes();
        let is_device = |scene: &Scene| write_body(scene, &[]).is_ok();
        for_each_scene(7, |scene| if is_device(scene) { bodies.clone() } else { Vec::new() })
    },
    run: |input| {
        if let Some((scene, body)) = pick_scene(input) {
            allow_refusal(write_body(scene, body)).expect("a fact made the device fail");
        }
    },
};

/// Pasted text, and any bytes under a good checksum, handed to a phone.
pub const TOKENS: Target = Target {
    seeds: || {
        let mut bytes = Vec::new();
        for token in seeds::texts() {
            let payloads = TOKEN_KINDS.iter().filter_map(|kind| text::from_text(kind, &token).ok());
            bytes.extend(payloads.map(|(version, rest)| [vec![version], rest].concat()));
            bytes.push(token.into_bytes());
        }
        for_each_scene(60, |_| bytes.clone())
    },
    run: |input| {
        if let Some((scene, bytes)) = pick_scene(input).filter(|(scene, _)| scene.has_vault()) {
            let wrapped = TOKEN_KINDS.map(|kind| text::with_checksum(kind, bytes.into()));
            for text in wrapped.iter().map(String::as_str).chain([&*String::from_utf8_lossy(bytes)])
            {
                paste(scene, text).expect("a token made the node fail");
            }
        }
    },
};

/// An exported chain, in binary or JSON. If it verifies, it passes through the true states only.
pub const CHAIN: Target = Target {
    seeds: || {
        let chain = story().chain.as_ref().expect("the story has ended");
        vec![encode(chain), serde_json::to_vec(chain).expect("a chain has a JSON form")]
    },
    run: |input| {
        let verify = |chain: &Chain| chain.verify(story().identity).ok();
        let chain = decode(input).or_else(|| serde_json::from_slice(input).ok());
        if let Some(summary) = chain.as_ref().and_then(verify) {
            let truth = story().chain.as_ref().and_then(verify).expect("the true chain verifies");
            assert!(truth.signatures.starts_with(&summary.signatures), "a forged chain verifies");
        }
    },
};

/// Any blob in a phone's vault. The phone may refuse it, but must not panic.
pub const VAULT: Target = Target {
    seeds: || {
        for_each_scene(5, |scene| match scene.disk.to_disk().vault().load() {
            Ok(VaultContents::Current(blob)) => vec![blob],
            _ => Vec::new(),
        })
    },
    run: |input| {
        if let Some((scene, blob)) = pick_scene(input) {
            let disk = scene.disk.to_disk();
            disk.vault().store(blob).expect("a disk in memory has room");
            drop(restart(scene, &disk));
        }
    },
};

/// Any value in one row of a store, picked by the next two bytes. The node must not panic.
pub const ROWS: Target = Target {
    seeds: || {
        for_each_scene(25, |scene| {
            let rows = scene.disk.rows().zip(0u16..);
            rows.map(|((_, value), index)| [&index.to_le_bytes(), value].concat()).collect()
        })
    },
    run: |input| {
        if let Some((scene, rest)) = pick_scene(input)
            && let Some((index, value)) = rest.split_first_chunk()
            && let Some((key, _)) = scene.disk.rows().nth(u16::from_le_bytes(*index).into())
        {
            let disk = scene.disk.to_disk();
            let mut store = disk.store();
            store.put(key, value).and_then(|()| store.commit()).expect("a disk in memory has room");
            drop(restart(scene, &disk));
        }
    },
};

/// Plays a scene on a phone or relay with `limits`, which a file may set. It must not panic.
pub fn play_within(limits: Limits, scene: u64) {
    let scene = &story().scenes[(scene % story().scenes.len() as u64) as usize];
    if !scene.has_vault() {
        drop(talk_to_relay(scene, &scene.disk.to_disk(), limits, &scene.frames.join(FRAME_END)));
    } else if let Ok(mut node) = scene.open_within(&scene.disk.to_disk(), false, limits) {
        drop(talk(scene, &mut node, &scene.frames.join(FRAME_END)));
    }
}

/// The inputs that `tails` gives for every `step`th scene.
pub(super) fn for_each_scene(step: usize, tails: impl Fn(&Scene) -> Vec<Vec<u8>>) -> Vec<Vec<u8>> {
    let scenes = story().scenes.iter().zip(0u16..).step_by(step);
    let inputs = scenes.flat_map(|(scene, number)| {
        tails(scene).into_iter().map(move |tail| [&number.to_le_bytes(), &tail[..]].concat())
    });
    inputs.collect()
}

pub(super) fn pick_scene(input: &[u8]) -> Option<(&'static Scene, &[u8])> {
    let ((number, rest), scenes) = (input.split_first_chunk()?, &story().scenes);
    Some((&scenes[usize::from(u16::from_le_bytes(*number)) % scenes.len()], rest))
}

/// The parts of `input` that [`FRAME_END`] divides.
pub fn split(mut input: &[u8]) -> impl Iterator<Item = &[u8]> {
    std::iter::from_fn(move || {
        let end = input.windows(FRAME_END.len()).position(|window| window == FRAME_END);
        let (part, rest) =
            (!input.is_empty()).then(|| input.split_at(end.unwrap_or(input.len())))?;
        input = rest.get(FRAME_END.len()..).unwrap_or_default();
        Some(part)
    })
}

pub(super) fn receive(scene: &Scene, frames: &[u8]) -> Result<Counters> {
    let disk = scene.disk.to_disk();
    if !scene.has_vault() {
        return talk_to_relay(scene, &disk, Limits::relay(), frames);
    }
    let mut node = scene.open(&disk, false)?;
    talk(scene, &mut node, frames)?;
    let counters = node.counters();
    node.close()?;
    read_everything(&mut scene.open(&disk, false)?)?;
    Ok(counters)
}

/// Opens a node as a runtime would, with a repair if it needs one, and plays the scene.
pub(super) fn restart(scene: &Scene, disk: &MemoryDisk) -> Result<()> {
    if !scene.has_vault() {
        return talk_to_relay(scene, disk, Limits::relay(), &scene.frames.join(FRAME_END))
            .map(drop);
    }
    let play = |repair| talk(scene, &mut scene.open(disk, repair)?, &scene.frames.join(FRAME_END));
    match play(false) {
        Err(Error::Disk(DiskError::Damaged(_))) => play(true),
        result => result,
    }
}

pub(super) fn talk(scene: &Scene, node: &mut Node, frames: &[u8]) -> Result<()> {
    node.set_online(true);
    // A phone whose relay cannot be reached turns to its peers.
    replay(scene, node, frames, Node::dial_failed)?;
    read_everything(node)
}

/// Once to a relay that requires passes, and once to an open one.
fn talk_to_relay(
    scene: &Scene,
    disk: &MemoryDisk,
    limits: Limits,
    frames: &[u8],
) -> Result<Counters> {
    let (secret, admitted) = (samples::secret(), vec![story().journal]);
    let operator = PeerKey(secret.public());
    let play = |disk: &MemoryDisk, terms: Option<PassTerms>| {
        let mut relay = RelayNode::open(disk.store(), limits.clone(), scene.now)?;
        terms.into_iter().for_each(|terms| relay.mailboxes().require_passes(terms));
        relay.wake_phones(PushBudget::default(), Turns::among(operator, &[operator]), 0);
        replay(scene, &mut relay, frames, |_, _| {})?;
        let counters = relay.counters();
        relay.close()?;
        RelayNode::open(disk.store(), limits.clone(), scene.now)?
            .fact_ids(story().journal)
            .map(|_| counters)
    };
    play(
        &disk.snapshot().to_disk(),
        Some(PassTerms { issuers: vec![operator], secret, admitted }),
    )?;
    play(disk, None)
}

fn replay<E: Endpoint>(
    scene: &Scene,
    node: &mut E,
    frames: &[u8],
    dial: fn(&mut E, PeerKey),
) -> Result<()> {
    let (mut now, mut sent_bytes) = (scene.now, 0);
    let mut flush = |node: &mut E| -> Result<u64> {
        now = Time { monotonic_ms: now.monotonic_ms + 60, ..now };
        node.set_time(now);
        for output in node.flush()? {
            match output {
                Output::Send(_, frame) => sent_bytes += frame.len() as u64,
                Output::Dial(contact) => dial(node, contact.key),
                _ => {}
            }
        }
        Ok(sent_bytes)
    };
    node.link_up(LINK, scene.peer);
    flush(node)?;
    for frame in split(frames) {
        let frame = story().forger.forge(frame, flush(node)?);
        node.handle_frame(LINK, &frame)?;
    }
    (0..3).try_for_each(|_| flush(node).map(drop))
}

/// Writes two chunks and then `body`, which may name them.
fn write_body(scene: &Scene, body: &[u8]) -> Result<()> {
    let mut node = scene.open(&scene.disk.to_disk(), false)?;
    for (chunk, plain) in [(true, &b"one"[..]), (true, b"two"), (false, body)] {
        node.with(node.env.own()?, |node, journal| {
            node.owner().write_fact(journal, Lane::Bulk, chunk, plain, Vec::new(), 0)
        })?;
    }
    allow_refusal(node.propose(Operation::Compact))?;
    talk(scene, &mut node, &scene.frames.join(FRAME_END))
}

fn paste(scene: &Scene, text: &str) -> Result<()> {
    parse::<Contact>(text);
    parse::<Card>(text);
    drop(text.parse::<KeyState>());
    if let Ok(claims) = Claims::parse(text) {
        claims.sign(story().identity, &samples::secret());
    }
    let hand = |call: &dyn Fn(&mut Node) -> Result<()>| {
        let mut node = scene.open(&scene.disk.to_disk(), false)?;
        allow_refusal(call(&mut node))?;
        talk(scene, &mut node, &[])
    };
    text.parse().iter().try_for_each(|token| hand(&|node| node.set_push_token(token)))?;
    parse::<Invitation>(text).iter().try_for_each(|t| hand(&|node| node.accept(t).map(drop)))?;
    parse::<Pass>(text).iter().try_for_each(|t| hand(&|node| node.set_pass(t)))?;
    parse::<MoveReceipt>(text).iter().try_for_each(|t| hand(&|node| node.move_finish(t)))?;
    if let Ok(key) = text.parse::<MoveKey>() {
        hand(&|node| node.move_unlock(&key))?;
    }
    parse::<Acceptance>(text).iter().try_for_each(|t| hand(&|node| node.admit(t)))?;
    parse::<RecoveryLink>(text).iter().try_for_each(|t| hand(&|node| node.recover(t).map(drop)))?;
    parse::<MoveRequest>(text).iter().try_for_each(|request| {
        allow_refusal(scene.open(&scene.disk.to_disk(), false)?.move_out(request)).map(drop)
    })?;
    parse::<Request>(text).iter().try_for_each(|t| hand(&|node| node.hand_request(t).map(drop)))
}

/// What parses must also come back unchanged from its own text form.
fn parse<T: FromStr + Display + Debug + PartialEq>(text: &str) -> Option<T> {
    let value: T = text.parse().ok()?;
    assert_eq!(value.to_string().parse().ok().as_ref(), Some(&value));
    Some(value)
}

/// Makes every call that only reads.
fn read_everything(node: &mut Node) -> Result<()> {
    let journal = story().journal;
    allow_refusal(node.status(journal))?;
    allow_refusal(node.view(journal))?;
    allow_refusal(node.fact_ids(journal))?;
    allow_refusal(node.export_chain(journal))?;
    allow_refusal(node.recovery_link(journal))?;
    allow_refusal(node.recovery_progress())?;
    allow_refusal(node.questions())?;
    allow_refusal(node.health())?;
    allow_refusal(node.wards())?;
    allow_refusal(node.contexts())?;
    for scope in [Scope::Latest, Scope::Settled, Scope::History] {
        let entries = allow_refusal(node.list("", "", None, 10, scope))?.unwrap_or_default();
        for version in entries.iter().flat_map(|entry| &entry.versions) {
            assert!(version.bytes <= VALUE_BYTES_MAX, "a value is over the limit");
            let past_end = version.bytes.div_ceil(CHUNK_BYTES as u64);
            assert_eq!(allow_refusal(node.read_chunk(version, past_end))?.flatten(), None);
            allow_refusal(node.read(version))?;
        }
    }
    node.flush().map(drop)
}

/// A call may be refused for any reason but a failure of the disk, which is sound.
pub(super) fn allow_refusal<T>(result: Result<T>) -> Result<Option<T>> {
    match result {
        Err(error @ Error::Disk(_)) => Err(error),
        result => Ok(result.ok()),
    }
}
