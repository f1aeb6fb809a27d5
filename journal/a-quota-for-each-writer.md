# A quota for each writer of a seat

**Decision:** each further stream or fork of a seat adds one quota to its allotment, up to three writers. The total of 9 quotas stays.

## The problem

[Allotments](room-for-each-device.md) rest on one thing: a device knows what it has written. After a lost data folder or a snapshot it does not.
Two films of 0.68 quota reached a relay that then went down, the phone lost its folder and saved them again, and the relay came back. The second film
[stayed pending](bugs/lost-film-turns-up-and-fills-allotment.md) until a compaction, a month or more later.

## The argument (R16)

A device that forgets its saves starts a new stream or forks its log. Holders see both, so they can count the **writers** of a seat: for each stream, the most branches in any one of its logs.
Each writer signs at most a quota of saves. So the seat's allotment, the total of all allotments and the orphans that leave the quota each grow by one quota for a further writer.
The reserve is derived from that total, and grows with it. The run that starts a branch counts already, so the order of arrival does not matter. Nothing new is stored.

In `journal/tests/models/room.rs` the thief fills four streams of each seat. Every take-over and base fits, and a reserve that is two quotas short still fails. Its longest tests now take 50 s and 3 GB each. Half the quota would halve that memory, but then the reserve that is two quotas short passed.

## Options

| Option | Verdict |
| --- | --- |
| A whole further seat for each writer, up to the total | The first design. It said that a thief gains nothing, since he can seat phones anyway. But that takes a quorum's commits, which a removed thief no longer gets. One seat could then use all 9 quotas, of which only 7 ever leave the count, and the journal would be full for good. |
| 9/8 of a quota for each writer | Only whole quotas of orphans leave the count, so each writer would take a further eighth from the owner for good. |
| A larger allotment for every seat | A thief gains no more by that. But holders would take three quotas from any device that is set to a higher quota than theirs. |
| A count of bytes for each writer | Forks share their beginnings, and a thief makes writers at will. It bounds nothing that the sum does not. |
| **One quota for each, up to three writers** | Chosen. The owner has the same room after a theft as before. |

## What it costs

- A thief with one seat can put 27/8 of a quota on a holder, where it was 11/8. He needed two more seats for that. The worst case over all seats is unchanged.
- A guardian of 0.9.0 has a reserve of about 18 quotas for one seat. A thief with altered software who fills five or more upgraded holders differently can pass that. Such a guardian then takes nothing over until it is upgraded.
- Holders of 0.9.0 still refuse the second film, until a quorum's receipts name it.

## What is left

A save waits once the forgotten ones and the new ones pass 25/8 of a quota. A snapshot whose two futures write to different lanes makes no fork, and so counts as one writer.
