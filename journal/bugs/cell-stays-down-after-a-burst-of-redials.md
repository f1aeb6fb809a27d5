# A cell stayed down after a burst of redials

**Found by** a run on many machines, and again by the tester of limits (a model), on one machine with a narrow path between the sites.

**How it showed.** 2,400 phones went online at once, with 40 KB/s between the sites. No wake caught up for the 60 s that the case waits.

**Cause.** Every question joined a round, and its phone asked again when that was late. [The door](../overload-of-a-cell.md) ended that on real machines, but always had room for 4,096 questions.
A cell that ends a few hundred rounds a second needs over 2 s for those, so all were late, none passed, and the door let in 4,096 more.

**Fix.** That least room is a guess, and a question whose round is late refutes it. It then falls to 64, and doubles after each 2 s without a late one. The room still grows at once with the questions that pass.

Refusing while a twin owes an old reply was not built. Such a door shuts only after a burst is in, and opens as wide again.

**Tests.** `after_late_rounds_the_door_lets_few_wait_and_widens_again_in_a_calm`, and the case of this name.

**Cost.** For up to 12 s after a late round, a quiet relay answers a sudden crowd with `busy` sooner.
