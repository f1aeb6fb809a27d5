# A revocation went only to relays that had been replaced

Case: revocation-goes-to-old-relays. Found by the tester of the core under load and faults (a model), on 0de4695. 0.6.0 has it too.

**How it showed.** Bob's phone guards Cy, and the relays are later replaced. Bob recovers on a phone that came with other relays. His stolen phone kept its seat with Cy for good.

**Cause.** The note with the revocation named the ward's mailboxes of the day on which it was written. The new phone tried only those and its own list.

**Fix.** A phone writes the note again when the ward's mailboxes change. A phone that was stolen before the change cannot, so a device also tries the relays that a token named
for its own journal. A note's address for a listed relay is now tried too, after the listed one.

**Tests.** `a_note_follows_its_wards_mailboxes_to_new_relays` and `a_note_that_names_only_former_relays_is_taken_to_those_of_the_recovery_link`.

**Cost.** One small save for each ward whose mailboxes change, and one for each ward after the upgrade, which mends stale notes. Each counts among the 1,024 notes of removed phones
that a device reads, oldest first: with 30 wards, that is about 30 changes of each one's mailboxes in a phone's life. The digest in the vault keeps its size, and half of it now stands for the mailboxes.
That half does not count when a removed phone asks whether it has noted a seat, since it can write no more notes.

**What remained (K13).** If the note is stale, the new phone's app has none of the present relays, and Bob's and Cy's journals share no mailbox, nothing names Cy's. Bob must then tell Cy.

These cures for that were argued for 0.9.0, and the last was built.

| Option | Verdict |
| --- | --- |
| Cy fetches revocations from Bob's mailboxes | Only the stolen phone could tell her which journal is Bob's and where it has moved. Each wake would also follow a journal for each guardian of each ward. |
| Bob's guardians carry the revocation | They have the present list, but would learn whom Bob guards, and would dial any address that a thief had noted. |
| Bob's phone asks its own mailbox for the operator's list, and works out Cy's mailboxes from that | The likeliest. Relays already hand the list over. But this phone has no operator's key to check it with, so a bad relay would choose whom it dials. It does not help if Cy has another operator. |

A phone with no operator's key now asks for the list too. It uses one from its own journal's mailboxes for errands alone. Each mailbox's list is kept apart, so a bad one only adds addresses.
A thief's notes could do that already, and that mailbox gets the revocations anyway.

**Tests.** `a_note_that_names_only_former_relays_reaches_a_ward_by_a_list_that_is_handed_over`, and `tools/cases/seats/revocation-follows-unchecked-list.sh`.

**Cost.** Such a phone is sent the list on each connection.

**What is left.** If Cy has moved to relays that neither Bob's app nor his mailboxes list, nothing that his phone can reach names them
(`known_issue_a_note_that_names_only_former_relays_reaches_a_ward_with_other_mailboxes`).
