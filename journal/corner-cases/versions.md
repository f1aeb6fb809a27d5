# Peers of different releases

The corner cases and tests of [versions.md](../../docs/protocol/versions.md), which has the main rules.

## Statements are never skipped

**Invariant.** Two replicas that have synced hold the same statements, whichever of them each can read.

**Rule.** A new kind of statement travels in an **envelope**. Its signed header names its author, its version and its slot, and its body is plain bytes. A
phone or relay keeps an envelope if the author has a seat, the slot is one of that author's, and the body fits. It never looks inside to decide that. It counts
the envelope in its digest and passes it on, until a higher version replaces it or the seat ends.

Each member has 16 slots, one for each **topic**, of 16 KiB each. A guardian's take 96 KiB, and it has 16 more for each of the owner's devices.

**Example.** Ann's phone and tablet have a later release, and their relay has this one. The phone signs a new kind of statement and goes offline. The relay cannot
read it, but stores it, and the tablet fetches it the next day. If the relay had skipped it, both wakes would have succeeded, and the tablet would never have known.

**Tests.** `tests/node/releases.rs`, `journal/tests/envelopes.rs`, and `kinfold fleet hostile --kind releases`.

## An unknown message stops one journal

**Invariant.** No phone takes itself for level with a peer when one of them has said something that the other did not understand.

**Rule.** Each message carries its length, and a bit that marks a hint. A peer skips an unknown hint. To any other unknown message it answers `NeedsUpgrade`.
From then on, both sides drop all that the link brings about that journal, because the message may have been a warning. The link stays open for the other journals.
An unknown message that names no journal stops them all. A known message that is malformed ends the link.

The phone turns to its other mailbox or to other phones, and tries this peer again on its next link. If no other peer is level with it, its `sync` fails and names the older side.

**Example.** A later relay tells a guardian something new about Ann's mailbox, before it says that the two hold the same. The guardian believes neither. It goes
on syncing Bob's journal over that link, and reports `NeedsUpgrade` for Ann's unless her other mailbox has answered.

**Tests.** `tests/node/releases.rs` and `sync/versions.rs`.

## Other wire versions

A node speaks one wire version. If a peer refuses it, the dialler makes a second handshake that offers every version, and hangs up. The peer picks its own and proves its
key. So the dialler knows which side is older, and does not take a web server's refusal for a relay's.

| Cause | Who needs an upgrade |
| --- | --- |
| `NeedsUpgrade` | This app |
| `AnotherVersion` | The relay or phone that the shortfall names |

## Adding to the protocol

| To add | Do this in `crates/kinfold-core/src` |
| --- | --- |
| A message | Append it to `Message` in `wire.rs`. If it is a hint, name it in `is_hint`. Never change the fields of a released message. |
| A statement | Implement `Letter` for its type, with a topic that no release has used. Check its contents when you read it, since replicas keep anything. |

`node/liar/later.rs` is a small later release, with one of each. The [transcripts](../../crates/kinfold-core/tests/node/transcripts) show the messages of a save, a receipt and a recovery, so a
change of protocol is a diff to read. `INSTA_UPDATE=always cargo test --workspace --test node transcripts` writes them afresh.
