# A Python vault that threw counted as written

**Case:** vault-throw-counts-as-stored. **Found by** the tester of the library and bindings (a model).

**How it showed.** `Vault.store` raised `CancelledError`, `SystemExit` or `KeyboardInterrupt`. The save returned, and was gone after a restart.

**Cause.** UniFFI's helper catches only `Exception`, and the call's status starts as success. An `async def store`, which returns
without running, counted as a write too.

**Fix.** Our helper in `bindings/generator/src/calls.py` sets the status to failure first, and to success only after a plain return.
Kotlin's catches `Throwable`, and Swift's every error.

**Tests.** `test_a_phone_resumes_after_its_vault_fails` and `test_a_store_that_nothing_awaits_has_stored_nothing`.

**Cost.** None.
