# A cancel that might be too late exited with 0

A known issue of 0.8.0.

**How it showed.** `delete-account --cancel` succeeded after the device's own consent, with only a warning. After an upgrade from 0.7.0 there was no warning either, unless the device had itself counted the wait out.

**Cause.** A consent or an approval that has left cannot be called back: the guardians who act on it need never hear from the device again. No rule can cure that, so the command must not claim success.

**Fix.** Such a `--cancel`, `object` or `operations cancel` queues the cancel and answers `busy`. The conversion of a vault of 0.7.0 or earlier presumes consent to every wait up to the device's next fetch.

**Tests.** `a_cancel_after_a_final_deletion_warns_and_fails_sync_until_it_is_done` and `a_cancel_is_late_on_a_device_that_has_not_fetched_since_guardians_needed_no_consent`.

**Cost.** None for a save.

**Left.** The cancel can still lose (`known_issue_a_cancel_after_its_devices_own_consent_holds_though_it_is_lost`). A vault that 0.8.0 has converted does not say which waits began under 0.7.0.

Take two histories in which the device's consent has reached the guardians. In one, the app is then removed, and the deletion must end. In the other, the owner cancels, and no message of hers gets through.
The guardians and the mailboxes hold the same in both. No cure was built.
