# A repair's copy was counted beside its original

**Found by** the tester of repairs (a model). These follow from [copy-did-not-stand-for-its-original.md](copy-did-not-stand-for-its-original.md).

| How it showed | Cause | Fix |
| --- | --- | --- |
| A large value counted twice against the quota, for good. If that overfilled the journal, it stayed pending and puts failed (copied-film-overfills-journal, copied-photo-never-frees-quota). | Only a value's last fact named its parents. So a repair parked that and took the chunks in, and the copy wrote them again. | The first chunk names the parents, in a save, a copy and a kept orphan alike. The value is parked whole, and its rows go once it is saved again. |
| A damaged save came back from a relay, and was still reported as lost (returned-save-stays-lost). | A fact counted as lost until the log's real tip was held, though that tip had been saved again. | After a rescue has committed, the vault notes the last position that it did not save again. Only that must be held. |
| A save that was made again twice, around a restore, showed as two equal values (two-copies-both-show). | Two copies of one original never replace each other. | Of current puts that name one original, reads show the one in the latest log. |

**Why R1 and R5 stay sound.** A value's last fact has the same ancestors as before. Its chunks are written in the same flush, so they settle nothing that the
value would not. What replaces what is unchanged: the earlier copy is only left out of reads, by a rule that looks at nothing but the key's current writes.
So no compaction can drop it, and the next write of the key replaces both.

**Tests.** `tests/node/repairs/copies.rs`, each seen to fail before. The first 6,000 stories of `seeded.rs` pass. The file also has a test of
[receipts-missed-a-repairs-facts.md](receipts-missed-a-repairs-facts.md), which story 6320 showed too.

**Cost.** A large value reads its key's writes twice, and needs 64 more bytes of room for each live log. Until the copy is made, all its chunks count among the lost facts. The vault
keeps two numbers for each rescued log. Two copies of one save both count against the quota until their key is written again, and both are in its history.

**What is left.**

- Chunks that 0.6.0 or 0.5.0 wrote name no parents. So a value that is pending at the upgrade, and behind damage before any peer has it, is stored twice. [It counts only once](half-uploaded-film-takes-quota-for-good.md).
- A rescue that is killed notes nothing, and the next one no longer sees the rows that it had deleted. If the damaged save then comes back, one fact can still be reported as lost.
  Noting positions before the commit would hide a real loss instead.

**Given up.** Having the copy name the held chunks, or letting a compaction free them. Either would cure old chunks too. But a value would then rest on, or end, the chunks of
a write that no replica holds, and that may still come back. One wrong survey would drop an acknowledged value's body (see [unseen-is-not-garbage.md](unseen-is-not-garbage.md)).

A second copy that reads hide still uses the quota until its key is written again (`hidden-copy-counts`, found by the tester of these fixes, a model). Nothing replaces it, and a compaction frees only what a settled write has replaced.

## A regression of the first fix

**Found by** the tester of these fixes (a model). A metered phone was killed amid a rescue, and its small saves then waited for an unmetered link (killed-rescue-waits-for-wifi).

**Cause.** A rescue still read the parents of a value's last run, which names none now. A kill leaves that run first in its branch, so the branch no longer seemed to follow
a lost main fact, and the rescue waited for a bulk marker. The order of the copies, and the tracing of their ancestors, missed those parents too.

**Fix.** No bulk marker is needed if the first run's traced ancestors lack a main fact of this phone. For ordering and tracing, a run with writes takes the parents of the chunks before it.
If the lost fact is another device's, or no sound row names its log, a killed rescue can still wait for an unmetered link.

**Tests.** `a_killed_rescue_of_large_values_goes_on_over_a_metered_link` fails without the fix. The order and the tracing were found by reading, and no wrong answer from them is known:
`a_large_value_is_saved_again_after_the_small_one_that_it_replaced` passes either way.
