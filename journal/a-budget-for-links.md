# One budget for what links make a relay hold

## The problem

A relay had a bound for each stage that its authors had thought of: frames in sockets, frames in legs, backlog, bytes for sockets. Between the stages a frame was in none.
Sixteen links of a stranger took a relay of a cell from 19 to 1,400 MiB, and one frame of a member took a lone one to 1,984. See bugs/stranger-fills-memory-of-cell.md and its four neighbours.

## The rule

All that a link makes a relay hold is counted in one `Budget` of 256 MiB (`relay/budget.rs`), by what it takes of memory and not by its bytes on the wire.

| What | Counted | With no room |
| --- | --- | --- |
| A frame, by its bytes before it is decoded and by its weight afterwards | Until its batches are handled | The link hears `busy`, and ends. |
| A frame in a leg, on both sides of a trunk | Until it is taken or passed on | The same, or the leg ends. |
| Answers and news that wait for a commit, and the stakes of a round | Until the commit | The same |
| A push token | Until it is stored | It gets no answer. |
| Questions in line, transfers, parked receipts, names of journals that the phone may not read, a front's notes | For as long as they last | Once these have half, the link with most ends. |

A link that holds over 64 KiB stops at three quarters, so saves and votes pass longest. Frames on their way to phones have a second budget, of twice `window_bytes`.
A frame's work is bounded too: it weighs 12 MiB at most, only its last question about a journal is answered, and the other costly words count 16 times.

## Options

| Option | Result |
| --- | --- |
| Charge each message to its link alone | A link then holds 4 MiB in place of 350, but 1,000 links still take 4 GiB. |
| End a link whose batch has more words than a phone sends | Phones of earlier releases have no such bound: they say `Missed` and `Full` once for each frame that they refuse. Leaving out repeats needs none. |
| Refuse at one threshold, and evict nobody | Whoever names 2,000 journals on each link and stays holds the budget for good, at no cost. So what lasts is counted apart, and the heaviest goes. |
| Evict the heaviest link for everything | In an honest crowd that ends uploads which have nearly been stored. What passes by itself is better refused at the door. |
| Let frames wait for the budget | It needs a queue of wakers across threads, and a waiting frame is already in memory. Frames for the relay's own cell do wait, by keeping their place among the 64 MiB of large frames. |
| Count frames towards phones in the same budget | Their pages are in the gate's 256 MiB already, so a full trunk would have refused all saves. |
| Weigh messages with a serializer that adds up sizes | It is a second pass over each message. A factor for each kind is enough, and a test compares it with an allocator's count. |

## Wrong guesses

- The cases named three kinds of message. The test that sends every kind found two more: a member's `Outdated` left a piece of news for each listener each time (30 MB for 36 frames), and each waiting question added its link to the round's stake again.
- A run of empty bodies takes 36 times its bytes, and was checked only after all of it had been decoded. That held for phones too.
- The allocator keeps much of what was freed. With the frames bounded, a lone relay still grew by 457 MiB under 3,000 uploads, and by 263 with one arena. Dropping a frame's bytes once it is decoded took that to 287 with all arenas.
- The rest was mostly TLS: to see a frame's header, each waiting connection held a record of 16 KiB twice. Phones now send that header in a record of its own, which left 261 to 296.
- 64 MiB of frames that wait for a slow disk wander among the arenas, and cost about three times that. Counting new frames four times while the disk is behind left 120 to 138. A lower bound at all times would have slowed uploads on slow paths.

With 210 links of seven kinds at once, a lone relay peaked at 631 MiB and one of a cell at 717, on 32 cores. Each thread keeps the room of the heaviest frame that it has decoded. All 20 wakes of another person succeeded (`floods-keep-out-no-wake`, with `LINKS=30 SAVES=10`).

## What it costs

A frame takes a few more atomic additions, and a pass over its messages. A batch of one question no longer has room for four. Throughput was not measured.
A link that the budget refuses ends, and its phone dials again within a second. Journals that a phone may read are bounded by `channels_max`, as before.
