# look-up-forgets-removal-that-lost-an-epoch

Found by the tester of agreement (a model).

**How it showed.** An owner removed her stolen tablet, and look-ups doubted the keys. The thief's earlier rotation then won the epoch while her phone slept.
Look-ups returned the stolen key with no doubt, though her removal was still open.

**Cause.** A mailbox looked only at the open epoch's proposals, and a commit deletes those.

**Fix.** A device says in a standing letter which keys its open operations will drop (`journal/dropping.rs`). A mailbox doubts the keys while a current device's letter names one that the chain has not dropped since.
The letter names the phone, so the thief's `replace-key` does not shake it off. If the remover's own new key wins, each replica keeps her letter until that new seat speaks.

**The same mistake elsewhere.** The rule also covers a new key that has lost an epoch, a phone that is added before its bar, and the second of two removals once the first is committed.

**Options.**

| Option | Why not |
| --- | --- |
| The look-up's state notes the doubt | A server that did not look in time has no note, and none learns of a cancel. |
| The mailbox notes each removal that a commit deletes | It needs no letter. But nothing tells it of a cancel, and no peer refills it. |
| Doubt for as long as the letter names a seated phone | A phone that is removed and added again while the remover sleeps would be doubted until she wakes. So the letter has the epoch of the request. |

**Tests.** `sign_in/removals.rs`.

**Cost.** Two letters of about 140 bytes for each removal or new key. While a remover sleeps after a lost epoch, the doubt lasts, for all of the identity's devices.
An earlier release passes the letter on, but neither writes nor reads it. A relay that first hears of the letter after the remover's own new key has won cannot take it.
