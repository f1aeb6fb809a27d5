# Checks that changed with the cures for lost saves

| Check | Change | Reason |
| --- | --- | --- |
| The simulator's `seen` | A write no longer inherits what an earlier one replaced, if that one's phone has called it `Lost` and the writer does not hold it. New demand: once a device holds that save, those values must not show there. A pending save excuses nothing. | [A lost save replaces nothing](../bugs/value-that-only-a-lost-save-replaced.md). |
| The two tests of 40 lost sittings in `snapshots.rs` | They are one. The write must be refused until a new key. The snapshot's save must then be an orphan that can be kept, with any of the three clocks. | [K2](../bugs/joined-stretch-hid-a-later-save.md) |
| `a_delete_dismisses_a_lost_save_that_comes_back_without_the_later_ones` | With 40 sittings it replaces the key first, so the lost save is no longer acknowledged. It must not show as an orphan either. | The same |
| The model of stretches | It has the refusal, a new key and three more traps. It no longer needs a clock. | The same |
| `agreement/upgrades.rs` | The exemption for a late fact is gone. A sound folder must keep its commit only if that names its facts. | [K3](../bugs/old-closing-lacked-a-fact.md) |
| `a_sector_that_comes_back_after_it_was_given_up_costs_nothing` | The row must come from `regain`, and outlast new writes, a salvage and tidying. A second test demands the value on a phone. | [Old rows must not return by themselves](../bugs/unreadable-page-was-given-up.md). |
| Tests of a save that meets a failing disk or vault, and `tools/record_check` | They expect `Unknown`, or exit code 8. After `Disk`, the value must be absent. | [K60](../bugs/failed-save-may-have-saved.md) |
| `errors-name-what-is-unknown.sh` | It demands exit code 8 of the put, and 0 of the copied draft's sync. | The same, and [K37](../bugs/copied-draft-failed-each-sync.md) |
| `convergence.rs` | `Missing` is excused only in a journal that lost a fact. | It was too loose. |
| `repairs/seeded.rs` | An orphan needs an ancestor, by hash, that a fault took from its device. For a parked one, that must still be gone. | It was too loose. |
