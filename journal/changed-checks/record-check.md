# Changed checks: the record check

`tools/record_check` is a typed copy of the checker that 0.7.0 was tried with. Two new rules made its script of what people do wrong.
No check, limit, weight or fault changed. Both versions give the same verdict on a record that held and on one that stalled, and `--doctor` catches all its 15 lies.

| Rule | What went wrong | Change | Why it is as strict |
| --- | --- | --- | --- |
| [A deal waits for every guardian](../deals-wait-for-everyone.md) | No day passes in a calm, and a phone that is away stays away through it. A guardian change that waited for such a phone counted as a stall. | After each 6 rounds of a calm, 7 days pass if an open change keeps a guardian who is away or destroyed. | Each change causes two such weeks at most, as the rule allows. The calm's limits of rounds and seconds do not start again. A change whose guardians can all answer causes none. |
| [A move copies first](../a-move-copies-first.md) | It deleted the old home after `move in`, so the new phone never got its key. | It also runs `move receipt`, `move finish` and `move unlock`. | Each new step may be killed first, as the old ones may. |

**The cause of the stalls.** On seeds 7720001 and 7720002 the open change kept a guardian who was away. With the change above, the calm of
7720002 that had stalled for 148 rounds on day 5 ended on day 19, five rounds after the second week.
`a_sleeper_holds_a_deal_up_for_a_week_at_each_step_whatever_the_clocks_say` holds the code to those two weeks.

**Why 6 rounds.** At first a week passed after each 20, so a calm's 45 rounds had room for one such change. Seed 944186414 needed two: the first ended
after its second week, and only then could the owner replace a guardian who had resigned. The calm ended 7 s later, with no week for that change.
Three changes now fit. The calm's limits are the same, and so are the two weeks that each change may take.

## Two checks of 0.10.0

A model that wrote neither compared each with its earlier form, and ran neither. [The promises of 0.10.0](../checks-of-0.10.0.md) has the runs.

| Check | Change | Verdict |
| --- | --- | --- |
| "uploaded again", in 935b3a84 | It judged every reader's wake in the scenes that lose one site and then a second. It now judges three wakes after one site alone was wiped or put back. The bound of 64 KiB and its planted lie are the same. | It fits the promise, which is about a refill. It is stricter there, since the reader holds a large value and reaches only that site. **It is weaker than the false alarm required:** no wake is judged while a site is only killed, frozen or cut off. Nor must the three wakes succeed. |
| "failed with no fault" passes over `keys`, in a5046916 | `keys` was new to the record, and exits with 1 if it has no state and a mailbox is silent for its 500 ms. | No call that was judged before is let off. **It is wider than its reason:** any exit with 1 passes, whatever its message, and with no fault. The suite does fail if no look-up gives keys, and a refusal or wrong keys still fail the run. |

**Both are now narrowed to their reasons,** by someone who wrote neither.

| Check | Now | Still passes |
| --- | --- | --- |
| "uploaded again" | It also judges each reader's wake while one site is away in any manner, and after a second has failed, unless the first has lost its disk. | An upload while a lost disk has only one twin, or in the other blackouts. The three wakes after a refill need not succeed, but a later one must. |
| `keys` exits with 1 | Only if it has no state, one mailbox is unreachable, busy, out of date or out of time, and each other is so too or lacks the identity. A harm to the phone's disk is no excuse. | Such a silence with no fault, since 500 ms can run out under load. |

Eight runs held on the release build (seeds 9101 to 9108), with three sets of outages on cells, a blackout and an upgrade. They judged 924 wakes, of which the largest sent 2,249 B.
`--doctor` catches an upload in the outages, and two new lies: a look-up that fails though it has a state, and one with another cause.
