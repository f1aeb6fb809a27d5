# One cell's whole share of the storm

**The question.** In the storm, a tenth of 20 million people return as guardians within five minutes while a site is away. One of six cells then meets 1,080 guardians a second, beside 2,340 saves.
Only a quarter of that has been tried, on an earlier design. Do two relays of 8 cores carry the whole rate, and is every answer right if they do not?

One machine cannot answer that. The phones need about 140 cores, and each relay must send about 1 GB a second.

## The run

One run of 6ebbfb12. Three relays of 8 cores, 30 forwarders of 2, and 24 machines of 6 for the phones. Sites were 3 ms apart, and phones 60 ms away.
Its scenario is `cold-storm.toml` with the same 10,800 guardians, who return within 10 s in place of 40, beside the whole 2,340 saves a second.
That is kinder than the target in two ways: it lasts 10 s and not five minutes, and each mailbox has only one earlier backlog. Four times the data did not fit the disks.

| | Warm, all three sites, no saves, 360 guardians a second | Cold, a site away, 1,080 a second | Target |
| --- | --- | --- | --- |
| Guardians that caught up | All: p50 1.6 s, p99 13 s | **5,880 of 10,800 within 60 s,** and 2% within 3 s | 99.9% within 10 s |
| Saves on time | | **64.9%** | 99% |
| A confirmation, p50 and p99 | | 0.83 s, 6.1 s | p99 of 3 s |
| Cores that each serving relay used | 4.6 to 5.0 | 5.1 and 3.9 | |
| MB that a relay sent each second | 204 on average | 115 and 88 | About 1,000 |
| `busy` answers a second, for each relay | 60 to 600 | 44,000 and 51,000 | |

The audit and 24 sampled histories found no lost save and no wrong answer. No process passed 2.9 GB. So the cell slows down, and keeps its word.

## What stands in the way

We had expected the tunnels to be the limit, at about 500 MB a second. They were not: the cell sent less than when it was warm, and a tunnel took half a core.
Five to nine threads of each relay were in `pread` on average, the disks were busy up to 72% of the time, and each guardian cost 154 rounds where 30 journals need 30.
So cold reads bound the answers, and guardians who are told `busy` ask again, which costs rounds that serve nobody. How much each of the two takes was not separated.

The manual's 25 cells for the storm therefore stand.
