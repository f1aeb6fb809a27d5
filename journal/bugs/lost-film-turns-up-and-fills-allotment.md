# Lost film turns up and fills allotment

**Promise.** R16 "A save that a device accepts fits at the holders". The known row names only a whole-disk snapshot or many devices; this takes a lost data folder and one relay's outage.

**Trigger.** Two films (0.68 quota) reach one relay, which goes down. The phone loses `data/`. `wait` says that they are lost, so she saves them again. The relay comes back.

**Expected.** The new saves are acknowledged. **Came.** The second stays pending, also after `replace-key`. The owner's `sync` exits with 0 and `full: false`. A guardian's exits with 6.

**Cause.** `allotted_bytes` (journal/allotments.rs:25) sums all streams of a seat, and assumes that the device counts all its own facts. It cannot count the lost ones.

**Repeats.** Deterministic. In the control the first films never left the phone.

Found by the tester of people and their phones (a model).

**Fixed** by [a quota for each writer](../a-quota-for-each-writer.md), which is the last of these four cures with its flaw mended. The rest of this page is from before that.

| Cure | Why not |
| --- | --- |
| The device counts its lost chunks against its own room. | It cannot know whether they ever left. So it would refuse the film after every such loss, until a quorum had committed a new key. |
| An allotment for each stream | A thief with one seat could then use up the other devices' allotments, and with them the room for the deletes that clear up after him. |
| The keys of one device share their allotments. | That keeps every bound, and would make `replace-key` a way out. The save would still wait until somebody thought of that, and it has the next one's flaw. |
| One more allotment for a seat with a second stream or a fork | A thief could then leave 9/4 of a quota of orphans from one seat. Only one quota of them leaves the count, and no compaction frees the rest, so the journal would be full for good. A second loss would pass it anyway. |

A device cannot tell a lost save that never left from one on a relay that is down, and holders must have a bound. So it either refuses saves that would fit, or accepts some that wait.

**Way out.** Delete some of that device's large values, and compact. Saving a film again under its old key has already replaced the first. `a_save_past_its_allotment_is_acknowledged_once_a_compaction_has_freed_a_deleted_value` shows that, with and without a new key.

**The same after a snapshot.** `known_issue_both_forks_of_a_snapshot_fit_though_they_pass_its_allotment`. The fork costs the device its seat. Once it is added again, the save is a listed orphan.

**With eight devices.** All allotments stop at 9 quotas, and eight devices can accept 9.5 with their deletes: `known_issue_all_that_eight_offline_devices_accept_is_acknowledged`. A higher bound would be a thief's too.
Eight devices that each filled a quota of 20 KB with empty values, and deleted nothing, had all of them acknowledged.

The case is in tools/cases/space/.
