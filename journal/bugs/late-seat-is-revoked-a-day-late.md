# A seat that appeared over 60 days after the removal counted for a day

A known issue of 0.8.0, with a test that was expected to fail.

**How it showed.** A ward founded her identity with a stolen phone's acceptance, and stayed offline until day 70. The phone's seat then counted although its owner synced.

**Cause.** After 60 days a device delivered revocations only once a day.

**Fix.** It delivers them in each wake, for good. The count of days is gone, and its bytes in the vault only say whether there is anything to deliver.

**Test.** `a_seat_that_appears_over_60_days_after_the_removal_is_revoked_in_the_next_wake`.

**Cost.** None for a save. Someone who has removed a phone pays in every wake what they paid once a day: one statement to each mailbox of each of that phone's wards.
A mailbox with no link takes a connection, and a silent address can add 5 s to the wake.

**Given up.** Refusing old acceptances. A genesis is signed offline, and nobody can tell later when that was.
