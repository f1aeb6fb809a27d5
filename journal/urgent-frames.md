# Urgent frames: an agreement need not wait behind the crowd

This design was replaced in 0.6.0: see [wire-3.md](wire-3.md).

**Decision:** the frames of a live agreement or a large copy are not gathered. If their gateway is behind,
up to four of a phone's links go straight to their relays. A node counts sending and fetching apart.

## The problem

On slow relays, a guardian change overran the [promise check's](promise-check.md) 120 s (its finding 17). Three
fixes for starvation had not cured it, and pass or fail gave one bit for ten minutes. So the check's first storm was run
alone, with every wait printed. That showed no stall, only sums. A guardian heals after four to six operations in a row,
each of five or six one-way trips, and a trip between two guardians crossed:

| Hop | Cost, by the storm's settings |
| --- | --- |
| Four connections that gather | Up to 1 s each |
| Two trunks | 0.25 to 1 s each, or cut |
| Three relays that stutter | Up to 1 s each |

A copy moved 1 MiB for each such round trip. Yet the phone's own path to the mailbox was open all the time.

## Options

| Option | Verdict |
| --- | --- |
| Mark urgent frames on the wire, so that gateways pass them at once | Not built. It saves the gathering, but neither the trunks nor the gate, and it needs a new record. |
| A window that grows with the round trip | Not built then. It helps only copies, a node with a small `window_bytes` has no room for it, and votes would queue behind it. |
| Choose as gateways the two relays that cover most journals | Not built. It would empty the trunks of a test with 5 relays, and do next to nothing with 100. |
| Dial the mailboxes of every open agreement | Not built. At 11 operations a second that stay open for 8 hours, a sixth of all journals have one, so nearly every wake would need more connections. |
| Dial straight for every large copy | Not built. Changing links wastes up to a window of the phone's data, which is a bad trade while the gateway is prompt. |
| Dial a relay itself whenever its link fails | Not built. A dead relay that drops packets would add 5 s to the wake of everyone who needs it. The phone now does so only when a journal has no mailbox left. |
| **Only while the gateway is behind, and only for what is live** (`f47e440`) | Below. Prompt relays see no change, and neither does the wire. |

"Live" is the hard part. A guardian that returns after three days finds open agreements in its backlog, and votes.
If that counted, the whole crowd would walk round the gate. So a step counts only if it arrives after the journal was
fetched, which means that someone else is online. A phone that is killed forgets that, so a wake also looks at when the
store last had news from the owner.

## One count for two directions

`transfers_max` counted pulls and servings together. Two peers could each spend their places on a pull that the other then
had no room to serve, and two special cases had grown round that. One fair line for all places was the plan. But to give a
refused peer its turn, a node must hold the place idle for a round trip. **Two counts** (`164a743`) need no line and
no special case, and cost a few hundred bytes for each further pull.

That doubles what the check's `--narrow` allows, so the bypasses were measured without it too.

## Result

The first storm of `promise_check --relays 5 --slow`, with disks in memory, six runs at a time on a busy machine. Times are in seconds.

| Code | Limits | Longest wait of each run | Its longest operation | Saves acknowledged a second |
| --- | --- | --- | --- | --- |
| 0.3.0 | Default | 41, 70, 103 | 17, 41, 63 | 3.2 to 6.8 |
| With bypasses | Default | 26, 43, 57 | 21, 22, 22 | 5.3 to 5.9 |
| 0.3.0 | `--narrow` | 82, **over 120 twice** | 54, 55, 81 | 2.7 to 3.2 |
| With bypasses | `--narrow` | 39 to 75, in nine | 23 to 51 | 2.6 to 5.1 |
| With two counts, and urgency for all of a copy | `--narrow` | 25 to 65, in six | 16 to 27 | 4.1 to 9.7 |

In the long waits that were then traced, the phones or their mailboxes were being killed, wiped and put to sleep, or a relay that
ran a seventh of the time was sending 35 MiB. A journal large enough would still pass any fixed bound on such a relay.

## What went wrong

- A pull was judged large only when it began. But a small pushed fact often starts it, before the offer of the chunks
  has been read. It is now judged at every frame, which also keeps its bypass from giving way.
- At first a failed bypass was hidden from the node. If the node's own dial had joined it, the node would have waited for
  good. That was found by reading, and every failure is now reported.
- The test with slow trunks never saw a bypass. Gathering takes two slow echoes, and a gateway sent one only when a phone
  came in. It now goes on until an echo is prompt.

A second reader then reproduced six faults in `f47e440`. None lost data.

| Fault | Fix |
| --- | --- |
| A phone changed links amid an upload. The old link's end went by the slow trunk, so the mailbox kept waiting there, and **`sync` ended as idle with 16 of 63 facts uploaded.** | This is older than bypasses: any phone that vanishes mid-upload has the same effect on the next. A phone now stays awake until a mailbox has pulled what it lacks. A cure in the relay was tried first, but helps only against the phone's own old link, and not on old relays. |
| The slow link was closed when the new one was dialled. A relay at `links_max` refused the new one, and the phone had neither. | It is closed after the new one's first answer. |
| A newcomer, or a phone that had lost its seat or data, was always urgent. An invitation that came to nothing cost two connections in each wake, for good. | Only news of an open agreement makes a newcomer urgent. The other two have no rule of their own. |
| A mailbox that said `busy` counted as out of reach, and was dialled at once. | It counts as reached. |
| A stale mailbox made the other's backlog look pushed, and a late closing made a relay urgent. | The agreement must still be open. |
| Closing a link counts as speaking at the gate, so one bypass lets the whole phone in. | Left, since its receipts would do the same. What bounds this is that few phones are live as a wake begins. |

The first of those fixes had a fault of its own, which a third reader found. A mailbox's summary often crosses facts that the
phone has just sent, so it seemed to lack them, and 36 of 44 wakes with a small save waited a second for a pull that never came.
No test timed a wake. A channel now remembers what went out on it, and none of the 44 waits. If two phones offer the same facts at once, one still does.

The table above is from before these fixes. [promise-check.md](promise-check.md) has the whole runs.

## What is left

No slow run has overrun since, but under `--narrow` the longest waits were 93 and 107 s. Those were steady copies of 60 to 100 MiB,
whose newcomer was killed seven times. The check's clients save as fast as they are answered, so a quicker system also has larger
journals to copy. A relay that runs a seventh of the time sends about one window in each of its bursts. [link-window.md](link-window.md)
has what came next.
