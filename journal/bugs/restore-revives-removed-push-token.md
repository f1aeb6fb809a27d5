# A restore brought back a push token that was removed

**Found by** the tester of the operator's tools (a model), on the real programs.

**How it showed.** A guardian removed its token on a new service, before the restore. It then got pushes again.

**Cause.** Removing a token where there was none changed no byte, so nothing spoke against the backup's.

**Fix.** A cell notes the time of such a removal, for the 31 days that it keeps any empty record. A phone that is in no journal there gets that note only within the budget for strangers' tokens.

**Tests.** `a_removal_outlasts_a_token_that_is_joined_in_later`, and the case of this name.
