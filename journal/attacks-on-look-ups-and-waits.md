# Attacks on words, heads and attested waits

These are the orders that a reading of [`as_of`](as-of.md), [`Had`](heads-with-a-stamp.md) and [attested waits](attested-waits.md) suggested.

## What broke

| Find | Cause | Outcome |
| --- | --- | --- |
| A thief's compaction was released 6 days into a recovery, and the overwritten photo was gone. | A lapsed yes is stored as an open question, and only other answers held a release back. A relay that restarts a few times makes it lapse. | A lapsed yes holds releases back for 30 days, as a final one does. Holding them for good would let one ignored question fill the quota. |
| A device lost its data, and then nobody could sign in until three guardians had synced. | A small relay starts the mailbox again for a member that lacks what it let go. The new replica had the commits, but not the words. | The words move with the commits, also when a cell starts afresh. `words-outlast-a-fresh-start` showed it in both runs, and not in its control. |
| `as_of` was two days after a removal. | A guardian who had closed was put back with its whole disk, and its relay had missed the commit. | A known issue. It has the two histories of a snapshot that votes again. A data folder or a copied vault does no harm. |

## What held

| Attack | Shown by |
| --- | --- |
| Each twin loses its disk in turn, and one misses a removal | `words-outlast-a-twin`, on real relays |
| Three guardians and a relay of 0.9.0, which is put back past a confirmed save | `old-peers-leave-as-of-behind`, on the real programs |
| A twin misses words and then the deletion, so that it can never take them | The deletion erases the words of all. |
| A full relay or cell turns saves away, a push is cut off, or a link is metered | No mailbox is called lost. |
| A cell lacks two sites for the whole wait, while the owner or the guardians try it | The wait stands still. |

A wrong guess: that a cell notices a silent cut by itself. If no phone asks, its twins send nothing and the wait counts. That is the limit of trust that a lone relay has.
After an outage, a break that one twin counts late can cost a guardian one more interval between looks. That costs time, or a second yes.

## Planted bugs

Each was switched on in one build, and failed at least one test: one word as a quorum (4 tests), the later clock (1), a word after a closing (1), a mailbox that ignores `Had` (7),
heads noted before their confirmation (2) or without being level (1), any member attests (3), no stored tries (2), and no second yes (5).

## Argued only

| Doubt | Why it stays |
| --- | --- |
| A stolen device attests a wait | It can remove her other devices and seat its own with no yes at all, so a recovery gives the thief nothing more. |
| A stolen device sends `Had` to keep a mailbox refilling | A false stamp or `Outdated` does that too. A cell opens no second gap while one is open, and a removed device is not heard. |
| A phone is killed before its next write | It remembers an older `Had`, which proves less but nothing false. It still holds the save, and sends it again. |
| A mailbox's size leaves its words out | They are one row, of about 106 bytes for each guardian, and the relay's total counts it. In the quota they could crowd out a save that the guardians take. |
| One twin's clock is days behind | Guardians who reach it replace their words by older ones. That costs freshness only. |
| A guardian loses its data folder after its yes has lapsed | It forgets that it had said yes, so it holds no release back. The others still do. |

`Had` amid an import was not tried.
