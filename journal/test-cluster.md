# One test cluster

**Decision:** `kinfold_core::cluster` is the only code that joins nodes in memory. The node tests, the fuzzers' story, the tests of old formats,
the set-up on many machines and both simulators run on it. The four checkers of the promises stay apart, since they are worth something only if they share no mistake.

## The problem

There were five such pumps. Each opened nodes, routed their outputs and handled disk errors in its own way, so a new kind of output had to be taught
to each, and a test could pass on a runtime that the simulator did not have.

## Options

| Option | Why not |
| --- | --- |
| Run the tests with the simulator's timing | They stop after a counted frame, cut every link at each frame in turn, and need a vanished peer to stay unnoticed. Each would have had another workload. |
| Share the hosts, and keep two networks | The links and their ends are most of what was written twice. |
| **One cluster with two modes** | A few of its functions ask which mode it is. |

The simulator's hosts and network were kept as they were, and its actors became the cluster's `Apps`. The stepwise mode flushes after each frame, dials and
reopens at once, and keeps offline phones open. The tests' delays, shared queues and disorder are a `Weather`.

## That nothing was lost

- **The simulators:** 200 hostile seeds of all six kinds gave the same totals before and after. Two traces and the histories of four scripts were the same byte for byte.
- **The node tests:** no assertion changed. Each test's frames were hashed, with their senders, receivers and times, on the old pump and on the cluster. The old pump's
  links were kept from advancing the phones' seeds for this. 274 of 289 tests gave the same hash, and the other 15 within 7% as many frames.
- **One workload differs on purpose.** The storms of `convergence.rs` picked a random frame among those on their way. Now each frame gets a random delay.

## What the new storms found

One seed in about 1,000 left a wiped guardian short of some receipts, while it said that it had caught up. Its mailbox had announced them with `Changed` during a long fetch.
The next question was about the old epochs' statements, and that counted as the comparison that was due. No acknowledged save was at risk, and the next news or wake
mended it. A phone now asks about the recent statements again after the old ones, if the two still differ. A new friend meets the same bug with no fault at all, which is its test.

After that, the replicas held the same in every storm, but 9 of 3,000 seeds still failed, as about as many did on the old pump. In each, a phone said that it had not caught up,
because a device that had named facts, and was then wiped, was unreachable. Where that device links again and holds the same, as in seed 519, the phone now drops what it named.
Otherwise it cannot know, and the test was wrong to ask for "caught up" without proof. It now allows that one shortfall, and requires a new wake to end it.
