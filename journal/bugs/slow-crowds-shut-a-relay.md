# A crowd of slow phones kept fast ones out of a relay

Known bug K64, found by reading [the rule for slow readers](../slow-readers.md) (a model). Both halves now showed in tests.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| Beside 400 new readers of 8 KB/s and a sixteenth of the usual window, a fast guardian did not catch up. | Each new link was trusted with a page. | Past three quarters of the window, a new link must first confirm 24 KiB of filler within 1.1 s. That does not count in the gate. | `slow_readers_whose_first_pages_alone_would_fill_the_window_hold_up_nobody` |
| A prompt sender's large frame waited until a slow sender was dropped. | Slow senders could hold all the room for arriving frames. | A link on which a frame has taken over 3 s shares about half of that room, for its next 16 large frames. | `slow_senders_leave_room_for_a_prompt_one` |

**Cost.** At a gate that is nearly full, a wake with a backlog takes one more round trip and 24 KiB. One whose round trip is over a second waits until the gate is half empty.
Slow senders wait for each other at half their former number.

**Given up.** A smaller first page, since a run cannot be cut. Judging a sender by the start of its first frame, since TLS delivers that together with the header.
So a sender's first large frame is still trusted, and a burst of over 500 new slow senders delays large frames by the time that one of theirs takes. Small saves, votes and receipts never wait for that room.
