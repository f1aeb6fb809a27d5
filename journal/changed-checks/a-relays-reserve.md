# Checks that changed with a relay's reserve

The bug is [thief-overfills-relays-and-blocks-recovery](../bugs/thief-overfills-relays-and-blocks-recovery.md).

| Test | Change |
| --- | --- |
| `twins_with_the_bound_of_a_lone_relay_have_no_room_for_a_recovery` | It showed that the model notices a relay whose bound is too low. A lone relay now has the same reserve as a twin. `a_relay_with_room_for_one_source_stops_a_recovery` plants the former bound, and demands the same of one source and of three. |
