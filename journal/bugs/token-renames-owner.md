# An unsigned token changed whose journal a guardian holds

Case: removed-device-relabels-ward. Found by the tester of access and privacy (a model), on 6a26ea1.

**How it showed.** A removed device printed an invitation under the name Mal. Ann's guardians accepted it, listed Ann's journal as Mal's for
good, and their yeses for "Mal's identity" handed over Ann's.

**Cause.** `expect_seat` took the owner's name and the card key from every token. The journal was meant to correct the name, but a device
stated it only after a rename.

**Fix.** A token gives the name only to a phone that has no key in that journal, and the card key only to one that has no seat or no card
key. Every device states the owner's name, so the journal always corrects a token. That also mends a guardian that was relabelled under 0.6.0,
once one of the owner's devices is upgraded. `accept` prints the name that the phone holds.

**Tests.** `tests/node/tokens.rs`.

**Cost.** One more statement, of about 200 bytes, for each device's seat.

**Given up.** Refusing an invitation that names another owner. A guardian whose seat is revoked cannot learn of a rename, so it could never
have been seated again.
