# A suspended phone kept its port

**Found by** the tester of clients (a model).

**How it showed.** An app and its extension had the same options, with a fixed `listen`. After `suspend`, the extension still could not open the phone: the address was in use.

**Cause.** Suspending freed the locks, but not the listener.

**Fix.** It also closes a port that was asked for by its number, unless other phones share the listener. `resume` takes the port back, and waits for it as for the lock.

**Test.** `a_suspended_phone_frees_its_port_and_answers_there_again`.

**What stays.** While the first phone is not suspended, a second opening with the same port fails with `Io` and not `InUse`, since the port is bound first.
