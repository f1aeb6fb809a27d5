# mended-service-still-refuses-token

- **Promise:** P273. pushes.md: a phone sends its token in every wake.
- **Trigger and result:** After the operator lists a Web Push host and restarts a service's relays, phones go on saying unlisted_host and do not register (by the code for a day), though the app sets the token and syncs again (minor).
- **Cause:** `crates/kinfold-core/src/node/net/link/push_token.rs:120`. A refusal stands while the relay's book does, and a service's book does not change with its settings.
- **Repeats:** Each time. The control passes.
- **Cure to try:** Put a hash of the providers and hosts into the book, or send a refused token again in each wake.

Found by the tester of connectors (a model).

**Fix.** Only `Dead` stands. Any other refused token is sent again in each wake.

**Test.** `a_token_is_sent_again_after_a_refusal_that_an_operator_can_mend`.

**Cost.** Such a phone costs the relay one read in each wake, as one with a good token does.
