# A Python program aborted as it exited

**Case:** python-aborts-at-exit. **Found by** the tester of the library and bindings (a model).

**How it showed.** The manual's example ended in SIGABRT in about 3 runs of 100, after a clean shutdown.

**Cause.** The phone's thread wakes a caller from inside a Python callback, which lets go of the GIL. If the interpreter began to exit
meanwhile, CPython ended that thread by unwinding it, and Rust aborts on such an unwind. An app's `Vault` had the same fault.

**Fix.** Every call from Rust into Python passes one gate in Rust (`kinfold-ffi/src/python.rs`). An `atexit` hook closes it and waits
for the calls under way. A gate in Python cannot work, since a thread needs the GIL to reach it.

**Test.** `Exit.test_a_program_may_end_while_the_phone_is_calling_it` holds the thread inside each kind of callback while the program
ends. Both aborted every time without the fix.

**Cost.** An exit waits up to 5 s for a vault that blocks. An exit hook that was registered before `import kinfold` runs after ours,
and its calls raise `RuntimeError`.

**Given up.** Waking the event loop through a pipe would spare the continuation the GIL, but not the vault.
