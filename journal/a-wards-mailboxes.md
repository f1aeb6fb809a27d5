# A ward's mailboxes, and gaps that time does not close

**Decision:** no gap ends by time, and a holder counts only its ward's mailboxes. After 30 days, a gap or an outage is reported to
a holder and no longer fails its wake. [The rule](../docs/protocol/sync.md#what-counts-for-a-ward) is in `node/net/wards.rs` and `refill.rs`.

## The problem

- A wiped mailbox became current after 30 days. A device's `sync` then succeeded, and `get` gave a replaced value.
- A guardian that reached only its own app's relay said "caught up".
- A guardian whose app got other relays left its ward's, and saves stayed pending.

0.7.0 had kept the first two because the strict rule fails a guardian's wakes for good once its ward is gone.

## Options

Only the chosen ones were built.

| Question | Chosen | Other | Why |
| --- | --- | --- | --- |
| Who times a gap | The relay, which tells its worst gap and its worst of the last 30 days | The phone | A phone cannot see a relay's restarts, so new downtime would be excused at once. Holders' wakes now fail on exactly the same days as before. |
| Who times an outage | The holder, in a row, and only while another peer answers | From any failed dial | A month in flight mode would end it. |
| Where kept mailboxes are noted | In a field of their own, and among the tokens' only once the app drops them | Among the tokens' from the start | A signed list could not tell them from a token's, and every ward's note would be saved again. |
| How a holder learns that its ward has moved too | A signed list, or a token | A statement in which devices name their relays | It would spare the 30 days below. It is one more statement, for apps that ignore the manual. |

## Cost

- If an app replaces all its relays with no signed list and stops the old ones, guardians' wakes fail for 30 days. Saves go through.
  Their recovery links go on naming the old relays first.
- A holder's wake fails while only a spare answers.
- A holder's vault has up to two more contacts for each ward.

## A withdrawn request

A device that had withdrawn a deletion went on objecting to its proposal, which lasted until the next commit. While it objects, its
wake needs every mailbox. It now ends that epoch with a rotation, as after a cancelled guardian change. The first attempt did so for
each of its proposals that destroys and has no open operation. That included the compactions that devices propose by themselves, and
six tests of space failed. It now asks whether the device objects to the proposal.
