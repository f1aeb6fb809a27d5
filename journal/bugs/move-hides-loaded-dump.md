# Move hides loaded dump

**Promise.** P252 (a cell that was loaded from a `pg_dump` is renewed by itself), P251.

**Trigger.** With relays stopped, a dump is loaded. The operator does not run `renew` (service.md says to), adds a cell with `init`, moves partitions there, and starts the relays.

**Expected.** Those journals are out of date, as are those that stay (CONTROL=1). **Came.** The tablet's sync exits 0 with the old note, though the new one is acknowledged.

**Cause.** Only a relay's `sign_in` (watch.rs) tests `origin <> origin()`. `hand_over` carries the stale generation to a cell whose origin is sound.

**Cure.** Make the same test in `hold_cell` and `init`, and renew.

**Repeats** 2 of 2.

Found by the tester of the operator's tools (a model).

**Fix.** Relays and every command that holds a cell share `renew_if_put_back`. It costs a command two queries for each cell.

**Test.** The case, in tools/cases/operator/.
