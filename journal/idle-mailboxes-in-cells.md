# Idle mailboxes in a cell

**Problem.** A lone relay forgets a mailbox that no member has asked for in 90 days. A cell never did, since a twin would have given it back. So it filled for good.

## The rule

It lives in [the slip](the-slip.md), and needs no new message between twins.

1. A relay counts as a **use** all goods that it stores, and each change of the slip that calls a lapse off.
2. A member's question or upload makes such a change if the relay knows of a mark, or of no use in two days. The reply waits for that round, so two twins count it.
3. A relay that has counted 91 days without a use **marks** the digest of its goods, if the cell is whole and no move or import concerns the mailbox.
4. With the third mark on one digest, the goods **lapse**, and a `Lost` gap opens. A twin that hears of that drops its goods if they have that digest, and otherwise keeps all of them.
5. The slip stays, as that of a ban does. Nobody takes goods from a twin that has yet to hear of the lapse.

A lapse also clears the slip's note that a device has asked, as forgetting does on a lone relay. Otherwise guardians could take a mailbox that they have refilled for the owner's home.

## Options

| Option | Verdict |
| --- | --- |
| A new message that asks both twins, after which all three delete every row | The first plan. A disk from before the last saves, put back afterwards, fills both empty twins with a mailbox that has no gap. Phones then catch up without acknowledged saves. The model shows it. |
| Count every round as a use | Backups and strangers' questions have rounds too, so a weekly backup would keep everything. |
| Count a question only on the twin that answers it | Built first. The model refuted it in 7 steps: if that twin's clock is the fast one, the other two have seen no use, and a mailbox goes that was just asked for. Hence rule 2. |
| Pass on one question each day | Each journal would pay a round and three writes a day. With two days, one that gets goods daily pays nothing. |
| Drop at the third mark, whatever the relay holds | A twin can have a mark before its author has synced it. Two relays that crash so, and then confirm a save, would lose it. |
| Forget after 7 days when nearly full, as a lone relay does | Not built. A journal has no other mailbox than its cell's, and a full cell answers `full`. |
| Forget deleted identities too | Not built. Their commits are small, and keep a restore from bringing the values back. |

## Checks

`slip/tests/lapses.rs` drives the real slip with one save or question, four marks, and one of three faults: a fast clock, two crashes that lose a mark, or an old disk.
In about 70,000 states, nothing goes that was just confirmed or shown, no answer hides a loss, and nothing that has lapsed returns unused. Leaving out any of five conditions breaks one of those.
`twins/tests/lapses.rs` has the same on three whole relays, with the last mark at each millisecond of a save's or a question's round. The case `idle-mailbox-stays` runs the plain order, and an old disk, on real processes.

A tester then ran these once each on real processes, and found no fault:

| Order | Result |
| --- | --- |
| Two marks, a move, the third mark, and a move back | The marks go along. Wakes fail until guardians have filled the mailbox. |
| A signed list gives the journal to other relays | It is there on day 15. On day 25 none of 20 samples of its bytes is in any relay's files. |
| Backups from before and after the lapse are restored, also into a new service | The goods come back and stay, out of date. With a bucket, the objects' warrants are withdrawn. |
| One or two twins' steady clocks are fast, or all three wall clocks | Nothing goes. |
| Old disks on one or two twins, also while the third is away | No wake catches up too early. |
| A pending save that no guardian has fetched | It goes, as on a lone relay. Once guardians have filled the mailbox, a tablet catches up without it. Its device sends it again at its next wake. |

## What it costs

- The slip of each forgotten mailbox stays for good, and still counts among `mailboxes`.
- The first question after two days without a use waits for a second round, and writes on three disks. Neither that nor the slip's three further bytes was timed.
- Twins that differ for good, as in a halted journal, never agree on a digest. That mailbox stays.
- The sweep looks at 8 mailboxes a second, so a relay with a million takes 35 hours to come round.
- A mailbox that is used just as it lapses is kept, but has a `Lost` gap.
- What an older disk brings back stays for another 91 days.
