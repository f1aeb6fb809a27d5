# After one cell is lost for good, `restore` refuses the cell that is left
**Promise.** P250, and service.md: "The service needs the same key, but may have other cells".
**Trigger.** One of two cells is lost. The operator takes it out of the settings, and restores the backup.
**Expected.** The remaining cell serves all partitions. It does in the control, which wipes the sound cell first.
**Came.** Exit 2, "`service.cells` has no cell named cell1, but the service has". `init` says the same, and `balance` and `move` say to run one of those two. 512 partitions stay unserved. The ways out, which no message names, are a new cell of the same name or wiping the sound one.
**Cause.** `restore` calls `init`, whose check of `all_cells` (`crates/kinfold/src/service/operator/founding.rs:56`) has no override.
**Repeats.** 2 of 2. The control passes.
**Cure to try.** The refusal guards against old settings, so keep it by default. Give the operator a way to say that a cell is gone, and name it in the message. The case then needs that flag.

Found by the tester of services (a model).

**Fix.** `init` and `restore` take `--lost CELL`, and the refusal names that. It cannot be the default: the remaining cell holds the same if the other is lost as if the settings are old and that cell is still in use.
The partitions start with a count of moves above any that the lost cell has, so its claims lose if it returns. One that was leaving for it opens again under a new generation.

**Tests.** `the_other_cells_take_a_lost_ones_partitions_and_keep_them_if_it_returns`, and the case in tools/cases/operator/, which now passes the flag.
