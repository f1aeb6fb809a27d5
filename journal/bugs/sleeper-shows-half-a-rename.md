# A device that had slept through a compaction showed half a rename

**Found by** the tester of phones (a model), on the real programs.

**How it showed.** It got the rename's delete, and its put without a body. The large value that had replaced the put was still to come, so neither name showed.

**Cause.** Reads took a journal with such a hole for a state.

**Fix.** The index notes a batch that comes without one of its bodies. Reads then answer `busy` until the releases of that time have their heads. A release hides a spared value only then too. Refusing for any dropped body was rejected: it would stop every metered sleeper.

**Test.** `a_sleeper_that_has_only_half_of_a_rename_says_that_it_is_catching_up` and `a_release_hides_a_spared_photo_only_once_its_rename_has_come`.

**Cost.** Such a device reads nothing until it has had an unmetered wake.
