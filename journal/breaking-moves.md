# Trying to break moves and changes of layout

The rules and the code were read for a way to lose a confirmed save or to get a wrong answer. Each guess was then played on the real programs, as separate processes.
Each find below fails with its trigger and passes without. They are in `tools/cases/cells/`.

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

**A move left the bucket behind** (`move-leaves-bucket-behind`). Only the places of bodies cross, and a relay checked that it shares its bucket with a twin, but not with the former cell.

| Option | Result |
| --- | --- |
| Compare the settings, or the buckets' markers | One path can be two folders, and a copy of a bucket has its marker. |
| Look for the word that two disks have met | Both write that word, so it shows nothing. |
| The former cell leaves a word that is named after the layout, and each new relay must find it | Taken. The command withdraws the move after 10 s without it, and at once if a new relay has no bucket. A bucket that is down for 10 s just as a new relay restarts also costs the copy. |

**A ban missed its cell, or could not be lifted** (`ban-misses-other-cell`, `moved-ban-is-not-lifted`). Each relay followed a list of its own, passed over other cells' lines, and lifted only what it had listed itself.

| Option | Result |
| --- | --- |
| The bans are part of the layout | Each ban would end every phone's link, and need all relays up and the layout's key. |
| A second signed list that relays pass on | A second lock and a second gossip, for what the slip already merges and moves. |
| The ban is only the slip's number, and `ban` sends an order to the journal's cell | A loss of all three disks would lift every ban, which the lists had outlasted. |
| The same, and each relay keeps a copy of the numbers beside its key | Taken. The higher number wins wherever it is found, so no relay has to remember who banned. `wiped-cell-keeps-bans` shows the copy. |

**An order that was given up undid a later one** (`given-up-order-undoes-ban`). A relay that was cut off took a lift, and the operator then banned the journal through its twins. That changed no number, so the lift won when the relay returned.
Adding 2 for such an order would not do, since the relay may have taken any number of orders. So each order now raises the number to its own time. If the operator's clock stands still, the numbers count as before.

An order whose command has failed may still take effect until the next, and the error says so. A relay of cells refuses to start with a list of bans, so that no line is passed over in silence.

**A replaced relay named no cause** (`replaced-relay-names-no-cause`). The program dropped the error with which its relay had stopped.

## Open

A relay that runs does not listen on a new port. So `init` fails until that relay has restarted, and ports must change one relay at a time.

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
