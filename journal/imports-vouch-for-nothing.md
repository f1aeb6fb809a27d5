# An import makes no mailbox current

**Built, and not taken yet.** [The patch](imports-vouch-for-nothing.patch) applies to 91021ce1, and the rest of this page describes the code with it.
It ends four wrong answers, which each need an unusual step or fault during a migration. But in every migration, every person's wakes would fail until three of their guardians had woken,
and phones are meant to notice nothing. That delay has not been measured on a population. Measure it, or find a rule that spares the plain migration, before choosing.

**Problem.** An import [vouched](import-into-cells.md) for each mailbox that looked current in the old files. Four cases then gave a wrong "caught up":

| Case | What the old files did not show |
| --- | --- |
| `second-import-hides-later-save` | A service that is now lost had imported them, and taken later saves. |
| `return-to-old-relay-hides-save` | The old relay had lost the journal, whose mailbox on the cells was still current from earlier. |
| `stale-copy-comes-in-as-final` | They were an earlier copy. |
| `cut-log-comes-in-as-current` | The log had been cut between two records. |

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
| **Each final import gives every partition a new generation** | All four | Wakes fail for longer. |

A restore does the same, so the rule needs no new model: `slip/tests/gaps.rs` checks generations and witnesses.
The generation comes at the end of the wait, so that it also covers journals that were founded meanwhile. It comes again if the import is repeated, since the old relay may have run in between.

## The price

The aim was that phones of 0.9.0 notice nothing, and that is given up. Wakes failed during the wait already. Now a journal's go on failing until three of its five guardians have woken, so the first two of those fail too.
A journal with no quorum stays so, as after a restore. Saves and votes go through. The time for a real population was not measured.

Phones still upload nothing that the import has brought: in `tests/cli/imports/`, each of those three wakes sends under 20 KB, with a photo of 100 KB in the journal.

## What went

The slip's bits for old relays, the founding that depended on them, the check for a torn log, and the count of mailboxes that are out of date.
So did `--generations` with its parser, and the step in which the operator saved each old cell's generations with `psql`.

An old relay that goes on serving phones after its final import is a second service under one key. No import can see that, so the manual has the operator stop it first.
