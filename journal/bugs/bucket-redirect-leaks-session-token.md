# A bucket's redirect got the session token

**Found by** the tester of connectors (a model).

**How it showed.** A server answered a get or a listing with a redirect to another host. That host got `x-amz-security-token`, and the object's path as a referrer.

**Cause.** The HTTP client followed redirects, and drops only `Authorization` when it does.

**Fix.** No redirect is followed. One counts as a wrong setting, so a relay does not start, and says to set `url` and `region`. At first it counted as an outage: a relay with mailboxes started, and never used its bucket.

**Tests.** `only_an_answer_that_names_a_wrong_setting_is_a_refusal`, `only_the_buckets_own_404_shows_a_loss` and the case of this name.

**Cost.** An operator whose bucket redirects must change `url` at the upgrade.
