# Trying to break moves and changes of layout

The rules and the code were read for a way to lose a confirmed save or to get a wrong answer. Each guess was then played on the real programs, as separate processes.
Each find below fails with its trigger and passes without. The fixed ones are in `tools/cases/cells/`, and the others in `known-issues/cases/cells/`.

## Fixed

**`--lost` dropped a whole cell's copies** (`lost-cell-drops-former-copy`). A move is handed over, its new cell dies, and the operator runs `init --lost` for that cell.
That ended the move and left the partitions with the lost cell. So the former cell, which was whole, dropped every mailbox, and a pending save was gone.

| Option | Result |
| --- | --- |
| Give the partitions back to the former cell | Not built. A surviving relay of the new cell would drop what that cell has confirmed since. |
| Let the move go on, under a new generation | Taken. Each new relay catches up with the former cell as in any move. It costs a wait: one that has yet to do so serves those partitions only once two former relays are sure. |

**A mistyped address stayed** (`mistyped-address-stays`). `init` gives the relays the layout, and then fails, since nothing answers at the new address. The operator puts the old one back.
The description then matched the operator's own layout, so `init` asked nobody and succeeded, and the cell went on with two relays.
Now `init` leaves a file `unfinished-change` from its first note until it has succeeded, and asks the relays while that is there. Asking always was rejected, since `init` must work before any relay runs.
The first try removed that file last. A run that was killed just before would then have waited for new relays that had no folder yet.

**A lost `layout.toml` made a second service** (`lost-layout-makes-second-service`). With the relays' folders moved away, `init` took the folder for that of a killed first run. It signed another layout 1 with new keys for all relays.
A first run makes those keys before `layout.key`, so that key without them now gives an error.

## Open

| Find | Cause | A cure to try |
| --- | --- | --- |
| `move-leaves-bucket-behind` | Only the places of bodies cross. A relay checks that it shares its bucket with a twin, but not with the former cell. | A new relay counts a copy only once its bucket has the former cell's word, if that cell has a bucket. |
| `ban-misses-other-cell` | A relay passes over the lines of its list that are another cell's. | `ban` refuses those, and names the cell. |
| `moved-ban-is-not-lifted` | Only a relay that has listed a ban lifts it, and it drops that note with the mailbox. By the code, a replacement does the same. | One list for the whole service, which the operator signs. That cures both. |

A relay that runs does not listen on a new port. So `init` fails until that relay has restarted, and ports must change one relay at a time.
A replaced relay that is running ends with "the node stopped by itself", and only its next start is sure to name the cause.

## What held

| Order | Seen |
| --- | --- |
| A writer and a reader, while a move is killed at a random stage, and one relay is killed, emptied, or put back with its old layout. Two runs of 90 s. | 1,103 saves or more were confirmed, and none was lost. All 1,527 wakes caught up, and each had the last confirmed save. In about half of the moves the command had ended before it could be killed. |
| `init` is killed at random up to four times for each of 13 replacements and a new cell. Three `balance` commands then race. | The next `init` always finished. The losers of each race stopped, and each save arrived. |
| Three empty disks, with and without `new-cell`. Two empty disks. `--lost all`. | No wake caught up until three guardians had filled the mailbox. |
| A phone under `serve`, through four moves | Each next save reached it within 1.4 s. |
| A banned journal moves | It stays banned, and the former cell keeps nothing. |
| Each relay of a cell is replaced while it runs | It stops, and refuses to start. |
| Some 20 bad commands and descriptions | Each error named its cause. A refused `init` leaves the folder of a new name behind, with its key. |

## Not tried

A cell's pushes were only read. A move does not wait for push records, which cross at 4,000 a second, so a cell that is removed at once after a quick move could take some along.
Deleted identities, the 7 days of a warrant, cut links between relays, and full disks amid a move were not played.
