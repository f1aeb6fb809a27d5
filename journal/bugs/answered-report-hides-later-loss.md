# answered-report-hides-later-loss

**Promise.** P26: "Its owners see `seat_lost`, even for seats taken after the copy". P44.

**Trigger.** A copy of a guardian's home syncs once, and the true phone answers. Later the phone is really put back from a backup that is older than the seat.

**Expected.** `seat_lost`. **Came.** No trouble, and `margin: whole`. Only `silent` could show it, a week later.

**Cause.** `seatings_of` (sync/seatings.rs:33) hides a seat if any report is stored, even an answered one. `disowning` (line 92) also always has version 0, so it could not replace that report.

**Repeats.** Deterministic, and with 0.8.0 too. The control has no earlier copy. `WAY=late`, a backup that has the seat, passes.

**Cure to try.** Use `unreported_version` there, and hand that version out with the seating.

Found by the tester of people and their phones (a model).

**Fix.** Whoever answers a `Seek` also names a seat whose report has been answered, with the version that a new one needs (`FoundAgain`).

**Test.** `everyone_sees_who_has_the_last_word_though_the_copy_is_from_before_the_seat`.

**Cost.** One more kind of hint, which 0.8.0 skips. So the phone and one of its peers need this release.
