# A sleeper's late copy moves up in the history

**Found by** the tester of successors (a model). 0.8.0 has it too. Its case is `tools/cases/succession/late-copy-returns-to-top-of-history.sh`.

**Promise.** P72.

**How it showed.** A sleeper copies pin=old late, and the history is rightly `new old`. After `put pin mistake` it is `mistake old new`. All clocks are true.

**Cause.** The late copy has more ancestors than the copy that replaces it. The history corrects that only at its very start.

**Tried.** Placing values by their dates, which [gave other wrong answers](history-calls-the-older-value-latest.md). The list that ends the copy names only its hash, and not the value that had replaced it.

**Since 0.10.0.** A copy [carries its original's rank](../firm-writes.md#the-history), and the case passes.
