# What a mailbox keeps

**Decision:** a whole replica while the relay has room, and only what some member lacks once it is
past half of its disk.

## The problem

The starting design has a mailbox keep only the facts that some member lacks. With two million
people of 50 MB on two relays each, whole replicas are 200 TB. But a pruned mailbox has nothing for
a new guardian, a wiped phone or a recovery, until a member wakes and uploads it again.

## Options

Both were built: whole replicas in `2d9397a`, and pruning in `4aef46a`. One identity with 4.8 MB
that all seven members hold, then a recovery with the new device online and guardians waking in turn:

| | Relay's bytes at rest | Guardian wakes until done | Uploaded by guardians |
| --- | --- | --- | --- |
| Whole replica | 4,819,039 | 9 | 11,506 B |
| Pruned | 16,025 | 9 | 4,820,308 B |

Pruning is 300 times smaller here. It costs one friend's phone an upload of the whole journal for
each recovery or new guardian, and each mailbox that is asked. At 5% recoveries and 15% guardian
changes of 11 operations a second, that is 2.2 journals a second, or 110 MB/s of friends' uplinks at
50 MB each. A relay with spare disk should spend that instead. So the relay chooses by how full it
is, and neither has to lose.

## How

A relay learns what each member holds from the comparisons that it makes anyway, and only writes
that down once it is short of disk. It needs no new statement. It keeps the hashes of pruned facts,
so it still checks receipts and forks with the same code as a phone. Facts that come back go in a
table of their own, because their runs are cut at other places than the ones that were pruned.

A member that has been silent for 30 days stops counting, or one lost phone would pin the journal.

## Wrong guesses

- That pruning would cost a recovery a wake. With the new device online it costs none, because the
  request is eligible six wakes before it is done and the upload fits in between. With the new device
  offline until the commit it should cost one, which was not measured.
- That a relay could ask for pruned facts with an ordinary `Pull` from an earlier head. The peer
  takes each head with its ancestors, so the tip of one log vouched for the gap in another. It needed
  a message that names one stretch of one log.
