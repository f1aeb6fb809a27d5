# A plain save beside a removed device's batches took minutes

**Found by** the tester of the last fixes (a model). It came with the guard of moved values, and needs a device of 0.9.0.

**How it showed.** A removed tablet had left 50 batches of 100 keys, and nothing had moved. The app's next batch of those keys was not done after 80 s.

**Cause.** For each key, the guard read the whole history of every other key of each orphaned batch. It did so even for keys that the save itself writes, and went on after it had found a name.

**Fix.** It passes over the save's own keys, and stops at the first name. No verdict changes.

**Test.** `a_batch_reads_no_history_of_its_own_keys_to_look_for_moves`.

**Left: the tester's script still fails.** On a loaded machine its batch was not done after 20 s, and its put took 4.8 s. Each key still opens every orphaned batch to list its members, and a save of one key still reads their histories.
The expected failure is `known_issue_a_batch_reads_an_orphaned_one_once_to_look_for_moves`. The next try is to list each batch once for a save.

The guard also takes two settings that exchange equal values, such as `on` and `off`, for a swap. Only the contents tell a move, so it refuses a plain save of either. Both faults end once the orphans are decided or all devices have upgraded.
