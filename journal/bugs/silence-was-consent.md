# Silence counted as consent to destroy

Cases: cancel-says-no-deletion, objection-does-not-stop-deletion, new-key-drops-cancel, full-chain-refuses-cancel, housekeeping-cancels-deletion,
sleeping-objection-blocks-release and metered-device-skips-check. Found by the testers of months and years and of the review's suspicions (models).
The review (a model) suspected two more: a thief ends another device's seat by claiming its phone, or keeps it from checking with a fact under a future key.

**How it showed.** An identity was erased, or its history dropped, although the owner had cancelled or objected.

**Cause.** Guardians went ahead unless they held one kind of objection, which a device made only in a wake after the commit, and which went with its seat.
The cancel was judged on the phone's own chain, and counted against the room for rotations.

**Fix.** `Journal::opposition` is the one place that says what speaks against a wait. Guardians hold back for it, and devices cancel. This changes R17 and R18.

| What | Effect |
| --- | --- |
| An objection to a wait, or to the question that began it | Holds all waits. Any device then cancels. |
| A device's *doubt*: it has not checked a compaction yet, or the check failed | Holds that release and later ones, but no deletion. Devices cancel 14 days after the wait's end. |
| A device has replaced its key, and the new key has not spoken | The old key's statement counts. If replicas no longer keep that, the earlier waits are held. |
| One device has ended another's seat by seating its phone anew | Holds the earlier waits for good. Any device cancels. |

A cancel is queued whatever the phone knows, also while it catches up, and always ends in a commit. Until a cancellation with its nonce has won, it stands against
every wait, and any device proposes that. A cancellation is exempt from the chain's room while anything waits. Cancelling one's own `Delete` or `Compact` objects to it.
A device makes no cancellation of its own while a deletion waits: its doubt is enough. One that cannot check fetches what it needs in the last 30 days, also on a metered link.

**Argument.** The new rules only make guardians approve less, so agreement is untouched. No commit means anything new, so 0.6.0's chains release and cancel what they did.
A cancellation with nothing waiting is now admitted, and acts as a rotation. A seat ends in three ways. A removal or recovery cancels a deletion and prolongs a compaction, as before.
After a new key the same vault has the objections, and guardians go by the old key's until it speaks. After another's `SeatDevice` they wait for good.

**Model check.** `journal/tests/models/objections.rs` takes a production replica through every order of five steps, out of the start of a wait, objecting in both ways, cancelling, a new key, speaking,
a thief's `SeatDevice` and a rotation. An objection is never lost, and a wait that nobody opposes is not held. The model of deletion passes with the new admission.

**Tests.** `tests/node/cancels.rs`, and `a_device_that_a_thiefs_fact_keeps_from_checking_holds_the_release_back`.

**Cost.** A cancel with nothing waiting is a commit, where it was `invalid`. A device that doubts and then sleeps for 104 days costs one more wait.
A device that is always metered fetches large values once a compaction has waited 60 days. Adding a device again that still has its seat cancels all waits.

**What the first fix got wrong.** The tester of reads, compaction and cancels (a model) found three faults in it, each now a test in `cancels.rs`. A cancel named only the next
epoch, so through a wiped relay it missed a later deletion (cancel-misses-later-epoch). A new key that never spoke held a deletion for good (new-key-stalls-deletion).
A device that was catching up on a metered link doubted for good, and never fetched (metered-catch-up-blocks-release).
The hostile simulator found a fourth (`deletes`, seeds 81000024 and 81000254): a cancel beat another device's open `Delete`, which that device then proposed again.
Such an operation is now refused if a cancel of the owner's has won since it was queued.

**What was still wrong.** The tester of clients (a model) then found these on 679b7ad, and the tester of cancels and restores the last three on 0620dd1. Each has a test in `cancels.rs` that failed before its fix, and the model,
which had never replaced a key before the wait began, fails on the old rule for the first.

| Case | Cause | Fix |
| --- | --- | --- |
| new-key-sheds-cancel, cancel-by-old-key-ignored | An old key's word counted only if it was replaced during the wait. | A silent device is followed back to the last key that spoke, however long ago. A new key speaks once anyone has. |
| readded-phone-drops-cancel | A cancel ended with the removed seat in which it was queued. | It stays, as a rotation does. A thief's can cost the owner one more request. |
| rotation-sheds-objection | An objection names a question, and any commit lets the proposer ask under a new code. | `object` to a deletion or compaction queues a cancel too. That costs a commit, and restarts the waits of compactions. |
| done-cancel-cancels-again | A phone looked for its cancel only in the epoch in which it had proposed it. | `Journal::cancelled_in` is the one test, from the epoch in which the cancel was made. |
| own-cancel-shields-deletion | A phone's own cancel hid every earlier one from the requests behind it. | It hides only itself. |
| objection-delays-removal (caused by the third row) | Cancels and removals had one rank in the queue, so a thief's removal waited behind the cancel. | A removal goes first. The cancel holds meanwhile, as an objection. |
| second-cancel-comes-back | Other devices carry out only a phone's last cancel, so it made the earlier one again. | A cancel is also done once a later one of its phone has won. |
| removal-sheds-cancel | A cancel goes with its seat, and the deletion was proposed again after the removal. | A removal ends a proposed deletion, as it ends one that waits. It can be asked for again. |

**Across a guardian change,** a cancel by an old key was still lost, and the identity was deleted. A reviewer (a model) suspected it. Replicas kept an old key's objections only for its generation,
and held only the waits from before the new key in their place. Now they also keep those of each device's last key but one, in any generation (`Journal::hears_former`). That is enough, since a
device must hear of one new key before it asks for the next, and speaks with it at once. It costs at most one statement for each device. The tests are `a_cancel_by_an_old_key_holds_across_a_guardian_change`,
and in the model `a_cancel_by_the_last_key_outlasts_guardian_changes_and_no_older_key_is_heard`, which tries every order of a new key, a wait, the cancel and two changes.

upgrade-refuses-queued-deletion is left as it is. 0.6.0 did not record what a phone knew when it queued a deletion, so any cancel may have come later, and in doubt nothing is
destroyed. The refusal is shown, the request can be made again, and the changelog lists it among the upgrade steps.

**Given up.** Letting `SeatDevice` cancel in the chain: a new
replica would then skip releases that 0.6.0 made.
