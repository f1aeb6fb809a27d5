# A successor's status is checked by its reads

**Before.** The open case `successor-status-reads-every-key` timed `status`, `delete` and `get` at 40,000 keys. It failed if one took over five times an earlier delete's CPU time, and 150 ms more. So its result depended on the machine.

**Now.** `known_issue_a_successors_status_reads_few_keys_while_it_keeps_the_former_identity` counts the bytes that the first `status` reads from the store. It fails if ten times the keys take over three times the bytes.
Today they are 2.1 MB at 500 keys, and 20.7 MB at 5,000. Its control, with the former identity abandoned, passes in the suite.

**What it no longer covers.** The commands `delete` and `get`. They are slow only because they ask for the status.
