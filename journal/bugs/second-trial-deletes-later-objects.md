# After `--mark-bucket`, a block-level copy deletes later objects

**Found by** the tester of the stamps (a model). **Case:** the one of this name, in known-issues/cases/services/.

**How it showed.** The original runs `--mark-bucket`. An unrenewed copy then starts, and deletes an object that the original wrote after the copy was made.

**Cause.** `take_over` drops all stamps, the owner's too.

**Open.** No cure was tried, for lack of time. One to try: to have that command leave a stamp.
