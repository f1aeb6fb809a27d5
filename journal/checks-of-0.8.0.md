# The checks of 0.8.0's final code

These ran on a release build of 91b264a4, with fresh seeds, on a busy machine. Later commits change only checkers and documents. No run lost an acknowledged save.

| Check | Result |
| --- | --- |
| `fleet hostile`, every kind: 50,000 seeds from 40,000,000, half on a service | Two failed |
| `tools.promise_check`: plain, `--narrow`, `--rot`, five relays, `--slow`, and from each of three releases | The one from 0.6.0 failed |
| `tools.promise_check.upgrade`, `tools.faults`, and `tools.record_check` on 10 seeds | Passed |
| An earlier form of that record check on 10 seeds, without moves and lost or absent guardians | Two failed |
| `tools/cases`, with and without controls | 52 of 52 |
| A record of 41 phones, while relays, databases, the bucket and sites of two cells failed | Held |
| The planted bugs, on 62f95ae5 | 84 of 84 caught |

## The failures

| Run | Cause | State |
| --- | --- | --- |
| `deletes --service` 40033689 | `audit` overlooked a closing that waits for a refill. | [The checker is mended](changed-checks/seeds.md), and the seed passes. |
| `liars --service` 40028557 | `audit` misses a thief's fifth proposal in the store. By the trace and the code, the mailbox refused it as past the quota of four, and a vote later in the same frame then made it admissible. The relay's answer says that it lacks one. | The seed still fails. |
| The promise check from 0.6.0, 944926008 | An invitation was made just before the upgrade, which refuses it by design. The driver repeats `accept`, and never invites again. | The driver is not mended. |
| Record check, 944926020 | Two devices together passed the quota, and four saves stayed pending. | A known issue |
| Record check, 944926025 | `health` said recoverable with two guardians revoked and one full. The checker counts a full guardian as failed, and `health` as one that still holds what it vouched for. | The checker is not mended. |

Of 31,000 seeds on 3052ca17, three failed. One was the same oversight of `audit`, and one the known overshoot of `total_bytes_max`.
In `buckets --service` 30003951, `seen` expects a value to stay replaced although only a lost save had replaced it, which R5 does not order.
A first patch passed that seed, but also excused saves that are only pending, so it was not applied. [The rule was decided later](bugs/value-that-only-a-lost-save-replaced.md).
