# A service's addresses and old keys

**Decision:** the runtime picks among a service's addresses at random, and puts last any on which a dial has failed or a link has ended (`net/ways.rs`).

## The problem

Phones tried a name's addresses in the resolver's order, so all went to one relay, and returned to it after it had sent them away.
On a path of over 250 ms several addresses took the call, and each got a handshake. Slow relays each got one from every phone.

## Options

| Question | Chosen | Other | Why |
| --- | --- | --- | --- |
| Who picks | The runtime | The core, which simulators run | Only the runtime sees the addresses behind a name, and it can race them: 250 ms for a silent one, against 5 s in turn. |
| Which links shun their address | All that end while the phone is online | Only after `Elsewhere` | The core then needs no new output, and a reset, a stall and `busy` all lead elsewhere too. |
| The separator | `+` | A comma | That was our first choice, but the manual's programs split their lists of relays at commas. |
| A quiet link to a silent site | A probe every 15 s, so at most 25 s | Every minute, so 70 s | Guardians that are online but idle would hold saves up past 30 s. It costs four times the probes, on such links only. |
| The longest wait between dials | 2 s for 40 failures, and then 6.4 s | 2 s for good | A token's dead relay is dialled for as long as the phone is online. |
| `busy` for a cell that is down | The relay asks for 64 ms, which phones double to 1 or 2 s | 2 s at most for every `busy` | An overloaded relay needs the longer waits that it asks for. |

These times follow from the bounds, and were not measured against each other. In one run on the real programs, with the primary's site cut off, the failover took 26.7 s and the slowest note 30.3 s.

At first a failover's refusals also doubled the wait after the next ordinary `busy`, to 8 s or more. The doubling now starts again when the relay asks for a longer wait.

## Old keys

A relay proves each of its `old_key_files` to a phone that names that key. A list that names an old key counts as naming the relay. Otherwise every mailbox would count as
moved until the new list, and as lost after it. Two old keys lead to one mailbox, so answers under them say so, and the phone then lets no mailbox vouch for another.
Old keys do not expire by themselves: a phone that wakes after 91 days is better off with the new list than without.
