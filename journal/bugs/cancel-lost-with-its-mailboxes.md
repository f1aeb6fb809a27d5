# A cancel is lost with its mailboxes (open)

Found by `fleet hostile --kind people`, seed 15. It was first taken for a fault of that check, and a model that reviewed the check disagreed.

**How it shows.** A device cancels a deletion, syncs once, and sleeps for the rest of the wait. Every mailbox that it reached is wiped or damaged before
another member wakes. The identity is then deleted (P81). The cancel is never shown as done, but the manual said that one `sync` is enough.

**Cause.** The cancel is then on the sleeping device alone. The guardians hold just what they would hold if nobody had cancelled.

**Why there is no fix.** To keep the identity in the one case, they would have to keep it in the other, and a deletion must end even with no device left (P80).
Waiting again after each lost mailbox only puts that off, and lets a bad relay stop every deletion. `--cancel --wait` ends once a quorum has the cancel.

**Test.** `known_issue_a_cancel_outlasts_the_loss_of_every_mailbox_while_its_device_sleeps`.
