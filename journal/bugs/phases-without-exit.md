# Phases with no way out

Cases: declined-recovery-traps-phone, resigned-friend-cannot-recover, accepted-twice-never-removed, replaced-phone-says-recovered. Found by the
testers of agreement and recovery, and of earlier leads (models), on 6a26ea1.

| How it showed | Cause | Fix |
| --- | --- | --- |
| After five declines, `cancel`, `abandon` and `accept` each pointed to another, and all were refused. | A request was held to end only by a commit. | `cancel` ends it on the phone, as for any operation, and keeps its key, so a request that still wins leaves a working device. `abandon` works in every phase but `active`. |
| A recovery onto a friend that had resigned stayed at "0 of 3". | The roster still named the phone, so the proposal was never valid, and nothing said so. | `check_not_holder` refuses it, in `recover` if the phone holds that roster, and else when it has fetched it. |
| A device that had accepted twice was `invited` after its removal, and its reads `busy`. | Any unused key counted as waiting for a seat. | A key from before the last removal does not. It is kept all the same: the owner may have queued the removal and the addition together. |
| `recover` said "Recovered" on a phone that had been removed since. | It looked only at the operation. | It looks at the phase and the devices too. |

**Tests.** `tests/node/phases.rs`, and `a_phone_that_was_replaced_does_not_say_that_it_has_recovered` in the program's tests.

**Cost.** `abandon` on a phone whose request has won, or on the only device while it catches up, leaves an identity that needs a recovery.
No acknowledged data is lost.

**Given up.** Ending a request by itself after too many declines, since a guardian can still change a decline to a yes.

**Also** abandon-leaves-waiter: giving up an identity emitted no event, so a wait for one of its saves went on. It now emits `Changed`.

**What the fix broke.** The tester of seats (a model) cancelled a request and asked again. The first won, and the phone was told that it had
lost (cancelled-request-wins-says-lost). A request is now done if any recovery has seated the phone since it was made
(`a_second_request_is_done_if_the_cancelled_first_one_wins`).
