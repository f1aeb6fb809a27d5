# The audit of cells checks a forwarded answer against the wrong disk
- **Promise:** rule 4 of cells, "An answer has all that was confirmed or shown before its question".
- **Trigger:** `fleet hostile --cells --kind repairs --seeds 41011707`.
- **Came:** "relay 1: its answer lacks what was confirmed or shown before the question, which the sites {0, 2} have synced", of a guardian's stance in version 4.
- **Method:** at 60aa85cc, a print of each item, disk state and answer that the audit sees. Then, after e68f3c86, a print of each answer's holder and of the stances in the mailbox that wrote it. The seed fails at both with the same stance, though the stories differ near the end.

The audit is wrong. The answer has what replaced that stance.

1. Relay 1 is cut off, and its disk stays at the digest `f48824a9`, which has no stance.
2. Relays 0 and 2 sync the guardian's later stance, in version 65542. So they count as holding version 4, and phones are shown that state.
3. A guardian uploads to relay 1, and asks. Relay 1 is behind, and forwards both to relay 2, as rule 2 says.
4. Relay 2 answers from a state between two syncs, whose digest no disk has had.
5. For such a digest the audit read the disk of the relay that the phone had dialled, if that was one of the cell. That is relay 1's, which had no part in the answer.

| Run | The answer's digest | What the prints show |
| --- | --- | --- |
| 60aa85cc | `0bb77df0` | No disk has had it. The audit compares with `f48824a9`, while the other two disks lack no stance. |
| After e68f3c86 | `8c9bafda` | The leg ends at relay 2. The mailbox with that digest has the stance in version 65542. |

The check is sound only for a relay that answers its own phones. It takes a lagging relay and a state between two syncs at once, and about one answer in 500 is of such a state.

**Cure.** [Read the disk of the relay that wrote the answer](../changed-checks/audit-of-forwarded-answers.md).
