# A call on a stale roster undid another device's change

Cases: stale-change-undoes-change, stale-add-reseats-stolen-device, fresh-link-after-win. Found by the testers of agreement and recovery, and of
the review's suspicions (models), on 6a26ea1.

**How it showed.** A guardian change from a tablet that had not synced put back the guardians and the recovery wait from before the phone's change.
An addition that a laptop had queued seated a stolen tablet again after its removal. And a phone whose request had won, and that was given a
fresher link before it synced, waited for good on the second request.

**Cause.** An operation did not remember what its caller had seen. Only one that had been proposed could lose.

**Fix.** Each operation keeps the length of the chain at the call. `overtaken_by` refuses a guardian change if another phone's has been
committed since, and an addition if another phone has removed that one since. A request is done if the phone's own earlier one began its
generation after the call. The removal of a phone that the device has not heard of now waits for a fetch, where it was refused at once.
An operation that an earlier release queued and never proposed is checked against the whole chain.

**R9** says this now. It only keeps a device from making some proposals. The agreement model (`tests/agreement/model.rs`) checks one epoch with any
set of proposals, so its runs cover it, and the caller is told of the refusal.

**Tests.** `tests/node/phases/overtaken.rs`.

**Cost.** Vault contents 4, with a number for each open operation. A device that adds a phone again without having heard of its removal
must repeat the call.

**Given up.** Marking a queued operation as proposed. It would then lose to the same device's earlier guardian change too.
