# Keeping a value in doubt takes its room again (open)

**Found by** a developer (a model), while reading [a related fix](taking-back-copies-fills-successor.md).

**How it shows.** Three films in doubt fill 57% of a successor. `orphans --keep` takes two, and answers `full` for the third.

**Cause.** Keeping is a new save of the whole value, and the one in doubt counts until a compaction drops it.

**Why it is open.** No cure was built. A save that only named the old chunks would be a new format: devices of 0.8.0 could not read it, and their compactions would drop those chunks. A save past the quota need not fit at the holders.

A second look found no small rule either:

| Cure | Why not |
| --- | --- |
| Count a value in doubt twice from the start | A successor whose values in doubt pass half of the quota could then not be made at all. |
| Drop the value in doubt first | Only a compaction frees its room, and the value would have no copy meanwhile. |

**Way out.** The value stays listed, and `--history` reads it. After a compaction it can be kept.

**Tests.** `known_issue_values_in_doubt_can_all_be_kept_though_they_fill_half_the_quota`, and `a_value_in_doubt_that_did_not_fit_can_be_read_and_is_kept_after_a_compaction` for the way out.
