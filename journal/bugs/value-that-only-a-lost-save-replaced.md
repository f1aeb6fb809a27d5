# A value shows again if only a lost save had replaced it

Known bug K44, found by `fleet hostile --kind buckets --service`, seed 30003951 on 0.8.0.

**The trace.** Device 0 saves a large value V, which stays pending. Device 1 replaces it with L, and its data folder is wiped 7 ms later. It catches up without V, reports L as lost, and writes the key twice more.
Then V arrives, and shows beside those writes.

**Decision.** That is right, and R5 now says so: a lost save replaces nothing unless it turns up. With L gone, V is the key's value again, as it must be if nobody writes the key.
The later writes were made by a device that did not show V, so they are concurrent with it.

**Why no phone can do otherwise.** In a second history, device 1 saves L a moment before it fetches V, and nothing else differs. No user has replaced V there, so hiding it would lose an acknowledged value.
After the wipe the two histories differ only in L's hash, which nobody can open. To tell them apart, the vault would need the parents of each pending write, which has no bound.
Noting them by sitting and key bit would hide values that nobody replaced.

**Fix.** The checker was wrong: see [changed-checks/lost-saves.md](../changed-checks/lost-saves.md).

**Test.** `a_lost_save_replaces_nothing_until_it_turns_up`, which also passes on 0.8.0.
