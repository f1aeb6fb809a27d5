# A third device copies an edit behind the old value

**Found by** the tester of successors (a model). 0.8.0 passes, since it ended a copy for any pending write, [even a thief's](stale-device-ends-copy-for-an-orphan.md).

**Promise.** R20, as in half-full-successor-answers-replaced-value, of which this is the twin.

**How it showed.** a copies pin=old. b, which never joins, puts pin=new; a and c hear it. c joins and copies unasked. has_uncopied is false on both, and abandon --former passes. The key has two values, and `get --json` and `export` prefer old. succession.md says that the old copy stays beside it, but not that it wins.

**Cause.** Only a pass that the owner had asked for took a copy back, and only its own phone's. The new copy then went into a side stream, with fewer ancestors.

**Fix.** A pass that copies another phone's pending put takes back the copies of what that put has replaced, whoever made them.

**Tried.** Doing that always failed `a_device_that_has_missed_a_removal_ends_no_copy_for_the_thief`: the owner's PIN became an orphan, and only the thief's showed. So another device's copy stays if this one lacks a former commit that the successor's genesis names.
**That much is open.** The device cannot tell whether that commit removed the put's phone. Both values show, the old one first. Its test is `known_issue_a_joiner_that_has_missed_a_commit_takes_back_the_founders_copy`.

**Tests.** `a_joiner_that_copies_anothers_edit_takes_back_the_founders_copy` and `a_joiner_with_no_room_for_that_keeps_the_former_identity_and_copies_no_more_unasked`.

**Cost.** The old value takes its room twice until a compaction. If a thief is removed only after the first `succeed`, or never, a joiner that takes his put for pending makes an orphan of the value that it hides. `orphans --keep` brings that back.

**Since 0.10.0.** The edit becomes an orphan, since [only firm writes are copied](../firm-writes.md).
