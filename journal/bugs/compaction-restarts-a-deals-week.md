# A compaction makes a guardian change wait a second week

Found by the hostile simulator at 60aa85cc: `releases --cells` 41009641, "stuck: line 3 on device-0 never ends: SetGuardians". Nothing is lost, and the change does end, a week late.

**Cause.** A compaction gives way to an open change for 14 days. `gives_way` counts those from when the compaction fell due, and not from when the change was proposed.
So a change that is proposed late in that time has less than the week for which guardians wait for a silent one's word (R10). The compaction's commit ends the epoch.
The device deals again, and the new proposal needs new yeses and a new week, since `wait_a_week` knows a deal by its epoch and hash.

**Evidence.** The seed's trace, with a print of each proposal that the device makes:

| Day | What happens |
| --- | --- |
| 0 | The owner asks for two guardian changes, lines 1 and 3. Both keep all five guardians. |
| 31 | She overwrites a value, in a quota of 2 KiB. |
| 62 | Two guardians are lost. A compaction falls due, and gives way until day 76. Line 1 waits for a lost guardian's word. |
| 70 | Line 1 is committed. Line 3 is proposed, and its week runs until day 77. |
| 78 | At the next wake, guardians vote for line 3. The device proposes the overdue compaction in the same second, and that wins. It proposes line 3 again. The checker grants each change one week for the word, and reports it. |
| 86 | In a trial build whose checker lets another week pass, line 3 ends, and the seed has no violation. |

The checker is right, and is unchanged.

**No change since 1f96463d is to blame.** The rule dates from 6c324a08, before 0.9.0. The seed passes at 1f96463d and 262d347a, fails at 9be7bda3, and passes again at f7466e0d, as the timing of frames shifts.
At 1f96463d line 1 ends on day 62, so line 3 has all of the 14 days. 8ddc2c31 and 254d9ac7 came after 9be7bda3. The door (afad4601) and 553b648c came before it, and may have shifted the seed, which was not bisected.
The test shows the same with no cell, no door and no lost frame.

**Fix.** While a proposed deal waits for a silent guardian's word, a compaction or release gives way for 28 days. A deal that is proposed within the first 14 so gets its week, and one that is proposed later meets the compaction at once.
It needs no stored field, and holds for another device's deal too. **Cost:** beside such a deal, space can come back 14 days later. These were the other options:

| Cure | What it costs |
| --- | --- |
| Count the 14 days from the change's proposal. | A row of changes holds compactions and releases back without bound, even in a full journal. |
| Give way once more, to the change that is proposed when the 14 days end. | A stored field. |
| Let guardians carry a week over to the next proposal. | The new deal has new shares, so a slow guardian would get less than its week to check its own (R10). |

**Test.** `a_second_change_waits_one_week_for_a_sleeper_also_beside_an_overdue_compaction`.
