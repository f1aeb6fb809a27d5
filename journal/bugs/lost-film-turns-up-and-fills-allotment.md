# Lost film turns up and fills allotment

**Promise.** R16 "A save that a device accepts fits at the holders". The known row names only a whole-disk snapshot or many devices; this takes a lost data folder and one relay's outage.

**Trigger.** Two films (0.68 quota) reach one relay, which goes down. The phone loses `data/`. `wait` says that they are lost, so she saves them again. The relay comes back.

**Expected.** The new saves are acknowledged. **Came.** The second stays pending, also after `replace-key`. The owner's `sync` exits with 0 and `full: false`. A guardian's exits with 6.

**Cause.** `allotted_bytes` (journal/allotments.rs:25) sums all streams of a seat, and assumes that the device counts all its own facts. It cannot count the lost ones.

**Repeats.** Deterministic. In the control the first films never left the phone.

Found by the tester of people and their phones (a model).

**Open.** Three cures were weighed, and none was built.

| Cure | Why not |
| --- | --- |
| The device counts its lost chunks against its own room. | It cannot know whether they ever left. So it would refuse the film after every such loss, until a quorum had committed a new key. |
| An allotment for each stream | A thief with one seat could then use up the other devices' allotments, and with them the room for the deletes that clear up after him. |
| The keys of one device share their allotments. | That keeps every bound, and would make `replace-key` a way out. The save would still wait until somebody thought of that. |

The case is in known-issues/cases/space/.
