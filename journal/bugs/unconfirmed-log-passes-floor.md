# A former primary's unconfirmed log reaches the floor

**Found by** the tester of the stamps (a model). **Case:** the one of this name, in known-issues/cases/services/.

**How it showed.** A is cut off amid uploads, and dies. B takes over, and B and C confirm a note. Both stop. A returns, and C with an old disk. The note is lost. The case does not show it in every run.

**Cause.** may_promote.py compares only bytes with the floor, and A has more of its timeline than B had of the next.

**Open.** No cure was tried, for lack of time. One to try: to compare timelines too, by Patroni's `history`.
