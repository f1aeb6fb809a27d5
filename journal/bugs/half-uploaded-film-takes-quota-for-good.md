# Chunks without a value took the quota for good

**Found by** the testers of clients and of repairs (models).

**How it showed.** A phone was lost amid the upload of a film. After the recovery the journal had no key, and 12 MB in use that nothing could free.
A value that 0.6.0 had left pending also counted twice, once damage had made it an orphan and it was kept (`old-film-counts-twice`).

**Cause.** Guardians acknowledge chunks one by one, and a compaction finds them only through their write.

**Fix.** A device counts the settled chunks at the end of a log with the orphans, outside the quota, once that log's seat has a base or a later log (`journal/stranded.rs`). Nothing is deleted, so a value whose rest turns up is still whole, and counts again.
Holders need no such rule, since the next saves fit [their device's allotment](../room-for-each-device.md). The chunks still fill their own seat's. So if they alone keep a save of that seat out, it is refused with the advice to replace the key.

**Given up.** Letting a compaction name them. The rest may come as an orphan, or from a backup, and the value would then be lost.

**Tests.** `tests/node/space/stranded.rs`, and `old-film-counts-twice` in tools/cases/upgrades/.

**Cost.** The chunks stay on every disk. Up to one quota of them and of orphans is left out. Holders of 0.8.0 still count them, so saves near the quota can wait for their upgrade.
