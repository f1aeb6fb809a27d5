# Metered members never gave a needed guardian its copy

**Found by** the tester of the clients (a model).

**How it showed.** One of three waking guardians had lost its folder, and the mailboxes were wiped. A note and a rotation stalled while the others were metered.

**Cause.** A metered phone gave settled chunks only for a recovery.

**Fix.** It also gives them while a guardian says `Behind`, once an agreement is open or a small save has been pending for a day. That guardian would fetch them over a metered link on the same terms.

**Cost.** The whole journal can cross a metered link, for an agreement even if the other guardians would have been enough. A note alone waits for a day.

**Test.** `metered_phones_give_a_guardian_its_copy_for_an_agreement`, and the test after it.
