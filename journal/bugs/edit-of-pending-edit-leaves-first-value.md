# A value shows after an acknowledged save that replaced it through a pending one

- **Found by:** the tester of the clients' record (a model), on the real programs. [A recorded run](replaced-value-shows-beside-its-successor.md) had the same symptom.
- **State:** open, among the known issues.
- **Shows:** a tablet's pending edit replaces a large value. A laptop that has the edit, but not that value, edits again and is acknowledged. The first value shows beside the laptop's until the tablet's edit settles.
- **Cause:** only the pending edit's list names the first value, and no write repeats another device's pending list, which may be a thief's.
- **Tried:** repeating such lists, and counting one once its seat has a later acknowledged save. With either, [a thief can hide any value](../one-rule-for-values.md#the-two-conflicts).
- **Narrowed:** a put gives a hint that sorts the old value last, [also after further edits](replaced-value-comes-first-after-another-edit.md).
- **Test:** the case of this name, which is expected to fail.
