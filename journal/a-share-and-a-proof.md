# A share and a proof

**Decision:** a replica takes facts on anyone's word only within one **share**. Past it, a fact must come from a guardian, or be **proven** by hashes from a head that a guardian has named.
Every replica's reserve holds 12 shares. This builds most of [a reserve for proven facts](a-reserve-for-proven-facts.md), and shuts no release out.

## The problem

A take-over needs all that a quorum's closings name, and a thief can give each guardian something else. Three things then took the room of those facts.

- A mailbox had room for 12 quotas, and closings could name 81. [A thief with the unchanged program](bugs/thief-overfills-relays-and-blocks-recovery.md) used that.
- A phone took from a relay whatever might lead to an awaited head. [A bad relay, or an honest one that is filled after each wipe](bugs/thief-and-relay-block-recovery.md), filled the reserve with that.
- The reserve followed from the seats and writers that a replica knew of, and not from its disk. It could be larger than the phone.

## The argument (R16)

1. What a guardian takes from devices, friends and unproven mailboxes stays within its share, besides the small rooms for bases, deletes and recoveries.
2. All else that it takes was held by another guardian. So n guardians together hold at most n shares, whatever relays hold or say.
3. A mailbox takes one share on a device's word, or three in a cell, and all else from guardians. So it holds at most n + 3 shares, and a phone n + 1.
4. With nine guardians at most, 12 shares hold that. So nothing that closings name is ever refused for want of the reserve.

Logs count alike: a share is a 22nd of those that are free. Since mailboxes no longer add theirs, eight thefts in a row with no base between leave a recovery its logs.

`journal/tests/models/room.rs` checks this on real journals, for phones, a lone relay and twins. A relay that lies for the thief now stops nothing there. Taking its word for a proof does, and so does a reserve that is two quotas short.
In `tests/node/space/thefts.rs` whole nodes go through fills, wipes, outages and cut links. All 63 seeds end their recovery.

## The proof

The phone asks for it, when a mailbox's run is needed and past its share. It notes the heads of the closings that wait, of the link's parked receipts and of its own vault.
It sends those in `Trace`. The mailbox answers with `Step`s: the runs below them, newest first, with hashes in place of bodies. Each proven fact has a row of 39 bytes until it comes, so a short wake loses nothing, and memory does not grow.
Both messages are hints. Nothing is asked or stored while a journal is within its share, so the main path is as it was.

## Options

| Option | Verdict |
| --- | --- |
| A larger bound on relays, and nothing else | Built first. It ends the case with the unchanged program. Twelve wipes still took all of a phone's reserve. |
| A share of 2 quotas, so that a relay's 12 are enough | A quota of the smallest facts has rows of 4. And three offline devices would wait for months. |
| Passing the rest through a full mailbox in parts | A cell forgets no facts, since it could not refill a twin. |
| Dropping what no closing names, once room is short | A guardian may have vouched for it by then, and a bad relay fills the room again first. |
| The relay sends proofs unasked | It cannot know which heads the phone believes, or how far an earlier wake came. |
| A proof for all that is past the quota | The earlier trial. It shuts 0.9.0 out, and a relay that holds only part of a journal. With a whole share on anyone's word, both go on as before, unless a thief has overfilled the journal. |
| A share that follows from the seats | Replicas in different epochs would disagree on it, and honest journals would need proofs. |
| More room for unproven facts of the seats that a recovery has ended | No closing names those. But guardians would pass them on to the mailboxes, whose reserve five such rooms overfill. |
| Orphans in half of the reserve, as before | A thief with a second seat names them as parents, and closings then do. They now lie in the share. |

## What it costs

- An identity whose guardians close on that much can take 37 GiB of a relay.
- Past one share, facts pass only through a relay that has this rule, and that has room for all of a named fork at once. Until then wakes fail with `full`, and phones dial each other. That takes a theft, or a guardian with a far lower quota than the owner's.
- Past its share a phone fetches no orphans, and does not call that a failure. No guardian has acknowledged them.
- A phone's share is lowered so that all guardians' shares fit half of `total_bytes_max`: by default to 6.4 quotas for five guardians, and 4.5 for eight or nine. Saves of seven offline devices that each fill the quota then wait for a compaction.

## What is left

Three more holes were closed later: [tails](tails.md), [logs that multiply](bugs/logs-multiply-with-each-commit.md), and [orphans beyond a lowered share](bugs/named-orphans-fill-a-guardians-phone.md).

- **More than 12 shares.** Each newcomer that a thief fills adds one, and so does a guardian that he fills again after it has lost its data folder.
- **Thefts without end.** Each still uses up to 9 of 22 parts of the free logs, and half as many again with altered software.
