# A guardian change waited for good, and a cancelled one kept its newcomers' access

Known bug K22, the suspicion L8, and the way out of known bug K4. Found by reading, and shown by the tests below.

**K22.** A change whose newcomer never woke held up all later operations until the owner cancelled it. The device now withdraws it, naming the newcomer, after 30 days of steady time, or after 7 if an operation waits behind it.
Test: `a_change_whose_newcomer_never_wakes_is_refused_in_time`. A newcomer that sleeps for longer needs a new invitation. Vault contents 4 has a field for the time.

**L8.** The guardians of a proposed change may read the journal, and a cancelled change stayed proposed until the next commit. A device with no open operation now ends that epoch with a rotation.
It asks for no yes while a rotation of its own is open. Test: `the_newcomer_of_a_cancelled_change_gets_no_more_facts`. It costs one commit.

**K4.** In a full journal, a recovery's base may name facts that only a since-lost guardian had, and for which the others have no room. A second recovery works. The phone can `abandon` the first and ask again, and `recover` now says so.
Test: `a_phone_whose_base_no_longer_fits_anywhere_can_ask_to_recover_again`. The first recovery still does not end by itself. Letting the new device use the guardians' reserve would let a thief who has won one recovery fill it for the next.
