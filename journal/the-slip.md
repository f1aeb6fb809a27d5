# What twins exchange besides goods

A cell's three relays merge commits, statements and facts by union. A mailbox also keeps things that are no union: its gaps, its stamp, breaks in a recovery's wait, its pass and bans.
Left local, each relay gave stamps of its own, so a phone that dialled another twin looked like a loss. [docs/protocol/slip.md](../docs/protocol/slip.md) has the rules.

## No bounds between twins

A trial gave three twins shuffled parts of 460 journals from `fleet hostile`. With the usual bounds they stayed different in 56 of 1,840 runs, and without them in none.
`journal/tests/twins.rs` has the orders by hand, each played with and without bounds, and a seeded form of that trial.

| Order | With the usual bounds |
| --- | --- |
| A thief gives two relays different forks, up to his branches or his allotment. The owner's save follows one. | The other refuses the confirmed save. |
| One relay is at `total_bytes_max`. | It refuses any save. |
| A thief gives each relay four proposals, or a liar two closings. | No digests match. |
| A guardian signs rival receipts, or a quorum signs two commits. | Digests differ even without bounds, so a comparison must not need them to match. |

Twins that skipped signatures saved 2.3 ms a returning guardian in the prototype, and a forged receipt spread through them. So they check.

A twin's run is charged to the room for bases or deletes if it fits there, and to none if it does not. Charging it anyway would let a full disk use up an owner's room for deletes.

**Three mailboxes' worth blocked a recovery in three ways.** The design had only asked about the first.

| Where | Shown by | Cure |
| --- | --- | --- |
| A phone's reserve allowed for nine guardians and two mailboxes | The room model, with a twelfth source | `SOURCES_MAX` is 12. The bounds on branches stay, since they are on the wire, and half of them were spare. A guardian of 0.9.0 still has 11. |
| A relay stops one journal at 12 quotas. A thief with four seats stays under that on one relay, and not on three. | The room model on three twins: the recovery's base found no room | That bound is three times as high in a cell. |
| Three relays' proposals, each within three quarters of the chain, pass all of it. No vote is then taken. | A test by hand, with a small `chain_bytes_max` | The same. |

So an identity that its maker recovers at will can take 36 quotas of each relay, and not 12. Counting a twin's surplus apart would have kept 12, but needs a stored number that every compaction corrects.
Not cured: a relay takes no proposal from a phone while it holds 176. A thief with seven or eight devices, and guardians who approve 80 more, could reach that sooner in a cell.

## Gaps

The first design had one number that each opening raises, at least to the time. Under one number, the worse kind won, witnesses joined, and closed beat open.

| Tried | What the model in `relay/slip/tests/gaps.rs` found |
| --- | --- |
| One number for all three | A relay with a fast clock opens and closes a gap. A twin that has not heard of it opens another, with a lower number. The merge drops that one. |
| The whole slip travels ahead of the goods | A twin that lacks the guardians' facts takes "closed", and answers as current. |
| `Filled` counts if nothing was lost since the link's answer, as on a lone relay | It closes a gap that opened after the guardian had given its all. |
| Counts without the time | A disk that is put back repeats a count, which a twin has as closed. |
| **One count for each site, at least its time. A filling names the openings that it closes, and is merged after the goods.** | Nothing. |

It costs up to 9 counts of 6 bytes. One case is left: a site's disk is put back, and its own clock with it, and it opens a gap before any twin has given it the newer slip.

A generation opens its gap without a write: the slip has the last generation that was filled. So a new layout changes no digest, and a slip that is missing means `Lost`.
Only a founding says "new in this generation". Any member can bring the genesis to a relay that is behind, so a genesis waits for a round.

## Breaks

The first design kept the wall time of the last answer, the higher winning, as PostgreSQL's service does. There one clock rules. In a cell, a relay whose clock is five days ahead
would hide any outage of the next five days. That was found by argument.

| Option | Why not |
| --- | --- |
| Each relay counts a break at its first answer after a start, and shares nothing else | A guardian that dials the three in turn loses two looks, which may be two days, with no fault at all. |
| A relay notes when it took a count from a twin | It may take an old count late, after the outage. |
| **Each answer notes the three relays' spells, which twins tell each other** | Chosen. A stale spell can cost a break, and never hides one. |

The stamp also covers the filling. Otherwise the time from a look during a gap to the first look after it would count.

## Bans and fresh starts

In a trial, a relay that dropped a thief's fork as damage got it back from a twin, each time. So whatever drops goods raises a number, which travels ahead of them.

Each relay reads its own list of bans, and the design did not say who lifts one.

| Option | Why not |
| --- | --- |
| Each relay sets the number to match its list | Two relays with different lists would fight for good. |
| One number for each site, and banned while any is odd | A site that is lost with its line could never lift it. |
| Raise the number only when a line comes or goes | A ban and a lift that cross can leave a listed journal admitted. |
| **Listed means banned. Only a relay that has listed this very ban lifts it.** | Chosen. It needs no clock. |

At first a relay noted its ban only in each mailbox, so at a start it had no list of the lines that had gone, and lifted those only as it next looked at each. It now keeps that list on its disk.

Admission needs no field of its own. A relay whose list admits a journal signs a pass with the service's key, and puts it where the operator's would be.
Doing so for every admitted journal would rewrite millions of mailboxes. It matters only while a mailbox is empty, so it is done for those, and when a ban empties one.

`tests/drops.rs` there is the model of all three numbers. It fails without the refusal of older goods, the second ban, the list on disk, or the name of the lost object.

The design opened the gap at the lift. It opens at the ban, so that one rule covers all dropping: a relay with an old disk may repeat a ban's number, drop its rows, and then meet the lift.

The design also made a fresh start for a pending value that is lost everywhere. But a relay knows only that its own object is lost, and a twin may have hauled the same bodies into another.
A fresh start would drop that last copy of a confirmed save. So the slip names the object, and each twin sets aside only what it has there.

Goods under an older number do not count as refused for good. The twin that gave them would then be told that they are held, and confirm a commit that only it has.

## The model of rounds

`tests/agreement/cells.rs` is the design's model, which found no fault in 179 million states, with these changes:

- An answer that both twins have checked is current, and a fill holds for a pair of twins, as built.
- A move may be withdrawn and begun again. Reports from the first try must not count for the second.
- Two disks may be lost for good, and replaced under a new generation.

It has no timers, so any pair may serve at any time. That covers the 2 s for which real relays wait for a sure pair. It still lacks faults in both cells of a move at once.

The quick bounds take about 10 s. Of the wide ones, fills hold in 24.6 million states and replacements in 3.9 million. Six of the seven runs of moves hold in 34.3 million.
The seventh, and the wide runs of starts and bad disks, were stopped unfinished after 330 s on two busy cores. Fills with two restarts and a disk that is old or empty were stopped at 6.6 GB, and that bound is now one restart and an old disk.
