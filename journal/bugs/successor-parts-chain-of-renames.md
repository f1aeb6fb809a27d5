# A successor copied a chain of renames key by key, and so a batch with a value in doubt

**Found by** the tester of the carry-over (a model). The second by reading.

**How it showed.** After 300 renames that each took the name which the last had freed, some were acknowledged without the rest. If one put of a batch was in doubt, its album was acknowledged without its photo.

**Cause.** A rename needed the later value of its old name, so the whole chain was one group, and no run held that. A group with a value in doubt counted as one that no run could make safe.

**Fix.** If no run holds a group, a rename needs only the end of its old name, and the later value follows in its own batch. That is allowed only where batches have moved all that the key ends.
Splitting always was rejected, since a single run shows no states in between. A value in doubt is set aside first, and the rest of its batch follows that as one run.

**Tests.** `renames_are_copied_whole_though_each_of_hundreds_takes_the_name_that_the_last_has_freed` and `the_rest_of_a_batch_is_copied_whole_behind_its_value_in_doubt`.

**Cost.** One more end for each such key.

**Left.** A group is still parted if a key has doubts of an earlier succession or another device's pending ones, or if no side stream is free. None of these has a test.
A tester (a model) found that a chain is also still parted if each rename saves an index, refills the old name or closes a ring: each batch needs the last one, so the split leaves one group. A new seat does not split at all, and leaves over 512 tied keys as orphans.

**A chain with an index.** These cures were worked through on paper, and none was built.

| Cure | Why not |
| --- | --- |
| Split the index too, so that it follows all renames | Renames then show without their index, which is a part of a batch again. |
| Copy each batch with the index that it saved | A compaction may have dropped those versions. If not, replaced values would show, and be copies that nothing has listed as ended yet. |
| A longer run | Peers refuse one of over 1,024 facts, so that only moves the bound. |
| Several runs in the bulk lane | It passes the test, whose guardians are metered, but a wake that is cut short still acknowledges the first runs alone. |

Once the earlier indexes are dropped, only two states are whole: before the chain and after it. They differ in more keys than a run holds, and a receipt may end after any run. So a cure needs a write that shows only with a later run, which is a new format.
