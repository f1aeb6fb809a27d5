# Steady saves starve a relay's upkeep

**Found by** the tester of limits (a model).

**How it showed.** With syncs of 0.6 s and 25 saves a second, `/health` said that the disk had not been synced for 15 s.

**Cause.** The thread that commits took its lock again at once, ahead of the thread that tends.
That was not all. With a fair lock, the case still showed 11.6 s in its sixth turn: the same thread cleaned the disk, which takes about a dozen syncs and waits for as many commits.

**Fix.** A thread that waits for that lock holds a second one, which every other must pass first. A thread of its own tidies the disk.
`/health` counts the disk as synced after chores, if a tidying or a commit has ended since the last.

**Tests.** `a_thread_that_waits_comes_before_the_holders_next_turn`, `chores_go_on_amid_a_long_tidying`, and the case `steady-saves-starve-the-relays-upkeep`.

**Cost.** One more thread, and one more uncontended lock for each group commit.
