# An app's vault showed a write that had failed

**Found by** the tester of clients (a model), in two cases.

**How it showed.** The app's vault was like Android's preferences, which change in memory before their write fails.

- Two saves failed, and the app was ended. The next start had lost every seat.
- `move_finish` failed and was repeated. It gave the key, though no erasure was on disk. After a restart and a cancel, two phones signed with one key.

**Cause.** After a failed write the phone opens again, and took whatever `load` showed to be on disk. Only the library's own file was written again first.

**Fix.** The empty file `vault-unsure` is in the home from the start of a write until one has returned. An opening that finds it stores what it loaded again, and fails until that works.
That also covers a kill between the app's write and its sync.

**The same mistake elsewhere.** A handover to a sealed vault believed an app's vault that showed itself empty. It now empties that again.

**Tests.** `tests/sockets/app_vault.rs` has all three.

**Given up.** Storing at each opening needs no file, but a full disk would then stop all reads. A flag in memory misses a kill.

**Cost.** Each write of an app's own vault makes and removes an empty file. It takes no further sync.
