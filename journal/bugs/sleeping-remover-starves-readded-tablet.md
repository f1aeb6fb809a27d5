# A sleeping device's letter keeps a phone that was added again from its data

**Found by** a tester of the fixes to removals (a model). The case of this name showed it, in four of five runs.

**How it shows.** Two devices remove a tablet, and the one that loses sleeps. The tablet is added again. It answers `busy` until the sleeper wakes or is removed, and `status` blames the guardians.

**Cause.** A removal's letter now [counts until its own device's operation ends](reseated-thief-reads-later-save.md), or a thief would read later saves.

The addition was of no use in any case, since the sleeper removes the tablet when it wakes.

**Fix.** A phone that has been removed is not added again while another device still asks for its removal. The refusal names that device, and says to sync it or remove it.

| Option, not taken | Why not |
| --- | --- |
| Another device's commit ends the entry | A remover that has slept through a removal and an addition asks in the same words. That was the leak. |
| A replica ends an entry that it had before the addition | A mailbox that lags has it in that order too. |
| The addition names the requests that its device has heard, and ends them | It is sound if each request has a name of its own, which the commit would have to carry. The nonce is its only free field, and earlier releases fill that at random. |

**Tests.** `a_phone_is_added_again_only_once_a_sleepers_removal_of_it_has_ended`, and the case, which [has changed](../changed-checks/tails-and-returns.md).

**Cost.** The tablet comes back only when the sleeper has woken or been removed.

**What stays.** If the adder has not heard of the sleeper's request, the tablet is added and marked `leaving`. That looks just like a removal that was asked for after the addition, so it must get no facts.
