# A guardian took its own relay for having told the owner

Case: drop-is-told-only-to-own-relay. Found by the tester of thefts (a model), on 9aba19a7.

**How it showed.** The ward's home was out of reach in the wake after `resign --drop`. The guardian dropped its copy and keys, and the owner's margin stayed `whole`.

**Cause.** Being level with any peer counted as having told her, even with a relay that she never dials.

**Fix.** Only a mailbox of the home or one of her devices counts. Another guardian does not, since it may be about to drop its copy too.

**Test.** `a_relay_of_the_guardians_own_app_does_not_count_as_telling_the_owner`.

**Cost.** None for a save. If the home is gone for good, dropping takes the second call.
