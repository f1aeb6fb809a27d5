# A leaving device gets no facts

## The problem

A removal takes about seven guardians' wakes, and so often a day. Up to 0.9.0 the stolen device read every save of that day. The first thing that an owner does after "remove" is to change her passwords,
so those were the saves that it read: in 20 of 20 trials, whether she was online or not.

## What limits the cure

Whatever "remove" does at once, a thief can do to the owner. So it must be harmless, or undone by one tap.

| Option | Result |
| --- | --- |
| Hold saves back until the removal commits | A thief wins epoch after epoch with rotations, and no save is ever acknowledged. |
| Shun any device whose removal is proposed | A thief who strikes first cuts the owner off. In the trial she saw acknowledgements late or never. |
| **Shun it unless it proposes its remover's removal** | One tap gives her the facts back. It gives them to a thief who fights, too. |

In the trial, with 20 runs a row:

| | Password read under 0.9.0 | Shunning alone | With the proposal sent ahead |
| --- | --- | --- | --- |
| The owner is online | 20 | 0 | 0 |
| She is offline at first | 20 | 20 | 0 |
| The thief removes her in turn, or his rotation wins | 20 | 20 | 20 |

Her save took 4.4 guardians' wakes on average in every row, with the rule or without.

## Where the rule lives

The trial had a flag on each reader, hooks in the relay's and the phone's pushes, and two checks in the phone's uploads. Reading it for ways round showed three:

- A transfer that is under way sends later facts too, but its statements were chosen before the proposal existed.
- A mailbox that lacks a commit drops the proposal, and keeps the save that is pushed behind it. The model shows this one.
- A phone with a queued removal still answered the stolen device over a direct link, and pushed a save that was signed before its duties had run.

Facts leave a replica in only two ways, a `Push` and a page of a `Transfer`. So both now ask `Removals` in `sync/access.rs`, and no caller knows the rule. Bodies from a bucket go in such pages too.
While a removal is open nothing is pushed, and each page first sends the proposals that it has not yet sent. The node tells the journal of a queued removal each time that it takes it from the cache.

**Not chosen:** a fourth level of `Access`. A leaving device is a member in all else: its saves are taken, and it gets passes, receipts and wake-ups. Some thirty checks would each have had to choose.

## What it costs

While a removal is open, a save takes one more round trip on each link, and a transfer repeats the proposal, which has about 250 bytes. A device that is fetching a backlog uploads its saves only afterwards.
At other times the cost is one look at the list of recent statements for each pushed run and each page.

A device that the owner retires herself also fails its `sync` as `missing` if others save before its removal commits.

## What was left

The proposal lasts for one epoch. If anything else wins that, the device gets facts until the remover wakes again. The same goes for a second stolen device, whose removal waits behind the first.
To carry the proposal over would keep a device cut off for good if its remover never returns.
[A later rule](a-removal-lasts.md) does so all the same, and drops the exception for a device that removes its remover.
