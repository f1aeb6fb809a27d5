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
