# The order of notes and photos

The corner cases and tests of [order.md](../../docs/protocol/order.md), which has the main rules.

The order changes only when things arrive, never what a replica holds in the end. The tests are in `tests/node/windows/order.rs`.

## What a mailbox sends first

**Invariant.** A note never waits for another journal's photo, and a pending photo never waits for a further copy of one. Each waits only for the bytes that are already on their way.

**Rule.** A link sends its backlog in this order:

1. Statements and notes, with any chunks that those descend from, as a base may.
2. The chunks of a journal in which an agreement is open, unless they are for a friend.
3. For a guardian, the pending large values, in the order in which they became whole in the mailbox. All guardians thus work on the same value.
4. Chunks for a device.
5. Further copies: values that are acknowledged already, and all chunks for a friend. The shortest goes first.

A phone's links all share its path. So each mailbox says with `Next` how urgent its next chunks are, and the phone tells the others with `Bar` to keep back what is less urgent.
A mailbox that brings nothing for 3 s bars no other.

**Example.** Bob wakes for 10 s on a slow link. He gets all his wards' notes, and then Ann's photo from this morning. Cy's film, which three other guardians already hold, waits for a later wake.

A note that replaces or deletes a large value [lists its hash](saving.md#listing-a-hash), and so does not wait for it.

## What a phone uploads first

**Invariant.** In its first three wakes, a pending photo crosses its device's path once, before any second copy.

**Rule.**

- A device uploads to its journal's first mailbox, so that each wake goes on where the last one stopped. It waits up to a second for that link.
- It uploads while it fetches, since the path has room for both. For that, a mailbox names what it lacks before it sends any chunks. So a vote or a note waits for no download.
- If an upload moves under 1 MiB/s, the device measures the other mailbox's speed by sending it a few KB of `Filler`. It starts again there only if that one is twice as fast, or if the upload has stalled.
- A copy for a further mailbox waits while the phone fetches, or uploads something that is pending.

**Example.** Ann saves two photos at 1 Mbit/s. Three wakes bring both to her first mailbox. Her guardians fill the second one when they have nothing left to fetch.

## When an upload is overdue

**Invariant.** No mailbox keeps a photo from another for good, however slow it is and whatever it says.

**Rule.** A device counts the wakes for which its oldest pending chunk has waited, and keeps that count on its disk. In every fourth such wake, it uploads to all mailboxes at once.

**Example.** Ann's wakes last 2 s, which is too short to time a link, and her first mailbox takes 40 KB/s. Her fourth wake brings the photo to the second.

**Tests.** `a_photo_reaches_the_fast_mailbox_in_four_wakes_however_short_those_are` and `a_film_reaches_the_other_mailbox_if_one_takes_it_as_fast_and_keeps_none`.
