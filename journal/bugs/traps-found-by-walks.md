# Traps that a search over a phone's steps found

`every_walk_has_a_way_out` (`tests/node/phases/walks.rs`) lets a phone accept, resign, ask to recover, cancel, abandon, sleep and be restored in any order, while
people approve, decline and object. The phone must then become a device or a guardian, recover, or start over. It reaches every phase but `halted`.
A tester (a model) had suspected the first and the last of these, and the search found the others.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| A restored phone with an unused acceptance and no seat stayed `catching_up`. Each `sync` exited with 5. | It waited for facts that nobody gives to a phone without a seat. | Such a phone is `invited` or `removed`, lacks nothing in a wake, and may ask to recover. It is still behind, so it shows nothing, and catches up if it gets the seat. | `a_restored_phone_whose_acceptance_is_never_used_does_not_wait_for_data` |
| A newcomer whose guardian change was declined, and whose data folder was then lost, could never resign. | Leaving waited for the commits that it had once held. | It leaves after its notice, if its peers say that it has no seat. | The same |
| After `abandon`, accepting again was refused with "this phone no longer has that seat", until the owner's next commit. | Accepting twice gives the same seat, whose key had been dropped. | It makes a new seat. | `a_phone_that_has_abandoned_an_invitation_can_accept_it_again` |
| A guardian accepted again and resigned. The owner was told that it had lost the key. | One statement says both. | The refusal names both causes. | `a_guardian_that_accepts_again_and_resigns_is_not_said_to_have_lost_its_key` |

**Cost.** None.

**Left as it is.** A phone that has accepted a guardian's seat can become a device of the same identity only after its 30 days' notice, since it may have been seated.
A draft whose vault was copied back fails each `sync` until it is abandoned ([fixed later](copied-draft-failed-each-sync.md)). The phone cannot know whether
it founded the identity after the copy was made, so it must ask. And a relay's `Denied` does not tell a draft from an identity whose mailbox was lost.
