# A Kotlin guardian with a full heap voted without storing its vote

**Found by** the tester of clients (a model).

**How it showed.** An app with its own `Vault` and 1,500 bytes of heap left gave receipts and votes, though `store` never ran. With its data folder and the relay's wiped too, two rival removals both committed.

**Cause.** A callback's status starts as success, and JNA swallows whatever escapes a callback. No Kotlin code is sure to run, so none can mark the failure.

**Fix.** Rust demands a positive sign. Its `store` returns a flag, which the generated code of each language sets after the app's method has returned. Apps see no change.
Reading the blob back was the other option. It doubles the calls, and fails for a keystore that can write while it is locked but not read.

**Test.** `a_store_that_never_ran_has_failed`. The tester's script ran on the real JVM. The generated Swift was read, and not compiled.

**Cost.** None.
