# Amid a rolling upgrade, a relay of 0.8.0 took a sound mailbox for lost

Found by the tester of the operator's tools (a model).

**How it showed.** A phone slept through two of a mailbox's generations, and then reached a relay of 0.8.0. All syncs of that journal failed until a quorum had woken.

**Cause.** [The fix of K51](restored-mailbox-made-up-versions.md) moved all former generations but one to a row that 0.8.0 does not read.

**Fix.** Eight stay in the old row, as many as 0.8.0 kept.

**Test.** `a_relay_that_reads_no_past_knows_eight_former_generations`.

**Cost.** Each intake writes up to about 100 more bytes.
