# Importing separate relays into a service

**Problem.** Pointing phones at an empty service has them upload every journal again, up to 1.9 GB from one guardian, and drops the mail that only relays hold. Each journal has two mailboxes, which may differ,
and the service should be serving while the later relays are imported.

## Getting a mailbox in

| Option | For | Against |
| --- | --- | --- |
| Send everything through the intake | One path, and everything is checked | It checks every signature again. It cannot take a mailbox that has let old facts go, because the later ones follow from nothing. |
| Copy the rows | No checks, and it keeps such a mailbox | Two mailboxes number their branches differently, so the second cannot be copied over the first. |
| **Copy the first, and merge the rest** | Both | Two paths |

A wrong guess: that the order would not matter. If the second mailbox has let go of facts that the first never had, its waiting mail cannot be merged. So then the second is copied, and what the service held is replayed into it.
If that would lose anything, the copy is dropped, and the merge reports the journal as incomplete.

A mailbox of 256 MB cannot be one swap. Writing its summary last would hide half a copy, but a phone may found the mailbox meanwhile under the same prefix. So each relay's copy gathers under a prefix that follows from its key.

## Not current until both are in

`Downtime` looked right, since the service is then just the first relay after a pause. But phones close that gap by reaching all of a journal's mailboxes, and both old keys may lead to the one service. So the first import opens `Missed`, and
the last closes it, unless a phone or a relay has opened it again for a reason of its own. Which relay is the last follows from the old list, which the import therefore needs.

The two mailboxes' own gaps are joined, though one current mailbox would be enough. That costs a quorum's wakes in a rare case, and spares a rule.

## Leaving the folder alone

A relay's opening rewrites `origin` and an old index. Copying the folder first would need its size again, up to terabytes. So the depot opens its files to read only. The store of 0.5.0 is still copied, because its opening changes much more.

Operators will copy folders between machines, and a relay cannot tell a fresh copy from last month's backup. Treating each as lost would be safe, but would fail every `sync` until a quorum has woken. So the command asks.

## A relay that was killed

An import of 0.5.0 or 0.6.0 can lack an upload that the relay had just confirmed. Those releases [had not written it](bugs/relay-confirms-before-its-disk.md): killed right after a `sync` and
started again, with no import, each lost 5 of 5 uploads, and 0.7.0 none. The save stays pending on its device, which sends it again.

## Not done

Push tokens that a relay of this release keeps are not imported. The speed of a large import has not been measured.
