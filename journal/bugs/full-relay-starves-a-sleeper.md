# A relay that was past its bound starved a sleeper

A stall, found by `fleet hostile`: `consent` 5100095 and `people` 21000054, whose relays have 64 KiB.

**How it showed.** A device slept for months, or was new, and the relay had forgotten facts that it lacked. Commits and statements alone kept the relay at its bound.
While the other members were online, the device never caught up.

**Cause.** Its question made the mailbox start again. The rows of the closings' heads did not fit, so the relay dropped the mailbox and answered `Busy`.
That also dropped the note that the sleeper had asked. The others refilled the mailbox within 100 ms, and it forgot the same facts before the sleeper asked again.

**Fix.** The mailbox first drops its tail: the old statements, and the facts that wait for the refill. Members bring those again. It keeps its commits and its notes,
and is dropped whole only if even those do not fit.

**Test.** `a_sleeper_catches_up_through_a_relay_that_has_no_room_to_start_again`. Without the fix it fails for a bound of 81% to 87% of what the relay holds.
An earlier story with fixed bounds of 16 to 64 KiB had missed that range.

**Given up.** Remembering on the sleeper's link that its question had failed, and noting that in the new mailbox. It passed the test and the seeds.
But in a service only one relay has that link, and the commits may come back through another.
