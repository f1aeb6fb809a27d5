# Saves from a seat that was already lost

**Decision:** a phone that takes a new seat before it hears of its removal saves its orphans again,
as new facts, where each is still its key's last word.

## The problem

A device is removed and added again while it is offline. Its user sees a working phone and saves.
Those facts are signed by the old seat, so by R11 they are orphans: never acknowledged, and missing
from the settled view for good. Five of 2,100 random fleet scripts did this
([promise-check.md](promise-check.md), finding 8).

## Options

These were argued. Only the last was built.

| Option | Why not |
| --- | --- |
| Refuse saves from the acceptance until the phone is seated | It cannot tell a removal from a change that will be cancelled, and an offline phone must be able to save. |
| Name the old logs in the new seat's base, as a device that replaces its own key does | It needs no copy, but takes all or nothing. An orphan would undo a newer delete and could rank above a newer put. After a recovery, a save that the recovery never showed would become acknowledged. It would also settle whatever the phone had seen of another removed device. |
| Save again after any return | A stolen phone that is found and added again would apply the thief's puts and deletes. |
| **Save again, unless the phone heard of its removal first** | |

A phone that hears of its removal says so, and forgets which logs were its own. So the last option
needs no new state: the vault's list of own logs is the list of work, and a log leaves it in the
flush that stores its copies. If a crash comes between the two, each copy is already a newer write
and is not made twice.

A write is repeated only if every other write of its key is its ancestor. Other seats' orphans do not
count, or a thief could block it. The phone first waits until it has every key, has taken over the
epoch that seated it, and has drained a peer.

## The price

- The first fact's own state stays `orphaned`, and a fleet history has no `acked` for its line. Calling it
  acknowledged would be untrue of an orphan that was passed over.
- An orphan whose key another device wrote meanwhile is not kept beside that value, as a concurrent
  put would be. It is only in the key's history.
- A large value is stored twice, and counts twice against the quota.
- A stolen phone that has never heard of its removal, and accepts an invitation before it connects, does
  repeat the thief's writes. It cannot know whose they are. The earlier values stay in the history.

## Evidence

`tests/node/orphans.rs` covers newer values, deletes, a thief, a recovery and a crash at each sync.
`odd_scripts.py` now demands the value in the last view. Version 0.2.0 fails that on 1 of seeds 1 to
400, and on 3 of 200 scripts drawn with about three times the removals and returns. This version fails
none of the 400, and none of 600 such scripts.
