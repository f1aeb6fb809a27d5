# Who serves, when a relay is slow

**Problem.** At full size, three of 18 relays had half their cores withheld. Each kept its 63,000 legs and said `busy` thousands of times a second, while its twins idled, and [85% of saves were on time](where-the-time-goes.md). A disk with syncs of 3 s did the same.
Only silence moved phones. And that moved too many: under overload, a relay whose only twin was silent for 2 s sent all its phones to that twin.

## The rule

`relay/lateness.rs` has it.

- A relay is **late** once long waits and refusals have gone on for 1 s. A question's wait or a sync is long from 0.5 s.
- Its **share** is the part of all phones for which it takes new legs before a twin does. That is none while it is late, and then grows by a sixteenth every 2 s. It tells its share on each trunk.
- A front gives a leg to the first relay whose share has that phone, and otherwise to its own site's. The slow relay's own front does so too, so a phone that dials it is served by a twin.
- A late relay says `Elsewhere` to a phone that it has kept waiting for 0.5 s or has refused, if a twin's share has that phone. It sheds 2,048 journals a second at most, and [a founder](bugs/late-relay-sheds-founder.md) only once it has refused it.
- A relay is **stuck** while a sync has run for 2 s, and for 4 s after that. It then [makes way for any sure twin](bugs/late-twins-trap-phones-at-slow-disk.md), whatever that one's share.
- Silent twins send all phones elsewhere only if neither is heard on its trunk, or one says that it has room for all.
- A relay whose disk hangs still takes dials while a twin serves, since its front needs no disk.
- `/health` fails while a relay is late and a twin has a share.

A relay of 1f96463d is told only that the late relay does not serve, and always seems to have room for all itself.
No round, verdict or answer reads any of this. A phone that is sent elsewhere repeats what was not confirmed, as after any link's end.

## What was weighed

None of these was built.

| Option | Why not |
| --- | --- |
| Route only new legs | Links last 300 s. |
| End all links at once | 50,000 redials cost two sound relays 8 s of `busy`. Most links only listen, and cost little where they are. |
| Move one leg, and keep the link | The new visit would not know the link's names, questions or offsets, so the front would have to replay them. As it is, a shed guardian asks all her cells again. So the pace counts journals: a slow relay adds about 2,048 rounds a second to each cell at most. |
| Let the fronts choose whom to shed | A hundred of them cannot keep one pace, and do not know who waits. |
| Tell twins on the lane of rounds | That lane is what is backlogged, and tending waits for the very disk that is slow. A trunk speaks every 250 ms whatever the disk does. |
| Time all that waits for a round | A large upload is slow at any relay, and would be chased round the cell. So only questions and syncs count. |
| All phones back at once | A relay with no phones has no late rounds, so it would swing between all and none. |

## Measured

The benchmark `ceiling` with `site=up load=steady rate=3000 seconds=22 mailboxes=30000`, four cores for each relay, on builds from before [loans](../crates/kinfold-core/src/relay/twins/loans.rs). From the third second, the relay that 40% of phones dial was stopped for 70 ms of each 100. One run each.

| | Before | After |
| --- | --- | --- |
| Saves within 3 s | 86.9% | 100% |
| Guardians within 3 s | 64.1% | 99.98% |
| A confirmation's p99 | 2,549 ms | 198 ms |
| `busy` a second | 250 to 1,240 | 0 |

It shed 273 phones in three seconds, and then 0 to 6 a second as it tried a share again.

Overload of the whole cell should move nobody. Two more pairs of runs, of 16 s, had other programs on the same cores, so only the redials say much:

| | Saves within 3 s, before and after | Guardians | Redials |
| --- | --- | --- | --- |
| All three stopped for 70 ms of each 100 | 95.1%, 94.5% | 16%, 24% | 15, 85 |
| A site killed, two cores each, 6,000 saves a second | 59.6%, **53.8%** | 43%, **35%** | 0, 85 |

Neither had a redial in its last five seconds. The second may show a real cost: with links of 3 s, a relay that is late first gives all its new legs to a twin that is about to be.

**One slow disk.** Seven real phones woke for 25 s beside steady saves, and one of them dialled only the slow relay. With syncs of 0.1, 0.5 and 1 s no wake failed, and the slowest took 0.6, 1.7 and 1.2 s.
With 3, 8 and 30 s that one phone failed: a commit may have several syncs, and a relay refused all dials once it had taken 10 s. We had overlooked that a front needs no disk.
With that mended, none of 3,689 wakes failed in eight runs of 35 s, and the slowest took 1.23 s. Two of those runs had one and two twins of 1f96463d.

Slow links between sites were not measured, and [sent phones in circles](bugs/slow-links-send-phones-in-circles.md).

## What it costs

- A phone that is shed pays a dial, and its questions again. The first one waits 1 s.
- A relay that was late for a moment leaves new legs to other sites for up to 32 s.
- A twin with no phones cannot know that its rounds would be late. So if all are slow, a phone may move once or twice before they say so.
- A late relay still takes its twins' offers, and still forwards for the phones that dial it.
