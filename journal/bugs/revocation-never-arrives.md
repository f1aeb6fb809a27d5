# A stolen phone's revocation never arrived, or came too late

Found by the tester of the core (a model), on 6a26ea1. In the first three, a thief with the stolen phone and two fooled guardians recovered a ward.

| Case | How it showed | Cause | Fix |
| --- | --- | --- | --- |
| revocation-before-seat-is-dropped | The ward used the phone's acceptance 31 days after its removal, and the seat counted. | Delivery ended after 30 days online, and a replica keeps no revocation of a seat that it does not know. | After those days, it goes on once a day for good. |
| online-device-revokes-once-a-day (L10) | Under `serve`, a wiped mailbox or a seat given later that day got none. | Only going offline began a new round. | So does each `sync`, and each 10 minutes. |
| old-notes-crowd-out-revocations | One thief's 1,050 acceptances kept out the revocations of every later removal. | One bound, filled from the oldest device. | Past the bound, the device with the most loses its latest (`Rationed`). |
| revoked-receipt-acknowledges | The stolen phone refilled a wiped mailbox, got a new save from it, and gave its receipt. | A device sent its pending saves a round trip before the revocation. | The journal's revocations go ahead of them. |

**Tests.** The last three in `tests/node/revocations.rs`, and that of `Rationed`. The test that delivery ends after 30 days asked for the
first of these bugs. It now requires a delivery in each wake of those days, and in exactly one wake of each later day.

**Cost.** Once a day, a device sends about 150 bytes to each mailbox of each ward of a removed phone. While a guardian is revoked and not yet
replaced, each upload carries 100 bytes more.

**Later.** [Errands](../errands.md) replaced `Rationed`, and delivery in each wake now lasts 60 days.

**Open,** until [a later fix](late-seat-is-revoked-a-day-late.md). A seat that reaches the ward's mailboxes over 60 days after the removal counts until the next daily delivery. That takes a genesis that stays offline, or yeses that come, over 30 days after
the acceptance was used. Only the removed phone's owner knows of the removal, and cannot read the ward's journal. Left to try: having replicas keep the revocation of a seat that is only proposed.

**Missed at first.** A device looked only at removals since it had joined (later-device-never-revokes, found by the tester of seats, a model). It now
looks at all (`a_device_that_is_added_after_a_removal_delivers_its_revocations_too`).

## Two more, found by reading

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| A stolen phone counted again at a guardian that had lost its data folder, if the mailboxes were wiped too. | Only the store had the revocation. | Each member's vault keeps it until the seat has left, and puts it back. | `a_revocation_outlives_a_guardians_data_folder_and_the_mailboxes` |
| A removed phone that had accepted another seat as a device did not revoke its own seats as a holder. | Only retiring did that, and it must keep the unused key. | Hearing of the removal is enough. | `a_removed_phone_gives_up_its_seats_though_it_has_accepted_another_as_a_device` |

The first costs about 100 bytes of vault for each revoked holder. In the second, a journal whose invitation the phone accepted after the unused key, and has not noted, is left alone:
that seat may be meant for the time after it is added again.
