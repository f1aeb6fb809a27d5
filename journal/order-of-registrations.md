# The order of a phone's registrations

**The problem.** A registration from a link that the phone had given up [overwrote a later one](bugs/paused-relay-brings-removed-token-back.md).
The order must hold for a phone that is put back, reinstalled or has a wrong clock. Only the last option was built. The others fell on paper.

| Option | Why not |
| --- | --- |
| The phone counts, or gives its time | A count goes back with the phone's disk, and its clock can be wrong. The relay could correct both, but that needs a new message, and leaves out phones of 0.9.0. |
| The phone names the token that it replaces | The same new message. The paused relay's own copy is old too, so the comparison succeeds there, and the join still needs an order. |
| Refuse a link that is older than the record's last write | The paused relay does not know of that write yet. Its own write is then the later one. |
| Before each change, the relay asks the link whether it is alive | A further round trip, for which a wake on a slow path does not wait. The relay can also pause after the answer. |
| **The time at which the relay greeted the link** | Chosen. |

**The rule.** A phone registers only after the greeting, and dials a relay again only once it has given up the last link. So greetings are in the order of the phone's calls.
A cell keeps the order where it kept the time of the write, so the join and the format are as before. A lone relay keeps it in memory, since no link outlasts it.
A forwarder never opens a second leg for one link, so a frame that waits there keeps its order too.

**A wrong guess.** Dating alone would refuse every change for as long as the relays' clocks have gone back. So a relay that refuses one ends the link, and greets that phone's next with a higher order.

**What it rests on.** Twins date by the middle one of their three clocks. If that steps back between two greetings, while the first link's frame is still on its way, the old token can win until the phone's next wake.
A twin of an earlier release dates by its write, as before.
