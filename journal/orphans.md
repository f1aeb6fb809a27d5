# Saves from a seat that was already lost

**Decision:** a phone that takes a new seat before it hears of its removal saves again what it wrote
after taking it, as new facts, where each is still its key's last word.

## The problem

A device is removed and added again while it is offline. Its user sees a working phone and saves.
Those facts are signed by the old seat, so by R11 they are orphans: never acknowledged, and missing
from the settled view for good. Five of 2,100 random fleet scripts did this
([promise-check.md](promise-check.md), finding 8).

## Options

Two were built.

| Option | Why not |
| --- | --- |
| Refuse saves from the acceptance until the phone is seated | It cannot tell a removal from a change that will be cancelled, and an offline phone must be able to save. |
| Name the old logs in the new seat's base, as a device that replaces its own key does | It needs no copy, but takes all or nothing. An orphan would undo a newer delete and could rank above a newer put. After a recovery, a save that the recovery never showed would become acknowledged. It would also settle whatever the phone had seen of another removed device. |
| Save again after any return | A stolen phone that is found and added again would apply the thief's puts and deletes. |
| Save again, unless the phone heard of its removal first (`76db0ec`) | It needs no new state. But a stolen phone that was kept offline, found and invited back applied the thief's deletes, and only a line in the manual stood against that. |
| Start a new log at the acceptance, and repeat only that | It uses up logs, fails an open upload, and hides from a restored phone that saves may be missing. |
| **Note the logs' tips at the acceptance, and repeat only what follows** | |

Whoever accepts the invitation holds the phone with the owner's consent, so that is where trust begins.
An invitation is not signed and anyone may use it, so a thief can accept the same one earlier. Hence the
last acceptance counts, and an owner who accepts twice leaves the saves in between as orphans.
The note is one row in the store. If the data folder is lost, damaged or put back, nothing is repeated.

An earlier invitation can seat a phone while its request for a recovery is open. If that recovery is what ends the seat, its
saves are repeated too. The first rule (`4c54a1c`) repeated all that followed the request, and was wrong: a second reader had the phone
stolen, removed, found and then recovered under the old request, and the thief's writes were acknowledged.
The second (`dbc0f40`) asked that no removal had committed, and so still applied them if the removal was only queued.
Now each `recover` with a link moves the note, as each acceptance does, even one that is refused. Both conditions stay,
because guardians can approve an old request without anyone touching the phone.

| Where to mark the last `recover` | Why not |
| --- | --- |
| In the vault | A new format, for a very rare case. |
| Start a new log, and forget the old tips | Three lines, but with the faults in the table above. |
| **The same note** | The first `recover` has no journal to note it in, so it is made when an invitation seats the phone. A phone that 0.4.0 had seated makes it at its first wake, and its earlier saves stay orphans. |

Looking for other ways to apply a thief's writes found three, each now with a test:

| Way | Cure |
| --- | --- |
| The thief replaces the key and writes offline under the old one. The phone is removed and added again, and its base adopts the old log. | A log is adopted only if replacements alone lead from its seat to the present one. |
| The thief accepts the invitation and writes. The phone hears of its removal, so the owner's acceptance made no note and left the thief's. | It deletes the note. |
| A backup of the data folder brings back the thief's note. | A store that is behind deletes the note. |

The new test at first passed for the wrong reason. With just three guardians online, the phone tried to repeat its orphans
once, a moment before its recovery was marked done, and was refused. They then waited for the next news. It now looks again.

The vault's list of own logs is the list of work, and a log leaves it in the
flush that stores its copies. If a crash comes between the two, each copy is already a newer write
and is not made twice.

A write is repeated only if every other write of its key is its ancestor. Other seats' orphans do not
count, or a thief could block it, unless a current device's fact names them: the copy would descend from
those, and so replace them. The phone first waits until it has every key, has taken over the
epoch that seated it, and has drained a peer.

## Operations

A second reader then had the thief queue `devices add` for a phone of their own. The queue is in the vault, and was refused only if the phone saw itself
without a seat. After a re-add or a recovery it never did, so **the thief's phone became a device.** 0.4.0 has this fault.

| Option | Why not |
| --- | --- |
| Cancel the queue at `accept` and `recover` | A proposal may still commit while the seat lasts, and guardians can approve an old request with no such call. |
| Refuse it when the removal's commit arrives | A crash between the store's sync and the vault's would lose the refusal. |
| **Refuse it whenever the vault has the key of a removed seat, and erase that key in the same write** (`e725807`) | An honest operation that was queued after the acceptance is refused too. |

The thief could also cancel the request, after which `recover` no longer moved the note. A cancel now deletes it.

A third reader found that the thief's admitted acceptances and objections outlived the seat too, so they go with the queue. And erasing the key early
made a wiped phone take its old seat for a forgotten one, until the vault noted the chain's length in the same write.

## The price

- The first fact's own state stays `orphaned`, and a fleet history has no `acked` for its line. Calling it
  acknowledged would be untrue of an orphan that was passed over.
- An orphan whose key another device wrote meanwhile is not kept beside that value, as a concurrent
  put would be. It is only in the key's history.
- A large value is stored twice, and counts twice against the quota.
- The owner's own saves from before the acceptance stay orphans, like those of any removed device (R5).

## Evidence

`tests/node/orphans.rs` covers newer values, deletes, a thief, a recovery and a crash at each sync.
`odd_scripts.py` demands the value in the last view, if it was saved after the phone was proposed again.
Its ordinary scripts seldom get there: 0.2.0, which repeats nothing, passes seeds 1 to 400. With `--returning`
it fails 163 of those seeds, all on that demand, and this code fails none. The tool does not check that
earlier saves stay orphans. Only the tests do.
