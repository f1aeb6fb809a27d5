# Stamps: noticing a mailbox that has gone back

**Decision:** a phone brings the mailbox's last generation and version in each question, and the mailbox compares them.
[The rule](../docs/protocol/sync.md#a-mailbox-that-has-gone-back) is in `relay/refill/lineage.rs`.

## The problem

A service has no second mailbox that could show its loss. A store that is put back with its whole disk does not know. `Outdated` notices that only if the
phone holds an acknowledged fact that the store lacks.

## Options

Only the chosen ones were built.

| Question | Chosen | Other | Why |
| --- | --- | --- | --- |
| Who compares | The mailbox | The phone | The phone would need one more round trip, and a state for a report that is under way. |
| Whose generation | The mailbox's, drawn at each loss | The store's | A phone that slept through a refill would begin another, once for each member. A mailbox that is forgotten starts its versions again in the same store. |
| Their order | A list of eight former ones | Versions that jump to the wall clock | That trusts a clock. |
| The version | A count of intakes | The count of the head's swaps | A folder does not sync the swaps that only note a visit, so a crash would look like a loss. |
| When the phone writes | With its next commit | At once | An upload raises the version, so each save would cost one more sync. |

A question grows by 6 to 8 bytes, and an answer with news by about 9. Each intake writes one more row of about 10 bytes.

## A wrong guess

We compared the stamp where the question is answered. But a device sends its pending saves ahead of its question, and those made up a version that had gone back by one.
The mailbox now compares before it takes them.

## A first guardian

A guardian that sleeps through the founding, and then finds empty mailboxes, cannot tell a wipe from a draft.

| Option | Verdict |
| --- | --- |
| The invitation carries the store's generation | A draft dials no relay, so its inviter has never seen one. |
| Its date, against the time at which the store began | Built first. It failed with a wrong clock, and on a file system with no birth times. Nor does either notice a relay that has forgotten one mailbox. |
| No empty mailbox is evidence | Chosen. Later invitations had that rule already, so it deletes a message, a field in the vault and each store's birthday. |

The cost is that a first guardian's `sync` exits with 5 until the founder's first wake, or for 30 days if the draft is given up. Its other journals are served as before.

## What is left

- If other phones have raised the version again before the one with the later stamp asks, nothing shows. [That is fixed now](bugs/restored-mailbox-made-up-versions.md).

A false stamp needs a seat, as `Outdated` does, and does no more harm: no vote, receipt or recovery waits for a current mailbox. A phone keeps one stamp for each relay's key, so a bad relay's reach no other.
