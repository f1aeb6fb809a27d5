# Checks that changed with wire 5

The argument is in [a-wire-that-can-grow.md](../a-wire-that-can-grow.md).

| Test | Change |
| --- | --- |
| `snapshots::messages`, `snapshots::statements` | The first has the new version, a frame with lengths and `NeedsUpgrade`. The second has an envelope. All earlier bodies and digests are the same. |
| The frames that `tests/node/links.rs` and `journal/tests/liars.rs` write by hand | Each message has its length. The demands are the same. |
| `a_frame_of_a_million_tiny_messages_ends_its_link` | It has half a million. A tiny message now takes two bytes, so a million would be refused for the frame's size and not for their number. |
| `a_wake_names_what_is_at_the_address_of_its_relay` | A bare TLS alert is now `NotARelay`, since it proves no key. `a_refusal_of_the_wire_version_says_which_side_is_older` checks real handshakes of older and newer versions. |
