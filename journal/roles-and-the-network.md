# Roles and the network

**Decision:** `Owner` and `Guardian` hold no `Net`. They read a `Heard` and leave `Want`s, and `Net` returns `Notice`s. What only a relay does has left `Journal`.

## The problem

The roles called into the network in about 50 places, and the network called back in five. Some of those calls looked like questions and were acts: `has_waited` could void every
answer of the wake. A new sync protocol would have had to keep all of that true.

## Wants

A want takes effect later than the call that it replaces, and one of them is about safety. When a wait ends, a guardian must hear its peers afresh before it votes, even within the
same duty.

| Option | Verdict |
| --- | --- |
| Each step returns its wants | Some 130 calls would change, and each caller could forget one. |
| A guard that meets the wants when it is dropped | It cannot return a disk error, and has no journal. |
| A read-only view of `Net` | No copying, but the roles would still depend on its insides. |
| **Wants wait in `Home`'s outbox, and every `Heard` foresees them** | An answer that a want has voided is never read, by a role or by `Node`. |

No test and no transcript changed. Three things happen in another order:

- A notice is handed on after its frame's messages, and not among them.
- Revocations are delivered after the owner's other duties, by `Node`.
- A long job keeps its small new facts for one push at its end. It lets go of them only once they are too many to push, and peers then compare.

`Node::with` still passes on news. Reads were to have a way round that, but `keep_orphan` and `discard_orphan` write through the same door. News that one of them left behind
would be taken for the next peer's, and a phone that hears its own fresh fact from a peer gives up its seats. Reads need a `&Journal` first.

## The relay's part of a journal

The members and the policy of forgetting are in `relay/`. The cut of forgotten facts stays in the journal, whose reads need it. Three fields of the relay's stay in the summary's row, as its
`Annex`, because the row's format is unchanged.

Holding them outside `Journal` and joining them at each save was rejected: any plain `save` on a relay would then erase them, and the row's size counts against the quota to the byte.
They can leave when they get a row of their own.
