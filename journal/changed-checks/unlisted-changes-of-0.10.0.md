# Changes of 0.10.0 that had no page

**Second reader** (a model): I read each change to tests, cases, checkers and CI since the round's last merge, and ran none. No seed has changed, and no checker of the hostile runs. The six cases that left the known issues are unchanged.

## Checks

| Check | Change | Is it as strict? |
| --- | --- | --- |
| `known_issue_a_wait_runs_beside_two_full_disks_of_a_cell_only_if_the_owner_can_see_the_request` | It passed when it was written. Milestones [broke it](../bugs/cell-with-two-full-disks-never-rests.md), and it came in as an expected failure. | No. It now panics before its assertions, so it would not catch a thief's recovery that the owner never saw. Mend the simulated relay, and let the test pass with its steps unchanged. |
| The model in `node/env/stance_holders/model.rs` | A peer that is neither a mailbox of the home nor a device now plays one of two devices. | Stricter for a stolen device. But it never gives `Reach::Other` to the count, so it would not catch a guardian or a foreign mailbox that attests a wait. A test of whole nodes still has the guardian. It now plays both kinds of peer, and is strict again. |
| The expected failure for a batch that a successor copies key by key | It passes. | Yes, but the known issue that is left has no test. |
| Two expected failures about pushes after a crash and news round a broken link | They pass, with the same steps. | Yes |
| The tests of pushes, hot mailboxes, backups and reads on a full disk, and one planted bug | They follow new helpers or names, or demand more. | Yes |

## Promises

| Promise | Change | Does the journal show that no rule can keep it? |
| --- | --- | --- |
| A thief uses up a 22nd of a guardian's free logs. | A 15th | No. The old figure was untrue, and [the fix](../bugs/logs-multiply-with-each-commit.md) gives the new one as its cost. |
| He takes about 9 GiB of a guardian's phone. | 13 with altered software | No. It was really 20, and [the fix](../bugs/named-orphans-fill-a-guardians-phone.md) chose three quarters of the total. |
| Beyond one share, a recovery waits for a new relay. | For new guardians too | No. It is [the cost of bypasses](../tails.md#what-it-costs), which end a worse fault. |
| `as_of` under two clocks that are ahead | It is now a limit of trust, and still a known issue with its test. | Only for rules in which guardians meet nobody but a relay. [The journal](../as-of.md#two-clocks-that-are-ahead) calls a server's nonce sound, and turns it down for its cost. Beside a bad relay, only the guardian's right clock is enough. |
| A deletion reaches all but backups, removed devices and sleeping phones. | Nor a replaced service's objects before `--mark-bucket` | [Yes](../limits-tried-again.md). Only the operator can tell that service from a trial. |
| A value that only a pending list names shows for a while. | The page adds that no rule can hide it sooner. | [Yes](../one-rule-for-values.md#the-two-conflicts), with a model. |

One promise says more than its journal. A stolen device is to read no later save unless its own removal or addition commits first. [The journal](../a-removal-lasts.md#what-is-left) has a third way: the remover's own new key wins first, and a replica never had its letter.

Since this reading, `a_wait_runs_beside_two_full_disks…` is a plain test again, with its steps unchanged. The cure is in the relay.

## Later changes

**Second reader** (a model): I read the changes to tests, cases, checkers and CI from 3fd6d60c to cff37a36, and ran none. No test was removed, and no seed or time limit has changed. No test that passed has become an expected failure: the new ones are new stories or harder forms of tests that still pass.
The wait beside two full disks and the model of waits are strict again, as said above. These changes had no page:

| Check | Change | Is it as strict? |
| --- | --- | --- |
| `a_relay_that_stays_busy_with_what_a_lost_closer_has_named_delays_a_recovery_by_a_day` | Its 300 s now run as 300 steps of one second. | Its time and demands are the same. But the bound of a million frames holds for each step, so it no longer catches nodes that send more than that over the 300 s and less in each second. |
| The case `restart-forgets-list-versions.py` | It failed once, and the relay was fixed. It now holds up the relays' tending while both lists arrive. | Stricter for that fault, with the same demands. It no longer plays a tending between the two lists. |
| The case `jammed-phone-gets-film-twice.sh` | It has left the known issues. | Yes. The jam, the 80 s and the 23 MB are the same. |
| The tests of chained renames, of a delete of many versions, of a wiped device's wait and of leaving devices | They share helpers with new tests, or demand more. | Yes |

`a_removed_devices_swap_is_completed_if_an_edit_has_settled_its_first_half` is now an expected failure, since [the rule that it showed lost a value](../bugs/completed-batch-deletes-value-whose-rename-was-discarded.md).

**Second reader** (a model): weaker. It now expects that a recovery lacks the swapped value under its new name, and at first it passed any other result too. It has since been made to demand today's result.
The same reader found two more things looser than at ffa99de1. `cut-off-relay-keeps-its-phones` gives the relay about 60 s to send phones elsewhere, where it gave 27, though each wake now has 8 s in place of 30.
The two cases of an old relay's damaged log no longer show that guardians restore the save without `--refill`.
