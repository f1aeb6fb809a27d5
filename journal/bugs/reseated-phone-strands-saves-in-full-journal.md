# One repeat that does not fit holds up all later ones

**Found by** the tester who checks the clients' record (a model). **Open.** **Promises.** P50, P67, P85.

**How it shows.** A tablet accepts a new seat, and while offline saves a photo, a note and a delete. Another device's film leaves no room for the photo. None of the three is repeated, and `wait` blames the guardians.
Nothing is lost: they are listed as orphans, and each wake tries again. 0.8.0 does the same.

**Cause.** `save_orphans` stops at the first save that fails.

**Cures.** Neither was built, for want of time to test it.

| Cure | Risk |
| --- | --- |
| Go on after `Full`. | A later delete would be acknowledged without the save before it, which may be the same value under a new key. |
| Let repeats use the new seat's allotment. | It changes R16, and holders of 0.8.0 must take the result. |

**Test.** `known-issues/cases/space/reseated-phone-strands-saves-in-full-journal.sh`.
