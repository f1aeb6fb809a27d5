# A refilled mailbox missed an acknowledged fork at a lower position

**Found by** the fixer of [the ignored `Outdated`](refilling-mailbox-ignores-outdated.md) (a model), by reading.

**How it showed.** Only in the tests below. A mailbox was told of an acknowledged head that it lacked, and was current without it once a stale phone had refilled it.

**Cause.** A position stood for a hash, twice. `has_missed` took a head below a forgotten one for its ancestor. A second start likewise left out of `Forgotten` what it held below an awaited head.

**Fix.** The mailbox keeps such a head as unproven, and names it in `Forgotten`. If the refill reaches its position without it, the gap `Missed` opens and the head is dropped.
So a thief's false head lasts no longer than the refill. A second start names all that it held.
To open the gap at once was given up: any stale phone would then fail all wakes until a quorum has woken.

**Tests.** `a_refill_shows_whether_an_acknowledged_head_below_a_forgotten_one_is_a_fork` and `a_second_start_names_a_fork_below_what_the_first_has_yet_to_get_back`.

**Cost.** Each question looks for one more small row.
