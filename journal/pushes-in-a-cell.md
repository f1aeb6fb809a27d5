# Pushes in a cell

**Decision:** the budget of silent pushes rests on *claims* that two twins hold in memory. Records merge, and any twin may write one. No twin is the planner.
The rules are in [docs/protocol/cells.md](../docs/protocol/cells.md#two-twins-agree-on-each-push), and the code is in `relay/waking/cell/`.

## The problem

Each twin planned alone, from the notes of its own links. `fleet hostile --cells --kind pushes` failed 54 of 60 seeds with three pushes in an hour.
A token reached one relay of the cell of the phone's key, so a journal in any other cell, or served by another twin, had no token to push to.

## The first design, and why it was not built

One fixed twin plans for each partition, and the next after 60 s of silence. The record with the higher number wins, but keeps both lists of sent pushes. A push leaves only after a round that showed nothing new.
These orders break it. They were found by argument, and the first two are among the simulator's moves.

| Order | What happens |
| --- | --- |
| A and B have a push, and C is away. Both are put back. | All three become sure, and none has the push. |
| The planner restarts with its clock years ahead. | It drops the sent pushes and the token as expired, and its higher number spreads that. |
| A push that the provider refused is removed from the list. | The union brings it back, and it spends a turn. |
| Two twins each write number 8. | The loser's question or token is gone, though its writer may have been told that it was stored. |

The first two are about safety, and come from keeping the budget on disks and by wall clocks. The others are about the record, where a mistake costs a hint. So the two were separated.

## The budget

| Option | Why not |
| --- | --- |
| Each twin grants two pushes an hour, and a push needs two grants | The pairs AB, BC and CA give three. |
| The claiming relay counts its own and the twin's claims | Three relays that claim at once can each see only one other. The model finds that (`AllowsNewClaims`). |
| Claims on disk, trusted once the relay is sure | Three old disks are sure. |
| A relay takes no part for an hour after each start | A rolling upgrade would stop silent pushes for an hour. |
| **That, but recalling both twins' claims ends the wait** | Chosen. Claims are few and in memory, so it takes a few round trips. |

The model has three pushes, two restarts, and letters in any order. It fails with any one of six conditions left out, one of which is the rule of a lone relay. It has no time: `waking/model.rs` covers that.

**Cost.** If two relays of a cell restart together, or one does while another is away, the cell sends no silent push for an hour. A restart cannot be told from an old disk, and downtime cannot be measured with a clock that may be wrong.
Phones in a partition that has moved wait that hour too. Recalling from the former cell would end that, and was not built. Questions never wait.
No rule ends the pause and keeps the bound: two relays that have lost their claims cannot know that the next push is not a third. It is a known issue.

## The records

With the budget safe, a record only has to lose no token and no question. Copies that join do that with any number of writers, so the fixed planner and its 60 s went.
The last writer keeps the timer, as in the service on PostgreSQL, and its twins step in after 5 to 15 s. A copy names the copies that it replaces, so only a twin that has missed a write joins, and a refused push stays removed.

One message carries a write, a repair, a move and a restore. Records travel on legs of the trunks, and not in the twins' rounds, because notes and moved records must cross between cells anyway.
A record as a mailbox's slip would have had tours for nothing, but each sweep, count and audit would have needed an exception for it.

A first draft had a relay count as blind in every partition after it had skipped a layout. A move's layouts can pass between two plans, so each move would have paused the whole cell. No relay can miss a move out of its own cell, so that rule went.

A phone whose journals are all in other cells looked like a stranger to the cell of its key: its token would have lasted 31 days, and a half-full cell would have refused it. So those cells say that it is a member.

The first run of the simulator still failed 35 of 120 seeds. Simulated relays with equal clocks had equal seeds, so their claims had the same numbers, and each took the others' for its own. A claim's number now has its site too. And a relay that only forwards never put off its timer.
With both mended, seeds 0 to 400 pass, on one cell or two. They had no moves of partitions yet.

## Twins that never stopped writing

Three seeds of `pushes` ended with "the hosts never stop sending": 31000284 at eef7eb83, and 31000726 and 31000892 at 1f96463d. In the first, one record was written about 70 times in each 50 ms, amid 2,500 copies.

1. C had heard the phone. A and B each held an earlier note that the phone was wanted.
2. A wrote its want. An old copy came from a twin, and the join ended the want, since the phone had been heard since.
3. That failed A's look, which kept its note. The next copy had A look again at once, and not after its back-off.
4. Each write made the copies on their way old. A relay answers an old copy with its own, so the letters never ended.

| Option | Verdict |
| --- | --- |
| A look writes no want that a join would end | It ends only this loop. A join also brings back a want or a push that a look has removed. And after a clock has gone back, a record's `heard_ms` would drop new questions. |
| A copy no longer cuts the back-off short | A's back-off was 1 ms, so A alone keeps the letters going. |
| A count for each site, so that an old copy changes nothing | An old disk repeats counts, and its copy would replace a newer token. |
| **A relay writes again only after its twins have been quiet** | Chosen. Each copy that conflicts begins the wait anew, so the letters end, and then one site writes first. |

The first three were rejected by argument, and not tried. The quiet is 150, 300 or 450 ms by site. It doubles with each look that fails, three times at most, or twins that are over 150 ms apart would meet each time.
A copy that simply follows the relay's own puts nothing off, so a flood of saves starves no question. New notes and due pushes do not wait.
The test is `twins_whose_notes_conflict_stop_writing_and_show_a_later_question_once`.

## What is not shown

The rate of records on a full cell is not measured. Each write of a record is synced on three disks, and each twin keeps a timer for each phone that waits.
A relay that stops loses the notes of its last 100 ms, even if it stops cleanly. Questions are not lost, since each twin notes those.
