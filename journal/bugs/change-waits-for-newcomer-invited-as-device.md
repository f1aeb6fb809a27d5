# change-waits-for-newcomer-invited-as-device

Found by the tester of agreement (a model).

**How it showed.** A newcomer dropped its guardian's seat, and accepted an invitation as a device. The guardian change that named it waited for 30 days.

**Cause.** Only a holder's record, or one that had let go, said that it lacked a proposed seat's key. The acceptance made the record a device's.

**Fix.** One rule: a phone that erases a key which it has given out looks for that seat for 30 days, and disowns it. That goes on while the phone tries to be a device.

**The same mistake elsewhere.** The walk in `phases/orders.rs` found these, and the rule covers them:

- The change also waited if the newcomer asked to recover, or accepted as a friend and resigned again.
- A phone accepted a device's seat, and then abandoned it or took up another identity. The owner added it, and listed it with no trouble. She now sees `seat_lost`.

**Tests.** `no_change_waits_for_a_newcomer_that_has_dropped_its_seat_whatever_it_does_next` and `the_owner_is_told_of_a_device_that_gave_up_its_seat_before_it_got_it`.

**Cost.** For 30 days after it abandons a seat, or resigns as a friend before it is seated, a phone asks that journal's mailboxes one question in each wake.
