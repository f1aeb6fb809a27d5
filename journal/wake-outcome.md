# What a wake came to

**Decision:** one function, `judge` in `node/sync/outcome.rs`, says what a wake came to. It is given, for each
journal, the standing of each peer and the facts known to be lacking. Both rest only on what peers said after
the wake began.

## The problem

0.5.0 had two answers, computed apart. `idle` meant that nothing was outstanding on the links that were up, and
`caught_up` that some peer had answered a comparison at some time since the phone went online. Neither asked
whether a peer held what the phone had, and a link that ended took its outstanding work with it.

One relay, behind a proxy that drops the first connection 8 MiB into a value of 30 MiB:

| | 0.5.0 | Now |
| --- | --- | --- |
| The owner's `sync` | Exit 0, `caught_up`, 22 MiB unsent | Exit 0, all sent, on 2 connections |
| A guardian's `sync` | Exit 0, not `caught_up`, 22 MiB unfetched | Exit 0, all fetched, on 2 connections |

A connected phone whose socket had died in silence reported success at once, from the answers of an earlier hour.
A metered phone dropped the heads of large values from what peers had offered, and so forgot that they existed.
A phone also said that it had caught up 30 s after losing the only peer that had offered it some facts. A test
required that, and now requires the opposite.

## Options

These were weighed by reading the code. Only the last was built.

| Option | Why not |
| --- | --- |
| End each wake with a comparison, and require equal digests | Replicas differ for good reasons: a metered link, a quota, a phone that may read only commits. It would add a round trip to each upload, and name no cause. |
| Require every mailbox | One relay that is down would fail the wakes of all its journals, which is what the second mailbox is there to prevent. |
| **One level peer, and no peer known to have more** | |

A peer is *level* once it has answered a comparison in this wake, and each side has taken what it lacked. A level
peer excuses one that is unreachable, busy or full. It does not excuse one that is still being dialled or compared,
because an empty mailbox is level with a phone that holds nothing. Nothing excuses a head that a peer has named and
the phone lacks.

## How long to dial

A relay that has answered in this wake is dialled again until time runs out, if the journal needs it. One that has
never answered gets two dials, so that a phone with no network does not spend its whole wake. Another phone gets
one more dial after a cut: most phones that hang up have gone to sleep.

## Naming the cause

The causes of a failed dial come from the TLS error. A relay used to refuse an unknown server name and a full house
with the same alert. It now answers an unknown name with its own key, which is public, so that the phone can tell
"another key" from "busy". A web server that refuses the protocol's name looks like a relay of another version.

## What went wrong on the way

- When the end of an abandoned pull arrived, the first version compared again at once, to spare a wait of 10 s. A
  phone that had abandoned the pull for want of room then pulled, refused and compared for ever. The hostile
  simulator showed it in 0.4% of seeds.
- The first version counted a metered *peer* as level, though it had pulled without the large values. The
  simulator's check of claims found that.
