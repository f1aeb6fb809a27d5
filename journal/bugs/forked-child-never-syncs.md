# A phone that a forked child opened never dialled

Found by the tester of apps (a model).

**How it showed.** A Python worker that was forked after its parent had used the library could open a phone and save. Its saves stayed pending, and its timed waits never ended. `look_up` and a watcher's `next` had no guard either.

**Cause.** The bindings have one runtime, whose thread a child lacks. Only calls on a phone from before the fork were refused.

**Fix.** The Python package notes a fork that follows its first asynchronous call. In that child every method of every object gives `Closed`, no object is freed, and `open_phone` and `look_up` give `Refused` with the way out. A child that is forked earlier works in full.

**Test.** `test_a_forked_child_finds_every_object_closed_and_starts_nothing`.

**Cost.** A forked worker that only saved offline used to work, and must now be spawned.

**Given up.** A runtime for each process. The parent's threads may hold locks at the fork, such as the resolver's table and the cache of keys, and the child would then hang now and then.
