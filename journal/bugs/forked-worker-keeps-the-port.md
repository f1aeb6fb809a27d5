# A forked worker keeps a closed phone's port

**Minor. Of the kind of 13ef098b, but not caused by it.** **Promise.** P119, and embedding: Errors ("Open it again").

**Trigger.** A Python app opens a phone with `listen`, forks a worker that never uses kinfold, shuts the phone down and opens it again.

**Expected.** It opens. **Came.** `Io`, "Address already in use", while the worker lives.

**Cause (inferred).** The child has the listener's descriptor, and the parent only closes its own. The home's lock is safe, because `folder.rs:68` unlocks it.

**Repeats.** 3 of 3. With `CONTROL=1` the worker has ended. **Cure to try.** Call `shutdown` on the listening socket before closing it.

Found by the tester of the phones' fixes (a model).

**Fix.** The process that opened a port shuts its socket down before closing it, which ends the listening for every descriptor. That holds on Linux and Android.

**Test.** `tools/cases/phones/forked-worker-keeps-the-port.py`, which failed before. It costs nothing.
