# A released value came back while a later release waited

**Found by** the tester of phones (a model), on the real programs.

**How it showed.** A laptop that had slept through compactions showed a deleted film again when a later wake was cut short.

**Cause.** No release counted while any one had unsettled heads.

**Fix.** Each release counts once its own heads are settled.

**Test.** `what_one_release_has_hidden_stays_hidden_while_a_later_one_waits_for_a_film`.

**Cost.** A key with several values reads the releases that still wait.
