# Only guardians can say that nothing is missing

**Decision:** a guardian's daily proof names what it has vouched for, and a device derives `complete_as_of` from a quorum of
those. [The rule](../docs/protocol/completeness.md) is in `node/owner/completeness.rs`.

## The problem

0.7.0 listed six ways in which `sync` said "caught up" without an acknowledged save, and one in which a recovery ended without
some. Each rule that had been tried let a relay's answer stand for "there is no more". But a relay that was cut off sees the
same bytes as one to which nobody saved ([mailbox-is-not-current.md](bugs/mailbox-is-not-current.md)).

## Options

Only the last was built. The others were weighed by reading.

| Option | Why not |
| --- | --- |
| Need every mailbox in each wake | One relay that is down fails every wake, and relays that are put back together still pass. |
| Let relays ask each other | It helps only while both are up, and still trusts them. |
| Wait for a quorum in each wake | Guardians are online for minutes a day. It is offered, as `sync --complete`. |
| A statement of its own beside the proof | One more signature to make and check for each guardian, device and day. |
| A field in the proof | About 40 bytes for each log, and no new message. |

## What attacking the rule found

| Hole | Now |
| --- | --- |
| A main-lane receipt can cover a current device's chunk only through the head of a device that is then removed. The device ignores that head, and so misses the chunk. | A proof names the last fact of *each log* below its receipts. The model fails without that. |
| A device that wakes once a day challenges anew before it has the facts for yesterday's proofs, and could check only answers to its last challenge. | A nonce carries both of its times under a 128-bit secret part, so any earlier answer can be checked with no stored list. Relays thereby see the device's steady time. |
| A time in the vault would outlast the facts that it speaks of, when a data folder is put back. | It is a row in the data folder, tied to the seat. |
| A device can hold a fact and lack its key, and then shows the older value. | It needs the keys of its epoch, and no open wait for handovers. |
| A phone that had been a device before did not challenge while it recovered, and would have waited for good. | Any device that waits for proofs challenges. |
| A metered device lacks the chunks that closings name, so it would never take its epoch over. | The take-over leaves out large values too. |

## Handovers

A thief's deal can wrap false keys, and the true ones then come from the old guardians' handovers. 0.7.0 stopped waiting for
those once a peer with no gap had sent all its statements, so a relay that withheld them ended the wait. It had given up two
other rules. Waiting for a quorum of handovers in any case lets one junk fact block every recovery after a deal of 0.6.0, which
made none. Taking one guardian's word fails if that guardian is lost.

Now a guardian takes a deal over only with a quorum of its handovers, and its vault notes that. So after a deal that was taken over
under this rule, every proof asks for a quorum. After an older one, a proof names only what its guardian holds. A device looks
at this only while a fact does not open, so a recovery in which everything opens never waits for handovers.

**Cost.** A guardian change is never done if fewer than a quorum of handovers ever arrive. That takes a guardian that is lost between
delivering its closing and its handover, with no other old guardian left to stand in. A closing whose facts are lost does the same.

**A wrong guess.** At first newcomers waited only for the last deal's handovers. That seemed to leave a gap only after two false wraps in a
row, since an honest deal mends a wrap. A test showed that one is enough: an honest deal does not mend missing peppers. Asking for every
deal's handovers would bring back the blocked recovery. So each handover now says whether its guardian has held those of the deal
before. Any quorum of handovers has such a guardian if that deal was taken over, and a lone liar is passed over by the late handovers of others.

**Left.** 0.7.0 did not write down whether its guardians held the handovers. Its deals are covered once a quorum of upgraded guardians has
held them, which each notes with its first proof.

## What tests on the real programs found

| Wrong | Cause | Now |
| --- | --- | --- |
| A deal that committed under 0.6.0 or 0.5.0 was never taken over, if its leavers never upgraded. | The take-over asked for handovers that nobody owed. | A guardian needs them only if each closing in the commit promises one. |
| Metered and full guardians turned `silent` after 7 days, and `complete_as_of` stood still. | A guardian that lacked a sampled fact gave no answer. | It answers without the digest. Only a digest counts toward `recoverable`. |
| `lacks_room` missed a guardian that was full and also silent or resigned. | It counted troubles, and each guardian shows one. | It counts what the guardians have said of their room. |
| A guardian with a full disk looked well. | The failed write took all knowledge of it along. | The driver leaves an empty file, and the next wake says `full` before its facts come. |
| `complete_as_of.wall_s` could lie in the future. | It was the challenge's wall time. | It is at most now less the age. So is `proved_s`. |

At first an upgraded guardian counted each deal as old that was committed or open at its first fetch. One that upgraded late then took a new deal
over with no handovers, and helped to free the leavers. Now a closing says that it has a handover, and the commit carries that word to everyone.
A mark in the deal would not do, since a thief would leave it out. Nor would asking for handovers only once one is held: a relay could end the wait by
withholding all. The model checks do not cover closings of earlier releases.

A disk with no room even for one statement still cannot say `full`. That guardian answers no challenge either, and turns `silent`.

## Checks

- The model has 24,412, 92,328 and 98,328 states for a commit, a deal, and a deal with a stolen guardian. Dropping any one of its 8 conditions fails it within 7 steps.
- A recovery through a mailbox takes 9 wakes of guardians, as before.
- The simulator's checker first failed on its own mistakes. It took a guardian's claim about its own identity for one about the
  owner's, and a restore that changed nothing for a loss.
