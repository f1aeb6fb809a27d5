# The slip

The corner cases and tests of [slip.md](../../docs/protocol/slip.md), which has the main rules.

The three relays of a cell are each other's **twins**. They merge a mailbox's **goods**, which are its commits, statements and facts, by union.
A mailbox also knows a few things that are no goods, such as whether it has a [gap](../../docs/protocol/sync.md). Those are in its **slip**: one small row, which
travels with the goods and counts in the digest that twins compare.

Any of the three may change the slip at any time, and the change waits for a round as goods do. Slips merge to the same result in any order.

| Part | Holds | In a merge |
| --- | --- | --- |
| Openings | The partition's generation, the last gap that each site has opened, and the last of those that was a loss | The higher of each wins. |
| Filling | The openings that have been closed, and the guardians who have spoken since the last opening | The higher of each wins. Guardians count only if both slips have the same openings. |
| Breaks | The last break that each site has counted in a recovery's wait, and each site's spell | The higher of each wins. |
| Device use | Whether a device has asked | Yes wins. |
| List | The newest list of relays that any twin has taken into account, and the journal's mailboxes under it | The higher version wins. |
| Pass | The operator's pass. If a relay's list admits the journal, that relay signs one, so that any relay that gets the slip takes the genesis. | Either, always the same one. |
| Bans | How often the journal has been banned or admitted again, which is odd while it is banned | The higher wins. |
| Vouched | Which of its mailboxes on old relays an [import](layouts.md#the-layout-awaits-imports) has vouched for | They join. |
| Fresh starts | How often all its facts have had to go | The higher wins. |
| Lost bodies | How often pending facts have been set aside, and where the last such body lay | The higher wins. |

Each site counts its own events, and each count is at least that site's time. So two sites never give one count to different events,
a fast clock in one site hides nothing in another, and a disk that was put back repeats no count.

The code is in `relay/slip/`, with its models in `tests/` there. The tests on whole relays are in `relay/twins/tests/slips.rs` and `drops.rs`.

## A twin's goods

**Invariant.** A twin takes all that another relay has taken.

**Rule.** A relay checks every signature in a twin's goods, but applies no quota, and no bound on branches, proposals, closings or the chain.
Those goods count against what phones may give it later. So a thief places three times the usual amount at most, and the
[room for a recovery](../../docs/limits.md#disk) allows for that. A relay of a cell never trims a mailbox, and forgets one [only when all three find it idle](../idle-mailboxes-in-cells.md).

**Example.** A thief gives two relays different forks, each up to the bound. Ann's next save follows one of them. With bounds between twins, the other relay would refuse a confirmed save.

**Tests.** `journal/tests/twins.rs`.

## Gaps

**Invariant.** A mailbox whose slip has been told of a loss, and shows no gap, has all that was acknowledged or committed before that.

**Rule.** A gap opens when a phone names acknowledged facts that the mailbox lacks, when a phone founds the mailbox of a journal that is not new,
when the partition gets a new generation, and when a list gives the journal back or takes one of its mailboxes away.
A relay's downtime opens none, since its twins have served meanwhile. Nor does what a phone misses during a [doubt](cells.md#after-each-start-a-relay-is-unsure).

- A phone's `Filled` counts only if no gap has opened since the relay last answered it. If one has, the relay has it ask again.
- A quorum of guardians closes the openings that they knew of, and no others. They may speak to different twins.
- A relay merges a twin's openings before that twin's goods, and its filling only once all those goods are in.
- A genesis waits for a round, so that a relay which is behind does not take an old journal for a new one.

**Example.** Guardians fill Ann's mailbox through one relay. Meanwhile a phone tells a second relay of another missed save. When the two slips meet, the second gap is still open.

## Stamps and breaks

**Invariant.** If a guardian gets the same stamp twice during a recovery's wait, the cell was in reach and had no gap all the time in between (R12).

**Rule.** A stamp is a hash of the openings, the filling and the breaks. A relay ignores the stamp that a phone brings, since each twin has a history of its own.

A relay's **spell** lasts until it stops, stands still for 10 s, or is cut off from both twins. Twins tell each other their spells.
Each answer to a member during a wait notes all three in the slip. Before that, the relay counts a break if the slip does not have its own present spell.
It also counts one after each answer that it doubts. No clock is compared with another.

**Example.** Bob asks in site a on Monday, and in site b on Tuesday. Monday's answer noted b's spell, so the day counts. Had b restarted on Monday night,
with no answer from a twin since, it could not know whether the whole cell was down. It would count a break, and Bob would wait a day longer.

## Goods that must go

**Invariant.** No twin gives back what another has dropped on purpose, however long it was away.

**Rule.** A relay drops goods only by raising a number in the slip, and it opens a `Lost` gap with that. A twin merges the number before any goods
that come with it, and drops the same. It then takes no goods from a twin whose slip has a lower number, and confirms nothing that it has dropped.

| Number | Raised when | What goes |
| --- | --- | --- |
| Bans | The operator [bans](../../docs/relays.md#passes-and-bans) the journal, or lifts that | All but the slip |
| Fresh starts | The mailbox holds a fork without its body (R17), or has checked the commits that end its identity, and has no room for them (R18) | The facts and receipts. Members give them again. |
| Lost bodies | An [object](../../docs/protocol/objects.md) is lost, and the author of a pending value in it has no copy either | The pending facts whose bodies each twin has in that object. They wait aside until it is back. A twin that has them elsewhere keeps them, and gives them to the others. |

`ban` gives its order to a relay of the journal's cell. The order is obeyed once a round that is not doubted has brought no higher number. Until then, `ban` gives it again.
An order to ban a journal, or to lift that, raises its number to the order's time. So one that was given up undoes no later one, unless the operator's clock has gone back.
Each relay also copies the numbers to a file beside its key, and takes them back when it starts. So a ban outlasts the loss of all three data folders.

A deletion needs no number. Its last commit is among the goods, and a mailbox that has it takes nothing more.

**Example.** The operator bans a journal in site a, while site c is down. Site b drops it too. Two weeks later c returns, takes the slip, and drops its copy.
