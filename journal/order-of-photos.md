# The order of photos and notes

**Decision:** notes first, then pending photos in the order of their arrival, then further copies, across all of a phone's links. Uploads wait for no download.
A guardian gives a bulk receipt for each device. [order.md](../docs/protocol/order.md) has the rules, and `docs/figures.md` of 0.9.0 the results.

## The problem

A link's transfers took turns of four pages, whatever they carried. So a short wake brought parts of many photos and finished few, and a backlog of notes took turns with them.
The targets were 97% for `photos_in_turn` and 98% for `caught_up_link`.

Each late photo in a history was sorted by who was late: all guardians (the upload), some (their order), or none (the device did not see the receipts). `fleet sim --trace` then showed why.

## What each step gained

Percent of photos in turn, in one run of seed 1, which these steps were tuned on. The storm here has no note over 64 KiB. A photo is 0.5 points on the left and 0.7 on the right.

| Each row adds to the one above | `photos`, two relays | A service | `photo-storm`, two relays | A service |
| --- | --- | --- | --- | --- |
| Taking turns | 72.5 | 78.0 | 52.6 | |
| Notes, then awaited chunks, then copies, each with the shortest first | 83.5 | 85.5 | | |
| The oldest first, a first credit of 256 KiB, one mailbox for uploads, and uploading while fetching | 85.0 | 86.5 | 66.7 | 77.8 |
| A receipt for each device, and a probe before an upload moves | | 94.0 | 71.1 | 97.0 |
| `Next` and `Bar`, which order several links | 93.0 | | 97.0 | |

The parts of the third row were not measured apart here. In an earlier trial, keeping an upload at its mailbox gained 3 points, and the smaller credit 0.5.

A device with over 64 unsent notes gave them only after it had fetched the other devices' photos. Giving them at once took `caught_up_link` from 89.9 to 99.6 in one run.

## Which photo first

A model in which bytes flow with no frames or round trips compared the orders, on four seeds of each scenario:

| Among pending photos | `photos` | `photo-storm` |
| --- | --- | --- |
| The log with the fewest bytes left | 97.3 | 77.1 |
| The photo with the fewest bytes left | 98.1 | 86.0 |
| The photo that most guardians hold | 99.1 | 91.9 |
| **The photo that became whole first** | 100 | 100 |

The yardstick is itself first come, first served, and being early earns nothing. So it favours the last row. The price is that a film holds up later photos on a slow guardian until faster ones have acknowledged it.
The mean wait was not compared.

## R3: a receipt for each device

A replica stores a receipt only with the facts that it names. One receipt named the bulk logs of all devices, so a slow device had to fetch the others' photos before it saw its own acknowledged.

Splitting it is safe. A guardian's cover is the union of what its receipts name, as it already was for two lanes, and the parts name together just what the whole did.
Each part has a slot of its own, in which nothing replaces a receipt that vouches for more. Old receipts keep their slot and their signature. A slot needs a device of that epoch, so their number stays bounded.
`journal/tests/models/receipts.rs` checks on real journals that both forms settle the same, across an upgrade and a removal.

## A first mailbox that kept the turn for good

The first mailbox got the turn in every wake, and lost it only after 2 s of timing. So with wakes of 2 s, a slow one kept a photo from a fast one for ever. One that was as fast but kept nothing did so in longer wakes too.

| Option | Verdict |
| --- | --- |
| Probe at the start of each upload | Not built. Some wake is still shorter than the probe, and a mailbox that keeps nothing passes it. |
| Prefer the mailbox that last confirmed chunks | Not built. It takes the word of the mailbox that is in doubt. |
| Draw the mailbox at random in some wakes | Not built. It needs no row, but splits healthy uploads from their first wake on. |
| **Upload to all in every fourth wake without an acknowledgement** | Chosen. It rests on no timing, and on nothing that a mailbox says. |

On seed 21 of `photos-light`, 99.3% of photos are in turn with and without it, and one more note of 3,000 is late. No other period than four was tried.
It costs a commit in each wake with a large value pending. A long upload shares its path in one wake of four, as does a download of the same journal in that wake.
While a first mailbox stays slow and wakes stay short, each new photo takes four wakes, where 0.7.0 took one or two.
On a full disk the count is committed only after 10 s or at the wake's end, so a wake that is killed before then is not counted.

## What failed, and wrong guesses

| Tried | Result |
| --- | --- |
| An upload leaves its mailbox only under 60 KiB/s | A relay at 100 KB/s then keeps it, though the other is fast. A probe tells the two cases apart. |
| Timing that probe by its confirmations | They queue behind a download and arrive together, so a slow path looked fast. The relay times it now. |
| 60 KiB/s for downloads too | No gain. |
| A guardian hands a long fetch to the journal's first mailbox | No gain beside `Bar`: 97.0 either way. |
| Ranking alone, with gifts at the end of an answer | An answer of low rank may not end for many wakes, and a lost receipt waited for it. Hence `Lacks`. |
| Giving during an answer, with no other change | The answer sent the upload back. And a full phone asked and gave for ever, until that was limited to once for each state. |

## What is left

- **A note that replaces a large value descends from it,** and from all earlier photos of that device. So does each later note. No order helps that, and a cure must change R1.
  It explains nearly all late returns: without such notes, `photo-storm` has 99.6% for `caught_up_link`, and with them 76%.
- **A wake loses the frame that it ends in:** half a second on average at 1 Mbit/s. A device that uploads for ten wakes in a row falls behind the yardstick. Most late photos in `photos` are of such devices.
- A phone that guards others hears its own mailbox's answer behind two frames of their photos, so its upload starts up to 4 s late.
- A download that moves to the second mailbox takes an upload that begins after it along.
- A relay that sends older photos slowly, but a frame within every 3 s, keeps a faster one's photos waiting. That was not measured.
