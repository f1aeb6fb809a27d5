# An import exited with 0 though rot had cost a mailbox its last saves

- **Found by:** the tester of the operator's tools (a model), as a lead.
- **Showed:** a bit had flipped in the old relay's log. The import named no mailbox, and ended the wait. No wake was wrongly current, but pending saves that the other relay had could be left out.
- **Cause:** opening the log steps over a bad record, so its mailbox reads as sound at an earlier commit. The import never asked what had been stepped over.
- **Fix:** it names those mailboxes as damaged. If the damage has no name, it says so. Either leaves the wait on, unless `--refill` is given.
- **Test:** `rot_in_a_relays_log_leaves_the_wait_on`, and the case `rotten-log-comes-in-as-current`.
- **Cost:** a relay of 0.7.0 to 0.9.0 does not know how far its log was synced, so a torn end there needs `--refill` too.
