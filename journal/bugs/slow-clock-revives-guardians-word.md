# A relay's slow clock revived the guardians' lapsed words

**Found by** the tester of the operator's tools (a model). It broke P10 and P212.

**How it showed.** Guardians had last vouched 8 days before, and so removed a device without a warning. A relay whose clock was 3 days behind called its key current.

**Cause.** A word's age went by the wall clock of the relay that answered.

**Fix.** It also goes by a service's store's clock, or a lone relay's uptime. A word holds only if it is young by both, and they agree on its age to within a day.
So a service's relay and its database would have to be wrong alike.

**Test.** `a_relays_slow_clock_revives_no_word`.

**Cost.** Up to five more bytes for each word. After either clock has jumped by a day, look-ups are doubted until a quorum of guardians has synced.
