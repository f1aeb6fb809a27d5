# A page of zeros in `writers` renews the cell

**Found by** the tester of the stamps (a model). **Case:** the one of this name, in known-issues/cases/services/.

**How it showed.** A running relay loses its row, and `sync` exits with 5 until a quorum of guardians wakes.

**Cause.** To `sign_in`, a lost row is like a cell that was put back.

**Open.** No cure was tried, for lack of time. One to try: to ask a standby for that row first.
