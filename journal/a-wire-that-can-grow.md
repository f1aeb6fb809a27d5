# A wire that can grow

**Decision:** each message carries its length and a hint bit. New statements travel in envelopes, which a replica judges by their header alone. The rules are in
[versions.md](../docs/protocol/versions.md).

## The problem

Each release so far changed the wire version, and so cut off every phone that had not upgraded. Messages lay end to end with no lengths, so one unknown kind made the rest of the frame
unreadable. A statement's slot was worked out from its body, so a replica could not even store one that it did not know. And a refused handshake said only "another version", which
a captive portal could say too.

## Statements

| Option | Verdict |
| --- | --- |
| Skip an unknown statement, as a hint | No. The planted bug `relay-skips-a-statement` does that: every wake succeeds, and in 13 of 20 seeds some member never hears the statement. |
| Give every kind the new header | Stored statements would lose their signatures, or need two digests for good. The 20 old bodies stay as they are, and the envelope is the 21st. |
| A newer replica refuses a letter that it can read and finds wrong | Then old and new replicas hold different sets, and compare for ever. All keep it, and only a reader judges it. |
| At most N unknown statements for each author | The first N to arrive differ from replica to replica. Keeping the N lowest slots converges, but then an honest statement can be pushed out unnoticed. |
| **A fixed set of slots for each author** | The bound does not depend on the order of arrival, nor on what a replica understands. |
| Envelopes for one epoch too | Left out. A thief could fill each of 8,000 epochs, and a letter can name its epoch, as `Waits` does. |

The sizes come from two needs. A guardian may have to name every head for each device, which takes up to 76 KB. A thief can seat devices and friends, so all their slots together must
stay far below the quarter of the chain's quota that is kept for a recovery: 17 seats take 4.25 MiB of 64.

## Messages

| Option | Verdict |
| --- | --- |
| Any message that does not decode is "unknown" | It would let a kind gain fields, but garbage would then tell people to upgrade. Only an unknown number counts. |
| Drop only the rest of that frame | What is believed would depend on where frames happen to end. An unknown warning in one frame could be followed by `Holds` in the next. |
| **Fail the journal for the life of the link, on both sides** | It is in `Session`, so phones and relays cannot differ. A later release that wants to fall back dials again. |
| A kind's number says whether it is a hint | Numbers are places in an enum. A bit beside the length costs nothing and needs no table. |

A length costs one byte for a message of under 64 bytes, two up to 8 KiB, and three above. Runs are written straight from stored rows, so three bytes are kept for the length, and
only a message of under 8 KiB is moved to close the gap.

## Which side is older

The TLS alert names no version and proves no key. Offering all versions in every handshake would add 3 KB to each. So only a dialler that gets the alert makes a second
handshake, which offers them all. It works against 0.7.0's relays as they are. `AnotherVersion` keeps its name, for the one case that this release can meet today.

## Tried on the real programs

[a-wire-that-can-grow.patch](a-wire-that-can-grow.patch) is a later release, with a hint before each question, a new statement, and a warning that is no hint. Its phones ran against
unpatched relays and guardians.

| Trial | Result |
| --- | --- |
| A save, with the hints | Acknowledged |
| The statement, through an unpatched guardian and relays that were then wiped | Read by a second patched phone |
| The warning | `sync` exits with 5, and says of each relay that it is older and needs an upgrade |
| An unpatched phone and the relays of 0.7.0 | The same message, from the handshake |

## What went wrong

- With lengths, a fuzzer's insertion would break the framing and reach no parser. The forger now writes the length afresh for any message that decodes.
- The first `releases` trial queued 20 rotations and then woke phones in turn, which the calm never allows enough rounds for. That kind now queues none, as `months` does.
- Of the first 1,500 `releases` seeds, one failed: 329, on a delete that stayed pending. Its device had not heard that another had filled the journal, which is a known issue.
