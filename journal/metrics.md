# What an operator sees

**Decision:** a mailbox stores when its oldest saves came, and the sweep samples that. Each scrape reads the relay's plain counts into a `prometheus-client` registry.

## The problem

The metrics had no help text, and none showed what people feel: how long a save waits for its quorum. That wait lasts hours. In a service it begins on one relay, ends on
another, and outlasts both. Five guardians often race to end it, and four of them lose their swap and do the work again.

## Timing a wait

Only the chosen options were built.

| Question | Chosen | Not chosen, and why |
| --- | --- | --- |
| Where is the start? | In one row of the mailbox, written with the save | A relay's memory would lose just the long waits. A date in the fact would trust a phone's clock, and cost every phone its bytes. |
| Who counts the end? | The relay whose swap wins | The one that sees the third receipt. Each loser of the race sees one too. |
| How many starts? | One for each minute's saves, and eight at most | One for each save has no bound. One for each journal would leave out every save but the oldest. |
| What shows a wait that never ends? | The sweep, which loads 8 mailboxes a second anyway | Starts less ends drifts with each crash and forgotten mailbox. An exact gauge needs an index on every head. |

The sweep gives a share, and no count. It takes three days to pass 2 million mailboxes, but ids are random, so six hours are a fair sample of 170,000.

## The cost

| On a busy machine, three runs each | |
| --- | --- |
| A relay's CPU ms for 200 saves that each begin and end a wait: without `metrics` | 677, 549, 566 |
| With it, in turns. This is a development build on a folder. | 632, 563, 564 |
| The library's histogram, in ns for a value: one thread | 24, 20, 18 |
| Eight threads that do nothing else | 231, 281, 318 |

That histogram takes a lock, where ours had two atomic additions. A relay adds one value for each frame.

## Wrong guesses

- **"The library writes only OpenMetrics,"** in which a counter's `# TYPE` line has another name. It also writes the older format, so all 41 such lines of 0.7.0 are unchanged, and a test holds them.
- **"Fewer than 1,024 partitions served is an alarm."** A `balance` has one closed much of the time. The rule also asks that nothing has moved for five minutes.

Prometheus 2.42 has scraped three relays on a real cell, and each of the dashboard's 39 queries returned a series. The dashboard has not been opened in Grafana.
