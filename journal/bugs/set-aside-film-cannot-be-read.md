# Set aside film cannot be read

**Promise.** P200 (listed until kept), P203, R20 ("A write that may turn out to be an orphan costs the successor no value").

**Trigger.** A stolen device's pending delete hides an acknowledged film. The owner follows the manual: `succeed`, found, `succeed` again, `abandon --former`. All exit with 0.

**Expected.** She can keep or read the film. **Came.** `orphans --keep` exits with 6, and nothing is there to delete or reclaim. `get --history`, `export --history` and `export-stale` find nothing. The bytes are stored, but no command gives them out.
`REAL=128M` shows it with default limits. Smaller values should be stuck in the same way whenever the journal lacks room for them twice.

**Cause.** A value in doubt lies under the reserved `kinfold:doubted` (owner/copying/doubts.rs), which no read shows, and keeping it saves it again while the first copy still counts.

**Repeats.** Deterministic. The control's film fits twice.

Found by the tester of people and their phones (a model).

**Fix.** A key's history has the values that were set aside for it, until a compaction drops them. So `get --history` and `export --history` read them.

**Test.** `values_that_are_set_aside_can_be_read_and_outlast_the_keeping_of_one`.

**Cost.** Each page of a listing with history reads all notes of values in doubt, since they lie in the order of their keys' hashes.

**Left.** `--keep` still needs room for a second copy. Without that, the owner exports the value, discards it and compacts.
