# A new seat repeated all its saves in one step

**Found by** a tester of sizes (a model), on the real programs.

**How it showed.** A laptop had 200,000 saves to repeat, which took 8 to 10 s. Each wake was killed after 3 s, so none ever arrived.

**Cause.** All repeats of a log were one commit.

**Fix.** A flush repeats 4,096 facts or 4 MiB, and a row says how far it has come. That row is committed with the repeats, and a repair drops it.
Steps alone brought only 4,096 saves in a wake of 1 s, on a debug build and a busy machine. Most of that went into decoding the same run's hashes and the same commit for each save, so both are now kept.

**Test.** `a_new_seat_repeats_its_saves_in_steps_that_outlast_a_kill`.

**Cost.** One commit for each step. Between steps, the saves that are still to be repeated are listed as orphans, as they are before the first.
