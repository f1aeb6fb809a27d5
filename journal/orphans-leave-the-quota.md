# Orphans count against the reserve

**Decision:** up to one quota of orphans do not count against the quota, once a settled base follows the end of their seat. The reserve grows to match (R16).

## The problem

No compaction can name a fact that never settles. So a removed device's film that had reached a relay took its room for good, even after it was discarded.
[orphans-fill-the-quota.md](bugs/orphans-fill-the-quota.md) has the attempt to free such facts, and why that failed.

## Options

| Option | Verdict |
| --- | --- |
| Free them | It needs heads that are carried like acknowledged facts without being so. Tried before, and given up. |
| Leave all of them out of the count | A thief makes orphans at will, by adding and removing seats. |
| **Leave one quota out** | Chosen. It frees no disk, but the owner has her whole quota again. |

Each source may now hold one more quota of a thief's facts, and a take-over needs them all. So the reserve grows by 11 quotas, from a journal's first removal on.
`models/room.rs` has a thief fill every source in that way. A replica takes it all, and fails to without that growth. The search with bases as well did not end
in four minutes, so the model leaves their share out.

A replica weighs each orphaned run once, and keeps the sums in a row. A summary has no new field, so no stored row needs converting.

## An idle wake read all former orphans

A device looked through its earlier seats' unsettled facts for one orphan, and remembered only in memory that there was none. With 20,000 facts that was 8 MiB
in each wake. A row now says how far each log has none, for the present epoch.
