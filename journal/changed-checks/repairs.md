# Checks that changed because no repair saves again

The rules are R14 and R16. The arguments are in [no-repair-guesses.md](../no-repair-guesses.md) and [orphans-leave-the-quota.md](../orphans-leave-the-quota.md).
No case on the real programs was replaced.

## `tests/node/repairs`

| Check | Change |
| --- | --- |
| All that damage a pending run | They damage its second copy too, or nothing would be parked. `second_copies.rs` damages one, and demands that nothing is lost. |
| All that expected a copy | They call `keep_orphan` where the copy was made, and demand the same values, quota and count of lost facts. Most have new names. `copies.rs` is now `counts.rs`. |
| A save behind a lost one, and a conditional save beside a parked one | Both values showed as settled. They now demand both on the device, one as an orphan. |
| A large value on a metered link | It showed at once. It now counts as pending until the link is unmetered, and then shows. |
| A draft, and a backup's parked saves | They demanded that no row stays parked. Rows now stay until a compaction, which two other tests demand. These demand that no orphan is left. |
| A kill at each sync | The wake has at least 2 syncs, where it had 3: it makes no copies. |
| `twice.rs` | It demands the same set of values among the device's versions, and then that keeping settles one of them. Both find the row to damage by its key, since a bulk marker now shifts its place. |
| A save made again twice shows once | No copy is hidden now. It demands that all that counts is shown, and that one write replaces it. `story/copies.rs` checks the old copies. |
| `seeded.rs` | A sound save may be listed as an orphan. An orphan replaces nothing, so only an acknowledged write must end a value. New demands: deletes are accounted for too, no save is settled that no user made, damage to one copy excuses nothing, damage to another device's run no longer excuses all saves, and keeping settles exactly the orphan. Damage to a bulk run excuses each large value of that log. |
| Three expected failures | They pass, and are ordinary tests. |

## Others

| Check | Change |
| --- | --- |
| `upkeep::a_long_repair_goes_on…` | It expected one lost save, and now none. |
| `story/interleaved.rs` | The values must be readable orphans. |
| `space/full.rs`, an orphan that does not fit | The film has 1.7 MB where it had 0.7, since a quota of it no longer counts. Where `bytes` showed who holds it, `facts` does. |
| `an_orphan_that_does_not_fit_again_leaves_no_chunk` | The other value has 10,000 bytes, so that the lowered quota still covers the orphan. |
| The simulator's `seen` | Stricter. Rot excuses a save only if it took its last copy, and no longer excuses a copy. A parked orphan counts as held. |
| `uploaded-orphans-keep-their-room` | It passes, and moved to `tools/cases/repairs/`. Its control now gets the yeses that a lone device needs. |
| `hidden-copy-counts` | Deleted: its damage is now mended, and no copy is made. `a_large_value_that_is_kept_twice_around_a_restore_hides_no_copy` has its story. |
| `old-film-counts-twice` | It keeps the orphan, and still fails. |
| `import::every_row_is_copied_and_the_old_files_go` | The list of files has `store-tree-border`. |
