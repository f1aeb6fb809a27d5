# `delete-account --final` on a second device was done before its consent had left

Suspected by a reader of 0.8.0 (a model), and shown by its fixer (a model) on real nodes in memory.

**How it showed.** The operation was done, and the phone was put away. After 30 days the identity was still there, and the guardians were asked.

**Cause.** The device reported it done in the flush that signed the consent.

**Fix.** It signs the consent, asks its peers again, and is done once one is level with it.

**Test.** `a_second_devices_final_deletion_is_done_only_once_its_consent_has_left`. **Cost.** One more comparison for that command, and none for a save.
