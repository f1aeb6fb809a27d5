# A page of zeros in `partitions` goes unreported

**Found by** the tester of the stamps (a model). **Case:** the one of this name, in known-issues/cases/services/.

**How it showed.** 157 partitions hear `busy`. No damage is logged, and `init` fails on the index.

**Cause.** That table is not on the roll.

**Open.** No cure was tried, for lack of time. One to try: to put it on the roll.
