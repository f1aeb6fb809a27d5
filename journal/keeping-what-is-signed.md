# A relay of a cell keeps whatever is signed

**Problem.** A confirmed save may be on two relays only. Rot in any other byte of its mailbox on both [lost it](bugs/restart-drops-all-behind-rot.md).
The first salvage kept the sound leaves, but only if the summary, the slip, the ledger and every commit were sound, and only if no start had met the rot first.

**Decision.** Commits, statements and runs are signed, so they need nothing else on the disk to be believed. All other rows are derived from them, or can be had again.

1. A start applies each synced record of a cell's mailbox, also one with rotten pieces or after a lost one. The bad pieces read as damaged, like any older rot.
2. The depot keeps the sound leaves, and searches the bytes of all that it gives up for what looks like signed rows. Those are **scraps**.
3. The journal starts empty, with all that is left as its tails. Each row is checked as a peer's would be, and waits there until the mailbox holds what it follows from. That may be the genesis.
4. The slip stays if it is sound. The notes of objects are made again from the runs.

| Option | Verdict |
| --- | --- |
| Stumps for a record's bad leaves at a start, as first guessed | It leaves the head, which is all of a small mailbox. And a bad sector nearly always takes a header too, whose record then has no name. |
| Take the rows of the sound layers | Every sixth commit or so joins the layers, and one piece then has the save beside the summary. One bad bit would still cost both. |
| A checksum for each row | A new format, and 8 bytes on each row of the main path, for what signatures already show. |
| Apply a record with a bad layer only if a later one follows | It keeps the layers that this record had joined, but scraps get the same rows from the record itself. |
| Keep a slip that a sound layer has | A later layer may be lost, and facts that the slip had ruled out would then lie beside it. With no slip, a twin's rules them out. |
| Keep the ledger and the other rows beside the journal, if they are sound | Two paths, for rows that are made again anyway. Facts that were set aside for a lost object come back, and are set aside again once a member shows that it lacks them. |
| Drop the mailbox if no row is bad, since its rows may contradict each other | The summary is no longer kept, and a salvage decodes each row that it leaves. So the next one has nothing to meet again. |

With four runs in the head, each single flipped bit of the log now costs one run at most.

**A wrong guess** was that taking commits back from a tail needs no news. One of them may remove a device that is listening, so they go the way of a twin's goods.

**Another** was that a garbled run could simply stay in its tail. In 63 faults on the real programs (flipped bits, zeroed sectors, cut and deleted files) every read was right, but a relay came to hold up to twice what its twins did.
A scrap now goes once its signature fails. That it is refused is not enough, since a sound run may lack bodies by a commit that is still to come.

**A third** was that all of a run is signed. [The places of its bodies are not](bugs/salvage-keeps-garbled-place.md), so a scrap with any waits until the bucket has shown them to be sound.

## What is still lost

- The damaged bytes: a run, and whatever follows from it or from a commit that nobody else has.
- A piece that cleaning meets first. It leaves a stump, with no bytes to search.
- Scraps past 4 MiB, and the mailboxes in a damaged frame of the index.
- The facts of a mailbox that has lost its slip, if a twin's says that it has ever started afresh.

A disk with under 5 MiB free once lost all of the mailbox too. It [now waits for room](bugs/full-relay-drops-damaged-mailbox.md).

If a removal is lost and later facts are sound, a doubted answer can show those to the removed device, as long as no twin in reach has the removal.
