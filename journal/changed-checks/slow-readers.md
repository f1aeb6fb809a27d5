# Checks that changed with the rule for slow readers

| Check | Change | Why |
| --- | --- | --- |
| The fixture `clogged` in `tests/node/overload.rs` | 16 dead links in place of 4 | Four can no longer fill a relay's window. Its three tests are unchanged, and each asserts that the window really is full. |
| `newcomers_stop_short_and_a_long_turn_ends_only_if_somebody_waits` | Its links have a fast pace | The gate now asks for one. The assertions are the same. |
