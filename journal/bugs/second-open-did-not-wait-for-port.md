# With a fixed port, a second `open_phone` failed at once

Found by the tester of clients (a model).

**How it showed.** An extension with the app's options got `Io`. It neither waited for `lock_wait` nor got `InUse`.

**Cause.** The bindings took the port before the home's lock, and tried only once.

**Fix.** They wait for the port as for the lock, and then give `InUse`, as `resume` does.

**Test.** `tools/cases/phones/second-open-with-port-does-not-wait.py`.

**Cost.** A port that another program has also gives `InUse`, after that wait.
