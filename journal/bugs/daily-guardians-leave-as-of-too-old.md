# daily-guardians-leave-as-of-too-old

Found by the tester of clients (a model).

**How it showed.** All guardians synced on Monday at 9:00 and on Tuesday at 8:30. On Wednesday at 10:00, `as_of` was 49 hours old.

**Cause.** A word was due only after a full 24 hours, so a wake that came earlier than the day before gave none.

**Fix.** It is due after 6 hours, which is less than a night. With 12, a guardian who wakes at 21:00, at 8:00 and at 22:00 on the third day still leaves 49 hours.
Asking whenever the date has changed would need the guardian's time zone.

**Test.** `a_wake_gives_a_word_though_it_comes_earlier_than_the_day_before`.

**Cost.** A guardian who wakes often gives each mailbox up to four words a day, of 106 bytes each, and the mailbox writes one row for each. The relay and the phone both need this release.
