# A wait counts only attested time, and lost waits need a second yes

**Decision:** only a mailbox of the home, or the owner's own device, attests a recovery's wait. A guardian stores each try before it makes it. After two lost waits it asks its person again.
This tightens R12 beyond [the last rule](a-wait-needs-proof.md).

## The problem

In each of three histories, a thief read the owner's data after a wait that she could not see.

| History | Cause |
| --- | --- |
| Three guardians reach only each other (`wait-runs-among-guardians`) | Any member attested, but her devices dial members only if they reach no mailbox. |
| An error page answers for all relays (`wait-runs-behind-error-page`) | A break needed two failed dials in one wake. Such a wake makes one, and a wake that is cut short makes none. |
| Three wipes each hide the request | After two lost waits, breaks counted unasked. |

All three took the lack of a sign for proof.

## Argument

The rule only delays a yes, which R12's models allow at any time. It stays live, since after a second yes any peer's answer moves the wait on.

`node/home/stance_holders/model.rs` drives the count through every history of six steps with two peers. No wait ends early on one yes. Each of 0.9.0's three rules ends one early.

## Options

| Option | Verdict |
| --- | --- |
| Store the count of failed dials | A front that never answers fails no dial within a short wake, and a killed wake stores nothing. |
| **Chosen:** store the try first, and let only an answer clear it | It needs no list of the ways to fail. It costs one more write for each comparison, and only amid a wait. |
| Other members and spares count after 7 days, as spares did | That still allows a recovery on silence. The second yes covers lost mailboxes too, so that patience has gone. |
| The relay attests that phones have reached it | A quiet relay looks the same as one that is cut off, so honest waits on small relays would never end. |
| Carry 0.9.0's count over | It may be time among guardians. |

## What it costs

An identity without relays, whose devices are all lost, has nobody to attest. Its recovery takes three waits and two yeses.
A wake with no network, or one too short for an answer, loses the time since the last look.

## What has no cure

A relay is cut off for the whole wait, and no guardian wakes. Or it is in reach, and the owner does not look. Guardians and relay hold the same in both, and the second must count.
Demanding a look every few hours would stop guardians who wake daily. So it is a limit of trust, and `limit_a_wait_stands_still_while_the_only_relay_is_cut_off_unnoticed` shows it.
