# A thief who is left alone for 90 days destroys data (K2, open)

Known before 0.6.0's testers. Case: `known-issues/cases/lost-data/unwatched-thief-destroys-data.sh`.

**How it shows.** A thief deletes a value on the only device, and keeps that phone online. The compaction that needs no yes is released after 90
days, and a later recovery finds the value in no history.

**Why no fix keeps the promises.** Guardians hold only ciphertext, signed by a seated device. Everything that they see is the same as when the owner
deletes the value, and then the space must come back unasked within 118 days. So a rule that keeps the thief's victim keeps the owner's garbage too.
Asking for yeses before each release was 0.5.0's rule, and stopped ordinary people's saves at the quota.

**Narrowed.** Any other device that wakes, a removal and a recovery each stop it: see [silence-was-consent.md](silence-was-consent.md).
