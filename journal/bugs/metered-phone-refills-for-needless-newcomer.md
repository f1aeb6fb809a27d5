# A metered phone refills both mailboxes for a newcomer that needs nothing

**Found by** the tester of refills (a model). **Open.** Its case is `known-issues/cases/refills/metered-phone-refills-for-needless-newcomer.sh`.

**Regression of 94ec3a63.** 283a4fe1 passes. **Promise.** P118.

**Trigger.** A guardian change is proposed, and its newcomer copies the whole journal. All five decline. 35 days later the relays are wiped, and a guardian wakes on a metered link.

**Expected.** The settled film waits. **Came.** It uploads all large values, and to both relays. The owner's metered phone does the same, also while the change merely awaits its yeses.

**Cause.** sync/chunks.rs `lacks_a_copy` is true for any stored proposal with a newcomer, even one that has confirmed its copy, and `poll().is_open()` stays true after the noes. So this lasts until the next commit.

**Repeats.** 4 of 4 in its variants. The control has no change.

**Cure to try.** Count only a newcomer that has not yet given its word on that proposal.
