# A successor's status reads every key

Test: `known_issue_a_successors_status_reads_few_keys_while_it_keeps_the_former_identity`. Found by the tester of connectors (a model). Breaks P46.

**How it shows.** While a successor keeps its former identity, each `status`, `delete` or `get` of a missing key takes 0.8 s at 40,000 keys, in place of 0.01 s. The answers are right.

**Cause.** `status` audits the copies (`Node::with_backlog`), and the result lasts only as long as the process. The other two commands ask for the status.

**Why it is open.** No cure was built. A stored audit would be trusted across restarts and upgrades, and it is what lets `abandon --former` erase the originals. That needs its own argument, and this bug costs only time.
`get` and `delete` could instead use a call that leaves the audit out.

**Way out.** Run `serve`, which keeps the audit, or `abandon --former` once all is acknowledged.

**Since 0.10.0.** [The audit is stored](../firm-writes.md#the-stored-audit), and `abandon --former` makes its own.
