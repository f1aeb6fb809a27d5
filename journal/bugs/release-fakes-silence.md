# A release made a device reject sound proofs

Case: release-fakes-silence. Found by the tester of months and years (a model).

**How it showed.** Right after a sync, a device that wakes every 8 days showed all five guardians as `silent`.

**Cause.** A proof leaves out the bodies that are released when it is made, and the check those that are released when it is checked.

**Fix.** A challenge names no fact that a waiting compaction names. For a challenge that is older than the compaction, guardians answer again after the release.

**Test.** `a_release_spoils_no_proof_whether_the_device_proposed_it_or_slept_through_it`.

**Cost.** The daily challenge reads the compactions that wait, and may sample fewer than 8 facts.
