# A relay's memory for each mailbox is no test

`mailboxes-take-more-memory-than-documented` compared a relay's resident memory just after two starts, and allowed 200 bytes for each further journal and phone. It never showed a bug.
It was in CI for two runs, and got 254 bytes in one. On the unchanged program of 9aaeba79, on a busy machine, it got 131 and then 253.

The difference between those is 1 MB in all. Why a start sometimes holds that much more is not traced. A figure that varies so belongs to `cargo bench -p kinfold --bench relay -- cell`, which has far more mailboxes.
