# Trying to break the cells

A tester who wrote none of the code read the rules and the code for a way to lose a confirmed upload or get a wrong answer, and then scripted each order.
A, B and C are twins. Most orders ran on the real programs, with `known-issues/faults/cell.py`. Those that need exact timing ran on the three relays of `twins/tests/`.

## What broke

| Order | What came | Cause | Cure |
| --- | --- | --- | --- |
| C pulls a photo from A. The owner gives A a removal and then a save. A dies before its round reaches a twin. | The leaving device read the save from C. | A gift sent the facts that came after its first page, but only the statements from before. | Each page first sends the new statements, but for receipts. |
| A takes a revocation, or the commit of a removal, while it has no link. One comes up, A offers the next save, and dies. | The same. | An offer has only the goods since the last round. | While a phone is on its way out, twins get news only by a pull. That was already so for an open proposal. |
| C is away. A and B each drop a damaged mailbox, and both lose power within a second. | A current answer without a confirmed save. | The forgetting was synced before the note that says *damaged*. | The note goes first. |
| One byte of A's index flips. A restarts, is refilled, and the cell is whole. Any time later, all three restart. | The cell never became sure again. | The damaged index stayed until the log had grown by 64 MiB, so each start took the disk for new. A missing segment likewise lost its mailboxes at each start. | The next tidying writes it anew, once the losses have been taken. |
| Two cells' data folders are swapped. | Both relays started, `status` said `whole`, and each cell copied the other's mailboxes for good. | Nothing said whose a folder is. | A folder is marked with its service and cell, and any other relay refuses it. |
| A lone relay's folder is given to a relay of a new cell. | It started as new beside two unsure twins, so the cell was never sure. | The same. | The same. |
| C is away. A and B are set up again from the folders that `init` wrote. | `sync` succeeded without an acknowledged save. | `new-cell` came back with the folders, and exempted both empty disks. | A twin that has been sure knows the first disks by their numbers (`copied-folder-exempts-empty-disk`). |
| All three disks fill up, as they do together. | No answer at all, where a lone relay goes on answering. | A full relay ends its links to its twins. | A relay says `full` at half its disk, and a full one stays in rounds (`full-disks-stop-reads`). Still open if other files fill the disks: `shared-full-disks-stop-reads`. Most likely a full twin cannot take the last chunks of another, so no round ends. |
| Each relay has a bucket's `folder` of its own. A photo is confirmed, and its relay dies. | No phone could read it. | Each empty relay marks whatever folder it finds, and only a body's place crosses. | A relay uses a bucket only once it finds that a twin does (`private-bucket-holds-only-copy`). |
| The bucket loses an object. A tablet asks B for it, and the owner dials A. | The tablet waited for ever. | What is wanted is a row of the relay that has missed it. | It [asks its twins](objects-in-cells.md#who-refills-them) too (`lost-object-asks-one-site`). |
| A machine is lost, and the operator has kept just what the manual said. | It could not be replaced. | Its `own.key` was nowhere else. | The manual now says to keep a copy. |
| A twin that has been frozen is thawed. | `status` said `whole` while it was 18 MiB behind. | It looked only at links and certainties. | It waits until they have caught up since they met. |
| `status` for relays without `metrics`, after 10 s. | Each was "not healthy". | Only with metrics did anything note that connections are served. | It is always noted. |

For the first two, a rule for all offers lost: "offer goods only on top of what that link has been offered". A mailbox whose last change came from a twin
does not know that, so most receipts would have taken a pull. A mark that is a file's name was chosen over one in the relay's note, since it can be checked before
the folder is opened. Opening gives a foreign folder a new number, which would make it new for its owner too.

## What held

- A 20 MiB value while each relay in turn is killed or frozen: the other device always got it. Each disk wiped in turn: 80 MiB came back in 1.4 s, within 40 MB of memory.
- A flipped byte in one relay's log, and in two relays' logs while the third is wiped.
- A disk put back in place while one twin is down and the other has been away: no wrong "caught up", and three guardians end the doubt (`old-disk-beside-absent-site`).
- One full disk: nothing was confirmed on one site, and the cell was whole a second after room came back.
- Each disk wiped in turn with a shared bucket: the photo was still read, and the bucket did not grow.
- `init`, killed after each of its files and run again. A new layout, one site at a time: saves went on, and wakes failed only between the second restart and the third.
- A relay of another service at a twin's address, and a relay with another's keys or layout, are refused with the cause.

## Wrong guesses

- The first tests of the removals revoked a device, which only a guardian or a friend can be. They failed with the cure as without it.
- A change of the slip could end a doubt without a new answer. The inbox turns such news into a prompt.
- A guardian's `Filled` could count although `Busy` had dropped its goods. A phone says it only after a further answer.
- A thief's forks could make a holding too long for the twins' wire, and so end every link. `tips` is cut to that bound.
- A page could go on from a mailbox that has been forgotten and partly refilled. The phone has by then been told the heads that it lacks.

## Left as it is

- A disk that is new while both twins restart strands the cell. One flipped byte in the index and a power cut of all three are enough.
- By reading only: a ban that is lifted while its relay is down holds until the sweep or a phone opens that mailbox there.
- A mailbox that cleaning drops is noted as damaged only at the next tending.
- The guardian whose word completes a fill still fails that wake, and succeeds in the next.
- Two machines with one `own.key` take each other's links by turns. The manual forbids that, and nothing detects it.
