# A value that was replaced amid a new key came back

**Found by** the tester of the clients' record (a model), on the real programs.

**How it showed.** A save dismissed a film by its place, since its seat had left. Another device's spare then showed it again.

**Cause.** Spares knew descent, hashes and riders, but not stretches.

**Fix.** One function, `ends`, knows all four, by [the one rule](../one-rule-for-values.md).

**Test.** The case, and the model's histories with damage.

**Cost.** None.
