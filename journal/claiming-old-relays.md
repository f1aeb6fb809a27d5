# An import claims the old relays

**Given up.** [No import vouches for anything now](imports-vouch-for-nothing.md), and only the bar is left. The code of this page is in 9aaeba79.

**Problem.** An import [vouched](import-into-cells.md) for each mailbox that looked current in the old files. Four cases gave a wrong "caught up":

| Case | What the old files did not show |
| --- | --- |
| `second-import-hides-later-save` | A service that is now lost had imported them, and taken later saves. |
| `return-to-old-relay-hides-save` | The old relay had lost the journal, whose mailbox on the cells was still current from earlier. |
| `stale-copy-comes-in-as-final` | They were an earlier copy. |
| `cut-log-comes-in-as-current` | The log had been cut between two records. |

An old relay that went on serving after its final import was a fifth. Yet after a plain migration, phones are meant to notice nothing.

## Options

Take a tablet that slept through the last save, and wakes first. It brings the same whether or not the files end just before that save. So the evidence must come from the old relays, or from a quorum of guardians.

| Option | Ends | Against |
| --- | --- | --- |
| Check the stamps or heads that phones bring | None for the tablet | |
| One guardian's `Filled` | None, since two of five may lack the save | |
| A switch by which the operator vouches | None | It is the old rule under a new name. |
| Each final import gives every partition a new generation | The four | In every migration, each person's wakes fail until three guardians have woken. It was built: the patch, in 1f96463d, applies to 91021ce1. |
| **The import vouches only for old relays that it has claimed** | All but the cut log | It writes beside the old data, and PostgreSQL needs a few statements. |

## The rule

1. **The wait begins a generation,** and a vouch fills only that one. So what was current before is not. It is number 2 if the partition was in its first, and otherwise higher than any vouch reaches. So the slip needs no new field.
2. **The wait has a random claim,** in the layout. The layout's key would not do, since an operator may keep that for a new service.
3. **Before it gives a page, a final import has the old relay barred and claimed.** The first claim stays. One that is found without its bar is broken for good, since the relay may have run.
4. **Without such a claim it vouches for nothing.** A broken or foreign one also gives every partition a new generation, since a run that was cut short may have vouched.

| | A separate relay | A service on PostgreSQL |
| --- | --- | --- |
| It is the last word | The folder has its own `origin`, its `lock` is not a hard link from an older folder, and the import holds that. | The cell has its own `origin()`. Each partition's sum of tags is that of the backup. A tag is 64 random bits for each commit. |
| The bar | A folder named `origin.new`, where 0.7.0 to 0.9.0 write a file as they start. The `origin` moves into it, and a copy takes its place. | The view `served` is empty. It fences each read and write of a relay, and a backup does not use it. |
| The claim | The file `claim` | The table `claim` |

Other bars were worse. A new generation in PostgreSQL lets saves through. A breaking migration would stop the backup too, and the claim must come before that: the cells take saves during those hours.
Replacing a relay's `lock` is not atomic. No bar can make an earlier release say why, so its error names a folder with a `README`.

A stale backup under a sound claim is refused until `--refill`, since a new backup mends it and the end of the wait cannot be undone. The other causes cannot be mended, or are the operator's choice, so the import goes on and says why.

## What a tester found

| Order | Gave | Now |
| --- | --- | --- |
| 0.9.0 does not start, and names the bar. The operator deletes it, and makes no copy of the folder first. | A wrong "caught up", without the service's saves | The origin goes with the bar, so each release takes the folder for a copy. Going back is that one step. |
| `cp -alf` renews a snapshot whose folder is older than the relay's last start. The relay then begins a new segment, and the snapshot is imported. | A wrong "caught up". The check looked at `origin`, which each start makes anew. | It looks at `lock`, which is never replaced. A snapshot of links in which a relay has since run counts as a copy too. |
| A copy has another service's claim. | Only its own mailboxes were out of date, against the manual. | The claim is read from a copy too. |
| The import is killed just after it has made the bar. | No `README`, ever | Each run writes it. |

These held on real processes, with three relays and phones of 0.9.0, passes and a signed list: a plain migration, after which a lone tablet caught up at once; the same with saves between the imports;
kills at renames, syncs and writes; `--lost` after a kill; and addresses that were pointed at the cells before any claim. If that was before the wait too, the journal needed its guardians.

## What is left

- **A log that is cut between two records, or a disk that is put back in place, before the claim.** No release notes a clean stop. With the same cut, a relay of 0.9.0 that is simply started again gives the sleeping tablet the same wrong answer.
- **A server that the claim does not reach:** the original of a copy, a relay before 0.7.0, or a lost service that took saves before it had claimed anything.

Both were listed as limits of trust. The rule has tests, and no model of its own. `slip/tests/gaps.rs` checks generations and witnesses.

## On a live service

[import-live.sh](import-live.sh) ran once with the claim, on PostgreSQL 18.6: two cells of 0.9.0, and six phones that saved throughout. An old relay that was started after the claim acknowledged nothing.
The earlier backup was refused as final, and the last one came in with no mailbox out of date. Six new phones then recovered all 1,647 values unchanged.
On the tables of 0.8.0, by hand: a second claim printed the first, and a freed cell and a loaded dump each printed `broken`. CI runs no SQL.
