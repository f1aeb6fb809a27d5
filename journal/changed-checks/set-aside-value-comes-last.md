# A value that is set aside comes last in the history

`a_value_that_is_set_aside_comes_before_the_copy_that_it_had_replaced` is now an expected failure, with `known_issue_` before its name. Its steps and assertions are the same.

The fix that it guarded ordered values by their dates, and [was undone](../bugs/history-calls-the-older-value-latest.md) because it gave wrong answers that 0.8.0 does not give.
