# Honest answers where no rule can cure

Eighteen known issues were no bugs of the code. In each, two histories leave a phone with the same evidence and demand opposite acts.
They are now [limits of trust](../docs/guarantees.md#what-a-phone-cannot-tell). Each argument was attacked once, on paper only.

| Limit | The attempt to break it | Why that fails |
| --- | --- | --- |
| A late cancel | A grace after the consent | It only moves the line. |
| `sync` without a save, and the second restart | Ask the guardians | They are asleep. `sync --complete` is that option. |
| A snapshot signs again, or dates a look-up | Witnesses | Relays are wiped and refilled by that very quorum. Guardians need 4 of 5 awake, so two losses would end an identity. |
| A reused inode | Drop the seat when the file system is blind | An update of the system would end all such seats at once, and a quorum with them. |
| A late receipt | Adopt only what all closings name | With two guardians lost, an acknowledged save is in one closing alone. |
| A dealer with one vault | Deal after each removal | A deal needs yeses, so it cannot be automatic. |
| A passed-over share | Refuse the deal | An owner with two dead guardians could replace neither. |
| A revocation astray | Ask every relay | The ward's relays may be in no list that the sender has. |
| A wiped device and a busy relay | Give up after a time | That drops a save which the relay would have handed over. |

## What was built

- **Review.** The design said "without a quorum's receipts". Receipts are replaced, and after the base they cover everything, so that needs a stored note.
  The removal's commit is enough: a fact that all its closings name was held by a quorum before that commit. The list is computed from it, so every device with that commit has the same.
  "Named by any closing" is not enough, since a late guardian can make the commit again with the thief's write in its own closing.
  The list errs on the long side: it has honest saves that one closer lacked.
- **A passed-over share.** A sealed share does not show its key, so only the dealer and the guardian know, and the guardian is asleep. The dealer keeps a row.
- **A blind file system.** The guardian says so in a letter when it answers a challenge, and only if that has changed. A device's own file system is not shown.
- **The dealer** is read from the chain. One that has only replaced its key has not left.
- **Revocations.** Nobody confirms one, so all are listed. The token has the signatures that the removed phone left, and is checked as a peer's statement is.

## Small wrong answers

- A mailbox's denial of a draft counted as level. With saves it is now the cause `Draft`, and the wake is still over, so workers do not retry.
- `list --pending` took a delete for a key that the settled view has and the latest lacks. That missed the delete of a value whose receipts had not come.
  The core now opens the unsettled facts, and asks the index about their keys. With 5 of 105 facts pending, that takes 2 pages of 2 keys where the walk takes 51.
  Each page opens them all again, so it walks the index once that would cost more than the journal has facts. Times were not measured.
