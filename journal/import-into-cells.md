# Importing into cells

**Problem.** PostgreSQL could go only once all that it stored had a way into cells, and the import of separate relays wrote only to PostgreSQL.
[That import](import.md) kept a record in each mailbox of whose mail was in. Many of its bugs lay in that record. It does not merge, so three twins could not keep it.

## When is an imported mailbox current?

| Option | Against |
| --- | --- |
| The import opens a gap, and the last one closes it | An opening has a count by a site's clock, and the operator has no site. A second run would open it again. |
| The layout awaits the imports, and each import founds its mailboxes, as first designed | Relay A would found a mailbox whose last saves only B had, and B may be wiped before its import. |
| One command reads all old folders | They lie on different machines, and all would have to stop at once. |
| **The layout awaits, and a mailbox is founded once each of its old relays has vouched** | One more byte in the slip |

A mailbox that was never founded has a `Lost` gap already. So the import needs no way to open one, and whatever fails or is left out stays out of date. Giving up on a relay needs no new generation either.

A wrong guess: that a journal which is founded on the cells during the wait can count as current. The case `imported-wiped-relay-hides-save` shows a wrong answer from that.
Such a founding now vouches only for the relays that have stopped. The price is that, after a move from PostgreSQL, those who joined during the wait need three guardians to wake.

Guardians' words count for nothing during the wait, since the old relay may take saves afterwards. And no object is condemned, since a mailbox that names it may be yet to come.

At first a mailbox that was current on the cells before the import stayed so, and `--copy final` was believed. [Claims](claiming-old-relays.md) ended both.

**Rot near the end of an old relay's log** took a mailbox back unnoticed, and the import vouched for it (`rotten-log-comes-in-as-current`). A lone relay learns of that from phones' stamps, and a cell does not.
A record that cannot be read names no mailbox, so an import whose replay has stepped over one now vouches for none. The price is that a write which a crash has torn costs the same refill.
A log that was cut off just between two records still shows nothing.

The rules were tested and not modelled. `whatever_is_killed_a_current_answer_has_the_mail_of_both_old_relays` plays 40 seeds of kills and old disks.
Each of nine conditions was left out in turn, and a test failed for each. One of those tests was added because its condition had none.

## Objects

A separate relay's objects lie under its own key. Reading the bodies back into the rows would hold a whole mailbox in memory, and each twin would then haul its own copy.
So the import copies each object under its name, and gives only places. It copies none whose facts the cell has, so a journal's second relay adds none.

Bodies that were still in the old store's rows cross whole, and are stored three times. That includes all that is uploaded while the old bucket credentials are read-only.

## Speed and memory

Both backups were written by 0.9.0 from PostgreSQL. One cell ran on the same machine, a development build with optimizations, under a load of 60 to 130 on 32 cores.
So the times are rough, and the CPU seconds are the better guide. Each is the range of three runs.

| Backup | Import | Sent | Time | CPU s: command, three relays | The command's peak memory |
| --- | --- | --- | --- | --- | --- |
| 156 MB, 1,920 journals of 180 small facts | First | 148 MB | 7.4 to 17.4 s, or 9 to 21 MB/s | 1.5, 18 | 96 to 98 MB |
| | Again, sending all | 148 MB | 3.1 to 3.3 s | 1.1, 3.2 | 90 to 104 MB |
| | Again, comparing first | 39 MB | 1.2 to 2.9 s | 0.9, 2.0 | 75 to 77 MB |
| 402 MB, four values of 100 MB in the rows | First | 401 MB | 18 to 32 s, or 13 to 23 MB/s | 1.8, 19 | 83 to 100 MB |
| | Again, sending all | 401 MB | 10 to 11 s | 1.5, 3.7 | 119 to 133 MB |
| | Again, comparing first | 0.4 MB | 0.5 to 1.3 s | 0.4, 0.3 | 59 MB |

The final import is the time in which wakes fail, so it first asks the cell which heads it holds. It still sends all commits and statements, and reads the file twice.
Comparing costs a first import about a tenth more CPU: without it, the relays took 16 s for either file. The relays peaked at 232 MB, and spend their time checking signatures.
The command keeps only the places of one partition's pieces in memory. Nothing near the 4.6 TB of a real service was tried.

## From a live service

[import-live.sh](import-live.sh) first ran before the import compared first: two cells on PostgreSQL with SeaweedFS, and eleven phones of 0.9.0, six of which saved three times a second throughout.
A save was acknowledged during the wait, and a wake failed. Afterwards all eleven were caught up, and six new phones of 0.9.0 recovered all 1,448 values, 120 MB, unchanged. No object was missed.
It left out the step that makes the old credentials read-only.
