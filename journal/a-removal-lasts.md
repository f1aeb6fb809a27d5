# A removal lasts until it has ended

**Decision:** a device gets no facts from when another device asks for its removal until that is committed or given up, or the remover has left. There is no exception. This changes R11.

## The problem

[The first rule](leaving.md) went by the proposal, which lasts for one epoch, and gave way to a device that removes its remover. So the unchanged program on a stolen phone
read the next password after `rotate`, after `replace-key`, or after removing the owner's phone. [The bug's page](bugs/stolen-device-reads-past-its-removal.md) has six such paths.

Look-ups had met the same gap, and each device already says in a standing letter which phones its open operations remove. Now one function, `Journal::removals`, answers for look-ups, access, `status` and events.

## Options

| Option | Why, or why not |
| --- | --- |
| **Chosen:** go by the letter too | It needs no new format. It is said at once, also for a removal that cannot be proposed yet. |
| Guardians carry the proposal into the next epoch | A proposal is signed for one prior state. Nobody could cancel it either. |
| The leaving device proposes its own removal when its remover sleeps | If the remover is lost, the owner is left with no device. |
| Keep the exception for a device that removes its remover | One tap defeats the rule. |
| Keep from each device only the facts of its remover | Receipts name all devices' facts, so it sees no acknowledgement either. And a third device's saves would reach the thief. |

The first rule had turned the chosen one down twice. Both reasons were weaker than they looked:

- **"A thief who strikes first cuts the owner off."** He can remove her outright, so this gives him nothing new. She needs no facts to remove him, to object or to recover, and her saves still reach the guardians.
- **"A device is cut off for good if its remover never returns."** It is told that it is leaving, and removes the lost remover, as it has to anyway. Under the first rule it was removed, unless the proposal lost.

## The argument

The rule only keeps facts back, which is the same as a slow link, so it is safe for R1 to R20. No commit waits for a device to get facts.
Each open removal ends with one commit that any current device can propose: the removal itself, or that of its remover. A recovery ends them all.
The first build missed that a device which is [catching up](bugs/wiped-device-is-leaving-for-good.md) could not propose, and let [another device's commit](bugs/reseated-thief-reads-later-save.md) end a letter's entry. Both rules now only follow this argument.

The model in `tests/agreement/leaving.rs` now has the thief's commit and his own removal, at any replica and any time. It holds in every state.
It fails if the word goes with its epoch, if the rule gives way, or if any of the three earlier parts is left out.

## What it costs

- A device that removes its remover sees no news and no acknowledgement until one of the two removals is committed. That takes about seven wakes of guardians.
- Each run that is passed on asks for the removals. So a journal in memory keeps them, and works them out again only when a proposal, a letter or the roster has changed.
- A guardian or relay with an open letter pushes no facts, as with an open proposal. Each save then takes one more round trip.

## What is left

- A thief whose removal of the remover wins, or whose addition of another phone does, reads all. Nobody can tell that from an owner who defends herself.
- If the remover's own new key wins first, its letter goes with the old seat. Replicas that had it remember it. One that never had it gives facts until the remover has woken in the new seat. So [the remover's own saves wait](bugs/removers-new-key-lets-thief-read.md), and the others [echo its letter](bugs/third-devices-save-reaches-thief.md).
  That leaves a letter which only mailboxes have had.
- Earlier releases pass the letter on, and heed only the proposal or nothing.
