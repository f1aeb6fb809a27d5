# The example server ended when it could not accept a connection

**Found by** the tester of clients (a model), by reading.

**How it showed.** With more callers than it may have files, the server exited.

**Cause.** It returned any error of `accept`.

**Fix.** It prints the error, and tries again after 100 ms.

**Test.** None in the suite, which does not run the example's `main`. By hand, with a limit of 24 files and 40 callers, it printed the error and then answered.
