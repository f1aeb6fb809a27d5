# An import makes no mailbox current

**Problem.** An import [vouched](import-into-cells.md) for each mailbox that looked current in the old files. Four cases then gave a wrong "caught up":

| Case | What the old files did not show |
| --- | --- |
| `second-import-hides-later-save` | A service that is now lost had imported them, and taken later saves. |
| `return-to-old-relay-hides-save` | The old relay had lost the journal, whose mailbox on the cells was still current from earlier. |
| `stale-copy-comes-in-as-final` | They were an earlier copy. |
| `cut-log-comes-in-as-current` | The log had been cut between two records. |

A fifth was `import-vouches-for-wiped-cell`: the cells had lost their disks during the wait, and with them a save that no old relay had seen.

## Why only guardians can tell

Take a tablet that slept through the last save, and is the first to wake after the import. In one history the files are the last, and nothing was saved.
In the other they end just before an acknowledged save. The files, the operator's words and all that the tablet brings are the same in both. So its wake fails in both, or is wrong in one.
The save has receipts from a quorum, so only another quorum is sure to meet it.

| Option | Ends | Against |
| --- | --- | --- |
| Carry the old stamps into the slip, and check each phone's | None for the tablet, and three of the four once a phone that saw the save has woken | A lineage that must merge among twins |
| Check the heads that phones were shown | The same, and `Had` does that already | Phones of 0.9.0 keep none. |
| Mark the old folder as imported | The first, unless it was copied before | A backup cannot be marked, and an import only reads. |
| One guardian's `Filled` | None, since two of five may lack the save | |
| A switch by which the operator vouches | None | It is the old rule under a new name. |
| [Claim the old relays](claiming-old-relays.md), and vouch only for those | Three | It was built, and left the cut log and the wiped cell. |
| Claims for PostgreSQL alone, with the cells' disks noted in the layout | Perhaps four | A database that is put back in place is the cut log again. It keeps every part of the claims, and changes the layout's form. |
| **The end of each wait gives every partition a new generation** | All five | Wakes fail for longer. |

A restore does the same, so the rule needs no new model: `slip/tests/gaps.rs` checks generations and witnesses. The generation comes at the end of the wait, so that it also covers journals that were founded or filled meanwhile.

**A wrong guess.** The first patch gave a new generation for each repeated import too. Then running a finished import again failed everybody's wakes, against `repeated-import-bans-again`.
Now only the layout that ends a wait has one. The old relay cannot have run in between, since the claims' **bar** is kept: a final import keeps a relay of 0.7.0 or later from starting, and one statement does that for PostgreSQL.

## The price

The aim was that phones notice nothing, and that is given up. Wakes failed during the wait already. Now a journal's go on failing until three of its five guardians have woken, so the first two of those fail too.
A journal with no quorum stays so, as after a restore. Saves and votes go through.

The delay was not measured on a population. If each guardian wakes at random every T, the third of five comes after (1/5 + 1/4 + 1/3) T = 0.78 T on average, and after 2.2 T for the slowest 1%. With hourly wakes that is 47 minutes and 2.2 hours.

Phones still upload nothing that the import has brought: in `tests/cli/imports/`, each of those three wakes sends under 20 KB, with a photo of 100 KB in the journal.

## What went

The claims in the layout and in the folder, the sums of tags, the parser of what `psql` prints, `--print-claim`, and the founding by a slip's bits. Those bits are still stored and merged, for twins of the first release. `--generations` is ignored.

## What is left

A relay before 0.7.0, the original of an imported copy, and a PostgreSQL whose operator skips the statement can still be started. Each is then a second service under one key.
