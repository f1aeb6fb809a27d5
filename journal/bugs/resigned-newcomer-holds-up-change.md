# A change waits for a newcomer that has dropped its seat (open)

Case: known-issues/cases/stalls/resigned-newcomer-holds-up-change.sh. Found by the tester of clients (a model). Breaks P34.

**How it shows.** The owner queues a guardian change offline. Its newcomer runs `resign --drop`, and wakes first. The change is not refused, but waits for its time-out.
So it does in either order if the newcomer runs that twice. Nothing is lost, and nobody is seated.

**Cause.** A dropping phone leaves once one peer shows no change that would seat it (`may_be_newcomer`), and never looks again. It cannot tell a change that is on its way from an acceptance that will never be used.

**Cures.** Staying until a later commit has failed before: see [newcomer-drops-unheard](newcomer-drops-unheard.md).
The phone could search for its seats after it has left, as one with a stale vault does, and so refuse the change with no key of the seat. That was not built.
Today's search cannot simply be started: it marks the vault as stale for good (`was_stale`), and disowns the seats of journals that the phone has left as a friend, who tells nobody (P189).
It needs its own count of days in the vault, and must disown only proposed seats.

**Way out.** The owner cancels the change. Otherwise it is refused after 30 days, or 7 while another operation waits.
