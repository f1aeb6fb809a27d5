# A ward's mailboxes, and gaps that time does not close

**Decision:** no gap ends by time, and a holder counts only its ward's mailboxes. After 30 days, a gap or an outage is reported to
a holder and no longer fails its wake. [One home](one-home.md) has since replaced the outages and the devices' word.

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
| How a holder learns that its ward has moved too | A signed list, a token, or the devices' word (below) | Only the first two | That was built first, and gave wrong answers. |

## Cost

- If an app replaces all its relays with no signed list and stops the old ones, guardians' wakes fail for 30 days. Saves go through.
  Their recovery links go on naming the old relays first.
- A holder's wake fails while only a spare answers.
- A holder's vault has up to two more contacts for each ward.

## The devices' word

We had guessed that a holder who does not know of its ward's move only fails too many wakes. It also passed too many:

- Both apps moved, and the old relays ran on. The guardian was caught up on those while the ward's were down with a save in them.
  It also took an old one for a source, and told a wiped new one that it was current, which then misled devices.
- After such a move, a second update of the guardian's app dropped the ward's present mailboxes, since it had noted only the first.

A device now names its mailboxes, in `node/net/whereabouts.rs`.

| Question | Chosen | Other | Why |
| --- | --- | --- | --- |
| What the word does | Adds a set, of which the holder must reach one | Replaces the mailboxes that it had | That would spare the 30 days above. But a thief who removes the other devices could steer guardians away from the mailbox with the owner's objection. |
| Devices that differ | One mailbox of each | One of any, or one that all name | The first lets a thief's relay speak for the owner. The second may be empty for good. |
| What it holds | Keys | Addresses too | Relays could read them, and a thief could have guardians dial anything. |
| When it is signed | After a change, or an upgrade | By every device, or in each challenge | A journal whose relays never change pays nothing. |

A thief can fail guardians' wakes by naming dead relays, until the device is removed. Saves go through.

Two things are left. An earlier release did not write down a ward's listed mailboxes, so an update that brings other relays too loses
them, and the ward's word lies where the guardian no longer looks. And an outage is timed from its first failed try to its last, so a
holder that sleeps for 30 days between two short ones takes them for one. Counting only days with a try would fail a guardian that wakes
once a week for seven months.

## A withdrawn request

A device that had withdrawn a deletion went on objecting to its proposal, which lasted until the next commit. While it objects, its
wake needs every mailbox. It now ends that epoch with a rotation, as after a cancelled guardian change. The first attempt did so for
each of its proposals that destroys and has no open operation. That included the compactions that devices propose by themselves, and
six tests of space failed. It now asks whether the device objects to the proposal.
