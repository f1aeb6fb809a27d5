# The cells' own tests, and a disk that stalls

`a_cell_with_one_site_confirms_nothing_and_holds_up_no_other` failed once, while six other services started on the same disk. A commit to the cell that had no fault got no answer in 2 s, and the relay gave it up, as its rule says. The disk is the likely cause, but that was not shown.
Every test in `tests/service/store/` had assumed that no commit takes that long, which made them timed.

| Tests | Change | Still required |
| --- | --- | --- |
| The two in `faults.rs` | They keep the deadline of 2 s. A step that must succeed is tried again while the cell is `Unavailable`. | Each step that must fail has one try. The second cell must take a write while the first still has one site. |
| The others, which cut no link, and the reads from a failing standby | Their relays have `deadline_s = 60`. | Every assertion is unchanged. |
