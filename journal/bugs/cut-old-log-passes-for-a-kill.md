# An old log that had lost a confirmed save passed for a kill

- **Found by:** the tester of the relays' fixes (a model).
- **Showed:** the log of an only relay of 0.8.0, 0.9.0 or 1f96463d was cut short amid an acknowledged save. The relay ran on, and was upgraded. A sync then exited with 0 without that save.
- **Cause:** [an earlier fix](killed-old-relay-is-called-damaged.md) took a short record with a later one in its place for never confirmed.
- **Fix:** that is undone. In such a log, all that is no whole record is a loss again.
- **Tests:** `a_record_that_is_cut_short_is_a_loss_even_once_its_relay_has_gone_on`, and the case of this name.
- **Cost:** the earlier bug is open again.
