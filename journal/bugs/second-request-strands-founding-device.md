# A device of the genesis that has asked twice to recover was `catching_up` for good

**Found by** the tester of the fixes to values and recoveries (a model). The case of this name shows it, also on 1f96463d.

**Trigger.** Plain use. A laptop accepts a device's seat in a draft, and the owner founds. Before its first sync it asks to recover twice, and neither request goes on: here both are cancelled. A random walk also met it with an outdated link.

**Expected.** It becomes `active`, as it does after one request. Or the owner sees a trouble.

**Came.** The owner lists it with no trouble, and its `sync` exits with 0. It stays `catching_up`: `get` and `put` answer busy, and `recover` is refused.

**Cause.** The first request's `await_seat` clears `invited` (`env/record/seats.rs:77`). So the second sets `needs_base` (`:104`), and a seat of the genesis can have no base. `give_up_request` restores neither.

**Repeats** every time. The control asks once.

**Fix.** A device whose seat is of the genesis needs no base, whatever it has asked for. Nothing came before that seat.

**Test.** `a_device_of_the_genesis_works_though_it_has_asked_twice_to_recover`.

**Cost.** None.
