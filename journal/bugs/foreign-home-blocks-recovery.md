# A thief blocked a recovery whose guardians' apps had other relays

Found by reading, and then shown by `a_recovery_passes_through_a_home_that_is_not_among_the_guardians_own_relays`.

**How it showed.** A thief gave each guardian another fill. They knew the owner's home only from her invitation, and none listened. The recovery committed and never ended.

**Cause.** A thief can write an invitation, so such a relay could not use a guardian's reserve at all.

**Fix.** It may, for [proven](../a-share-and-a-proof.md) runs that end with a proven fact.

**Left.** If the thief leaves a run there that goes on past a named head, those guardians still cannot take it.
