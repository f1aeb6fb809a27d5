# A phone of 0.8.0 calls a successor's invitation malformed (regression; minor)
**Promise.** P204, and upgrading.md. formats.md:17 admits it, but upgrading.md does not, and the message misleads.
**Trigger.** The founder has a `replace-key` open in the former identity, and invites a device that runs 0.8.0.
**Expected.** It accepts, as on base, or is told to upgrade. **Came.** Exit 2, "this invitation is malformed".
**Cause.** token.rs: a list of 2 claims is no `Option`.
**Repeats.** Deterministic. CONTROL=1 passes.
**Cure to try.** Put further claims where 0.8.0 skips them, or give such a token a later version, so that 0.8.0 names that.

Found by the tester of the fixes of agreement (a model).

**Fix.** Further claims follow the invitation as a token of their own, and 0.8.0 skips any text after a token. If that part is cut off, the first claim still counts.

**Test.** `a_device_joins_whether_or_not_the_founders_open_change_of_key_commits`.

**Cost.** About 25 more characters.
