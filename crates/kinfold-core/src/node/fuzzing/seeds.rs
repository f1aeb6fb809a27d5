//! Valid inputs of the kinds that the story never makes, and that a fuzzer would seldom hit on.

use super::forger::frame_of_each_kind;
use super::story;
use super::story::Scene;
use super::targets::FRAME_END;
use crate::consent::{Consent, Signed};
use crate::crypto::DataKey;
use crate::eligibility::Aside;
use crate::ids::encode;
use crate::limits::CHUNK_BYTES;
use crate::node::env::stretches::{Sitting, Stretch, Which};
use crate::samples::{self, HEAD};
use crate::statement::{Body, Envelope, Letter, Topic};
use crate::{Hash, MoveKey, Pass, text};

/// The scene's frames, with one more after the first: for each kind of message, statement and letter.
pub(super) fn with_each_kind(scene: &Scene) -> Vec<Vec<u8>> {
    let id = story().journal;
    let view = scene.open(&scene.disk.to_disk(), false).and_then(|mut node| node.view(id));
    let epoch = view.map_or(0, |view| view.epoch);
    let letter =
        |topic, letter| Body::Envelope(Envelope { topic: Topic(topic), device: None, letter });
    let letters = [
        Signed(vec![Consent { epoch, deletes: false, is_used: true }]).body(),
        Aside::SealKey { nonce: Hash([1; 32]), seal: samples::seat().seal }.body(),
        Aside::Opens(vec![samples::proposal().id()]).body(),
        letter(5, encode(&true)),
        letter(6, encode(&vec![HEAD])),
    ];
    let bodies = samples::each_body().into_iter().chain(letters);
    let messages = frame_of_each_kind(id);
    let frames = messages.chain(bodies.map(|body| story().forger.chorus(id, epoch, &body)));
    let (first, rest) = scene.frames.split_at(1);
    frames.map(|frame| [first, &[frame], rest].concat().join(FRAME_END)).collect()
}

/// Writes as each release ends them, and those in the contexts that Kinfold keeps for itself.
pub(super) fn writes() -> Vec<Vec<u8>> {
    let (key, chunks) = (("", "note"), (2u8, 2 * CHUNK_BYTES, vec![(1u8, 1u8), (2, 1)]));
    let (put, sitting) = ((key, 1u8, "value"), Sitting([1; 3]));
    let dated = (put, 1_800_000_000u64);
    let imprinted = Which::Imprinted { sitting: Some(sitting), from_s: dated.1, span_s: 60 };
    let stretch = |which| Stretch { log: HEAD.log, first: 1, last: 3, which };
    let stretches = Vec::from([Which::Bare, Which::Behind(HEAD), imprinted].map(stretch));
    let origin = (Some(([1u8; 8], HEAD.log, 1u8)), vec![[2u8; 8]]);
    let reserved = |context, value: Vec<u8>| encode(&((context, "name"), 1u8, value));
    let invitation = story().tokens.iter().find_map(|it| text::from_text("invitation", it).ok());
    vec![
        encode(&(key, 0u8)),
        encode(&put),
        encode(&(key, chunks)),
        encode(&dated),
        encode(&(dated, vec![(HEAD.log, 3u8)], HEAD)),
        encode(&(dated, 126u8, sitting, &stretches)),
        encode(&(dated, 126u8, sitting, &stretches, origin)),
        reserved("kinfold:wards", invitation.unwrap_or_default().1),
        reserved("kinfold:copied", encode(&vec![HEAD])),
        reserved(
            "kinfold:doubts",
            encode(&(key, HEAD, crate::PeerKey([1; 32]), "tablet", vec![HEAD])),
        ),
    ]
}

/// Text of each kind that people paste.
pub(super) fn texts() -> Vec<String> {
    let keys = format!(r#"{{"p256dh": "B{:A<86}", "auth": "{:A<22}"}}"#, "", "");
    let others = [
        format!(r#"{{"endpoint": "https://push.test/1", "keys": {keys}}}"#),
        format!("apns:{:064}", 0),
        "fcm:a".into(),
        r#"{"aud": "server.test", "nonce": "1", "exp": 1800000000}"#.into(),
        format!("{}@a.test:1,b.test:2", crate::PeerKey([1; 32])),
        Pass::issue(story().journal, &samples::secret()).to_string(),
        MoveKey(DataKey::derive("sample", b"")).to_string(),
    ];
    let earlier = [
        include_str!("../../snapshots/tokens-1.txt"),
        include_str!("../../snapshots/tokens-2.txt"),
    ];
    let earlier = earlier.into_iter().flat_map(str::lines).map(String::from);
    let moving = story().scenes.iter().find_map(|scene| super::parcel::tokens(scene).ok());
    let moving = moving.expect("some phone can move");
    story().tokens.iter().cloned().chain(others).chain(earlier).chain(moving).collect()
}
