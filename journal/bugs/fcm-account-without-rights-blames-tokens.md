# A new FCM account that may not send was kept, and phones were blamed

**Found by** the tester of connectors (a model).

**How it showed.** Each push got 403, through every renewal, and each phone was told to get a new token.

**Cause.** The relay went back only if an account got no access token, but Google gives one to any account.

**Fix.** The relay keeps the account that the file has replaced. A 403 that names no fault of the phone's token makes it go back to that until the next renewal.

**Tests.** `a_renewal_that_hangs_or_fails_keeps_a_valid_token_and_missing_rights_blame_no_phone`, and the case of this name.

**Cost.** While the file has such an account, the first pushes after each renewal are sent twice.
