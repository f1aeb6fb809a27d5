# `fleet hostile` panicked when its reader had gone

**Found by** the maintainers (a model), with `fleet hostile --trace | head`. **Cause.** `println!` panics if it cannot write.

**Fix.** It ignores a failed write, and its exit code still gives the verdict. **Cost.** None.

**Test.** `stuck::the_hostile_simulator_gives_its_verdict_though_nobody_reads_its_output`.
