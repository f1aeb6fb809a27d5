# A guardian change dropped a cancel that was two keys old

[Consent](../destroy-only-on-consent.md) has since replaced this fix.

Found by the model check of objections (`journal/tests/models/objections.rs`). Not shown on the real programs.

**How it showed.** A device cancelled and then replaced its key twice. A replica got both commits, but no word of either new key. A guardian change won, and a wait
that began after both keys was not held back.

**Cause.** A guardian change kept the objections of a device's present and last key only.

**Fix (R17).** Replicas keep the objections of the last 64 seats ([guardian-change-sheds-cancel.md](guardian-change-sheds-cancel.md)), and go by a device's newest key that has spoken. If the search for
that key ends at one whose word is not kept, every wait is held back until the device speaks. Once an identity has had more than 64 seats, each new key speaks unasked.

**Model check.** `no_guardian_change_takes_an_earlier_keys_objection_with_it` is the former expected failure, now with no order spared.

**Cost.** A device that has had three keys, whose last two never spoke, and that has slept while 64 seats were given, holds every wait back until it wakes or is removed.

## A first fix kept a deletion from ending

Case deletion-waits-for-lost-new-key, found by the tester who checks a record of requests (a model).

The first fix held back every wait from before a silent device's newest key, if any earlier key was of a past generation. So a deletion that nobody opposed never ended, if its
device replaced its key a second time and was then lost (P80). Now only what 0.6.0 has dropped can be missing, and its objections named only waits that their key had seen. So only the waits
from before that old key left are held back. Test: `a_silent_new_key_holds_back_no_wait_that_only_keys_whose_word_is_kept_have_seen`.
