# A guardian change waited for good, and a cancelled one kept its newcomers' access

Known bug K22 and the suspicion L8. Found by reading, and shown by the tests below.

**K22.** A change whose newcomer never woke held up all later operations until the owner cancelled it. The device now withdraws it, naming the newcomer, after 30 days of steady time, or after 7 if an operation waits behind it.
Test: `a_change_whose_newcomer_never_wakes_is_refused_in_time`. A newcomer that sleeps for longer needs a new invitation. Vault contents 4 has a field for the time.

**L8.** The guardians of a proposed change may read the journal, and a cancelled change stayed proposed until the next commit. A device with no open operation now ends that epoch with a rotation.
It asks for no yes while a rotation of its own is open. Test: `the_newcomer_of_a_cancelled_change_gets_no_more_facts`. It costs one commit.
