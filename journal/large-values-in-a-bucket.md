# Large values in a bucket

**Problem.** 20 million identities of 50 MB are a petabyte. On three copies of a database that costs about $240,000 a month at $0.08 a GB, and in object storage $6,000 to $21,000.
But a bucket is slow, fails apart from the database, and bills each request. Notes and votes must not depend on it.

## What leaves the store

| Option | Outcome |
| --- | --- |
| Whole leaves, below the store's interface | The first plan, dropped on reading the code. A run's row also has its facts' hashes, and any receipt or question that names a fact below the tip reads them. So votes would wait for the bucket, and a lost leaf could only be mended by forgetting the mailbox. |
| **Only bodies, in the core** | Each body leaves its hash, length and place behind. Everything but sending works without the bucket, a member's refill can be checked, and the simulator runs the same code. Neither store knows of objects. |

The price is what stays: 0.2% of a photo, and about 80 bytes of a small fact. Neighbouring runs are joined as they leave, so that one signature serves many. In the test of 200 notes of 400 bytes, the mailbox shrinks from 135 to 31 KB.

## Which way chunks take

| Way | For | Against |
| --- | --- | --- |
| Through the store, and then a haul | No link waits for the bucket, and objects are full. | Every byte is logged, replicated twice, read back and deleted. |
| Straight to the bucket | The store sees only small rows. | A link's confirmations wait for the bucket. Objects are about 1 MB, since a phone leaves only 2 MB unconfirmed. |

Both were built. One phone uploaded 50 MB three times to one relay, one cell of three copies, and SeaweedFS without TLS. That was the dev build on loopback, on a busy machine, and one way after the other.
CPU is in seconds, less what the idle servers use.

| For 50 MB | Relay | Cell | S3 server | WAL | Puts | Gets for a download | MB for each CPU second of relay and cell |
| --- | --- | --- | --- | --- | --- | --- | --- |
| No bucket | 0.29 to 0.37 | 0.94 to 1.00 | | 57 MB | | | 38 |
| Through the store | 0.41 to 0.44 | 0.68 to 1.24 | 0.57 to 0.59 | 57 MB | 13 | 16 | 38 |
| Straight | 0.24 to 0.28 | 0.15 to 0.20 | 0.57 to 0.63 | 1 MB | 43 to 49 | 44 to 50 | 118 |

A download cost the relay 0.12 to 0.14 s from the bucket, and 0.07 to 0.09 s from its cache of leaves.

The guess that the way through the store would be cheap enough was wrong: it was two thirds of the cost. The further puts cost $0.003 a GB at $5 a million, which is less than sending that GB to two other sites.
So a service goes straight, and falls back to the store whenever waiting would cost time: for a slow link, a small value, a note behind the chunks, or a bucket that is slow. The fallback is needed anyway, for old notes and for outages.
A relay on its own disk always goes through the store, since that is one local write. It was not measured the other way.

## Notes, and deleting

The notes are a row of the mailbox, and no table of their own. The head's compare-and-swap then makes "only if the note is still there" atomic, on both stores, and backups and moves carry them.
A forgotten mailbox loses its notes, and a write may land after its note has gone. So deleting goes by a listing, and not by the notes that were removed. Listing two billion objects costs about $10.

The model check has 122,000 states. Each of seven weakenings fails it: writing before the note, naming without it, reading the head before the listing, trusting a cached head, deleting before the note's removal is committed,
counting names, and deleting only what a review has removed.

A note of a write ends after 20 s by the wall clock. The hostile simulator set a relay's clock to before 1970, where it stands still, and the note stayed for good. It also found that a refill ignored the store's bound.

## When the bucket cannot be read

Ending the answer with `Busy` was the first plan. But a phone gives its own votes only after an answer has ended with `Done`, so they would have waited too. The answer now ends normally, and names what it left out.

To get a lost object back with no new message, the mailbox could claim to lack its facts. Phones would then send all later chunks too, and take the mailbox for out of date. `Wanted` names just the stretch.
