# Two exemptions that the second reading found are gone

| Check | Change | Why it is as strict |
| --- | --- | --- |
| The record check's `health` | A full guardian counts as failed again. | It is the text of 0.8.0. The program changed to meet it. |
| `a_full_guardian_does_not_count_for_a_recovery` | Its first history now demands unknown, where it demanded recoverable. | It follows that rule. |
| The simulator's calm, with all relays down | The extra week is gone, and `Calm::until` is the text of 0.8.0. | Everything must end in the same rounds as before. |
| The same | Between two rounds, a guardian that has an open warning gets one wake alone with freshly wiped relays. | See below. |
| The transcript of a recovery, and the model `look_ups.rs` | The warning comes before the accept. The model has one more flawed rule. | The same properties. |

The calm of 0.8.0 demanded that a recovery ends in minutes with no relay at all. That [cannot hold](../guardians-vouch.md#no-rule-ends-the-wait) beside "a removed key is never current", so that demand is now
an expected failure, with a known issue. The calm gives the least that the rule needs: a relay that says "warned". It is empty and meets one phone, so all facts and votes still go from phone to phone,
and no days pass. A trial in which no guardian is about to accept a dropped key runs just as in 0.8.0.

What it could hide: a stall on that one guardian which any answer from an empty relay cures. So that wake [has gone too](strict-calm-and-months.md).
