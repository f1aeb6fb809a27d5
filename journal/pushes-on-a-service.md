# One budget for all relays of a service

**Decision:** each phone has one record in the store, with its token, what waits for it and its recent pushes. Any relay may send a push, once its swap of that
record has won. The relay that holds a cell's lease only looks for pushes whose planner has died. The rules are in [docs/pushes.md](../docs/pushes.md).

## The problem

0.7.0 kept all of this in one relay's memory. A restart forgot the planned pushes and could overspend the budget, and with more than two relays a phone could get four in an hour.
No app could get a push without first building a gateway that knew every phone's key.

## Who plans

These were argued, not built side by side.

| Option | Why not |
| --- | --- |
| The lease holder plans everything, from the news of commits | It would load each mailbox that another relay has just changed, 1,200 a second for each cell at 20 million people. News is only a hint, and a new holder would have to read every mailbox. |
| Each relay plans in memory, and only the budget is in the store | A planned push dies with its relay, and a phone that wakes at another relay is pushed on for a day. |
| **The record has the needs too, and the last relay to write it keeps the timer** | The budget then does not depend on the lease at all. It costs a write for each new need. |

Three things keep the writes few. A record names at most four journals, and then only says "receipts". The word that a push was delivered waits for the record's next write.
A wake writes only if something was waiting. With them, a guardian that is needed every minute costs under three writes for each push. An idle wake still costs one read of the record,
seconds later and off the wake's path.

A need reaches the store about 100 ms after its save does. If the relay dies in between, that push is lost until the journal next changes. Writing it first would add a second commit to each save's wait.

## When a push counts

A push may wait a minute for a provider. If it counted from when it was planned, the provider could see three in an hour, and the model check finds that.
Counting it from the last moment would cost 70 s of every hour. So it counts from the last moment until its fate is known.

A relay with a wrong clock would free turns early, so a service dates records by the store's clock. The hostile simulator sets relays' clocks by decades.
Its first five failures were all a wipe or restore of the whole store, which forgets the pushes too. For a while the checker excused that, by counting in each generation.
Now a generation that replaces another sends no silent push for an hour, and the checker counts across them. The price is that guardians refill the store up to an hour later.
A new service would seem broken in that hour, so a first generation is marked. An empty store looks like a wiped one, so the mark is given only with a key that is made in the same step.

## Telling a phone that its token is lost

| Option | Cost of an idle wake |
| --- | --- |
| The phone sends its token in each wake | Up to 2 KB |
| The relay reads the record and asks for a missing one | A read before the first answer, perhaps in a cell that hangs |
| The phone registers when a mailbox says that it was lost | Nothing, but a guardian that wakes after the refill never learns |
| **The relay names its store's life in 4 bytes** | 6 bytes. One damaged record is mended only by the daily refresh. |

## Libraries

`reqwest` makes the requests, `web-push-native` encrypts, and `p256` and `ring` sign. One client for all providers keeps the rules on redirects, proxies and authorities in one place.
`jsonwebtoken` would bring aws-lc or a second RSA into the relay, so the relay joins a token's three parts itself, and the tests verify them with that crate.
`web-push-native` names a record size equal to its one record, where RFC 8291 wants a greater one, so the relay writes 4,096 there.

Only the providers' own words for a dead token drop one. `BadDeviceToken` and a bare 404 from FCM also follow from a wrong setting, which would then drop every token.

## What is not shown

No real provider and no phone was reached. The rate of records on a full cell is not measured.
