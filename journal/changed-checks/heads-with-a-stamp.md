# Checks that changed with the heads of a stamp

| Check | Now |
| --- | --- |
| The transcripts `save.txt` and `receipt.txt` | A device no longer sends a save again that the mailbox has confirmed. [That hid its loss](../heads-with-a-stamp.md). |
| The two known issues of resumed relays | They pass. That of the lone relay demands `Refilling`, and not just any shortfall. |
| `Without::Runs` in the model of stamps | The variant that must fail is now `RunsAndHeads`. With heads, `Runs` holds. |

**A second reading** found each as strict as before. Seven tests fail if the mailbox ignores `Had`. None demanded that an honest mailbox is never called lost, so two now do.
