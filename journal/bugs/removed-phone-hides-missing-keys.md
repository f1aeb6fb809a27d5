# A removed phone did not say that it lacked keys

Suspected by the tester of load and faults (a model), and shown with a phone whose last wake ended between some facts and their keys.

**How it showed.** Its reads left those saves out while `keys_wait` was false, so `export` called the result current. `save_state` called them acknowledged,
which is true, and is what an active device with `keys_wait` says too. `orphaned_saves` counted a fact that `orphans` could never list.

**Cause.** `keys_wait` was only for seated devices. A departed seat's fact that cannot be opened yet counts as an orphan, and a removed phone never opens it.

**Fix.** A removed device has `keys_wait`, and `export` writes what it has, names the cause and exits with 5. It counts only the orphans that it lists.
A seated device still counts the unopened ones until their keys come, since 0 must mean that all is safe.

One that had never read answered `busy` for good. It now refuses, and points to its stale data.

**Tests.** `a_phone_that_is_removed_before_its_keys_have_come_says_what_it_cannot_show` and `a_removed_phone_is_not_told_to_wait_for_keys`.

**Cost.** None.
