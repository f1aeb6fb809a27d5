# refused-recovery-revokes-guardians-seat

Found by the tester of agreement (a model).

**How it showed.** A guardian deleted his own identity, and then tried to recover another with an old link. That was refused, and his phone revoked its seat as a guardian.

**Cause.** A phone that leaves its own journal revokes the seats that it has noted there. The refused request's record left, and the marks of the notes were those of the deleted identity.

**Fix.** A record that leaves, and none of whose keys ever had a seat, clears those marks: nobody has removed that phone.
Clearing them whenever a phone takes up another identity is simpler. But a phone that is seated there, and removed before its first note, would then keep its seats.

**Test.** `a_refused_recovery_revokes_no_seat_that_an_earlier_identity_had_noted`.

**Cost.** None.
