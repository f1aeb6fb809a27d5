# What two pushes an hour allow

**Decision:** a guardian that is needed all day is pushed every 30 minutes, at a minute of its own. Any other phone gets both pushes within 65 s.
The aims were a median wait of 80 minutes if 30% of pushes arrive, and 22 at 70%. **Both are missed:** see [docs/figures.md](../docs/figures.md#saves-with-pushes).

## The model

In `scenarios/pushes.toml` a guardian has about 21 wards, so it is nearly always needed and both its turns are always spent. A plan can only choose when.
[`push_bound.py`](push_bound.py) plays the script's saves with no operations and no wasted turn. It estimates these plans, and is no proof that none is better.

| Median wait in minutes, mean of 6 draws | 30% | 70% |
| --- | --- | --- |
| Each guardian has its own minute | 83.7 | 24.1 |
| All guardians are pushed in the same second | 80.8 | 21.3 |
| A device always has both turns left, which no budget allows | 78.8 | 21.2 |

The last row was the first estimate, and made the aims look reachable. But a fifth of saves find that their device was pushed in the last hour, and a tenth are made on a guardian's phone.
Pushing all guardians at once would make a storm every half hour.

## What was tried

Each row changes one thing in the chosen plan: seed 1, one relay, one run. Draws differ by about 3 minutes at 30%, and 1 at 70%, so only the last row is beyond chance.
The switches are in [push-plans.patch](push-plans.patch).

| Median wait in minutes | 30% | 70% |
| --- | --- | --- |
| 0.7.0 | 88.0 | 27.2 |
| **The chosen plan** | 87.0 | 25.7 |
| A device is pushed when any of its saves settles | 86.8 | 26.1 |
| A rested guardian gets no quick second push | 88.4 | 25.5 |
| Agreements wait for a busy guardian's beat | 87.1 | 24.9 |
| Spare guardians are pushed at once | 85.0 | 25.5 |
| Devices are not told of commits | 84.8 | 25.7 |
| All beats lie within 5 minutes | 85.1 | 24.7 |
| No beats: a push whenever a turn is free | 85.7 | 32.0 |

On fresh seeds 0.7.0 gave 88.6 and 91.8 at 30%, against 86.9 and 89.0, and 26.4 at 70%, against 26.0.

At 30% the plan hardly matters. Half of all devices miss both pushes, and then wait an hour. Only more pushes, or more that arrive, would change that.
