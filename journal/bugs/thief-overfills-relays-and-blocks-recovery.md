# A thief alone blocked a recovery by overfilling the mailboxes

Found by the tester of agreement (a model).

**How it showed.** A thief with the unchanged program added seven phones, and saved 8.8 quotas through the relays. He put their data folders back, and gave the guardians 8.8 others while the relays were down.
The owner's recovery committed, which removed every device, and then stood still for good.

**Cause.** Allotments let each replica take 9 quotas on a device's word. A phone's reserve had grown with them, and a relay's bound of 12 quotas had not. So a mailbox had 3 left for the 9 that the closings named.
The model of room checked phones, and twins among themselves, but never a relay that takes from guardians.

**Fix.** A relay has the reserve of a phone for the facts that closings name, and for a recovery's own rooms. Facts that only receipts wait for stop at 12 quotas as before.

**Tests.** `space::thefts` and `a_relay_has_room_for_what_a_thief_has_given_each_guardian`. The cases are `thief-overfills-relays-and-blocks-recovery`, and `thief-overfills-cell-and-blocks-recovery` with seven fills.

**Cost.** An identity whose guardians close on that much can take 37 GiB of a relay, where it was 3.25, or 9.75 in a cell. Nothing less will do while a cell forgets no facts: nine guardians can each have vouched for 9 quotas that no other has.
