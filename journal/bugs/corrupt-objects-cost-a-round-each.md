# corrupt-objects-cost-a-round-each

- **Promise:** P264, P176. Nothing is lost.
- **Trigger and result:** Objects that are emptied or zeroed in the bucket are found and refilled one for each round of wakes, so a recovery of 30 MB (8 objects) takes 10 rounds of all five guardians, against 3 if the same objects are deleted.
- **Cause:** `crates/kinfold-core/src/relay/objects/haul.rs:54`. A reader finds only the first bad object, and the inventory compares only names. ZEROS=1 keeps the sizes.
- **Repeats:** 2 of 2. The control passes.
- **Cure to try:** After one bad body, have the haul check the hashes of all of that journal's objects.
With three guardians online throughout, the recovery takes 78 s, against 1 s for deleted objects.

Found by the tester of connectors (a model).

**Fix.** If a newly lost object is listed, the haul reads and checks the journal's others.

**Test.** `one_read_of_a_rotten_object_has_all_such_objects_refilled`.

**Cost.** That journal is read once from the bucket, before any member is asked.
