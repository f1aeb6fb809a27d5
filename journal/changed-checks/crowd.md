# A save that waits for its keys, in the service's fault tests

`tests/service/crowd.rs` required that no save ever answers `busy`. That contradicts R5, which orders `busy` while a device holds facts that it cannot decrypt, and
`a_wake_that_ends_before_the_keys_have_come_takes_no_value_away`, which requires it. The crowd rotates, so [it met that now and then](../bugs/facts-before-their-keys.md).

Such a save is now played again on the same phone, under the load, until it is taken. It counts as unanswered until the repeat is acknowledged, within the same limits of time. This holds only for a put or delete that waited for keys,
in an identity that had proposed a rotation. Any other `busy` or refusal still fails the test, and `check_history.py` still requires that nothing of the first try was stored.

**It is looser in one respect:** it no longer notices facts that overtake their keys. `no_save_under_a_new_key_overtakes_its_key_shares_and_keeps_a_device_from_saving` checks that for pushes,
and the known issue's test shows it for answers.
