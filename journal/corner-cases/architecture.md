# Architecture

The corner cases and tests of [architecture.md](../../docs/architecture.md), which has the main rules.

## A phone

A journal is **calm** while nothing is open in it, and only facts and receipts have come since the phone last did all its duties. A flush then skips
the duties that cannot have work, such as voting. A debug build runs them anyway, and panics if one had any.

The test `only_node_connects_the_parts_of_a_phone` fails on an import that the manual's table of parts forbids. The parts' news goes through `Node`:

| From | To | Passes |
| --- | --- | --- |
| `Net`, with the links | The two roles, `Owner` and `Guardian` | A `Heard`: a plain value that says what peers have shown of one journal in this wake. And a `Notice` of what a frame has brought. |
| A role | `Net` | A `Want`, such as "ask each peer again". `Net` meets it when `Node` has finished with the journal. |

The vault has one **record** for each journal, with a part for each role. Only `env/record/` can change a field, and each change is a method
that says what happened, such as `lose_seats` or `close_epoch`. A role never touches the other's part, and `Net` touches neither. At each commit,
a debug build checks that the record's version, chain and vote have only risen.

A phone's `Standing` in a journal says what it may do there. The first that applies counts:

| `Standing` | Means | The phone |
| --- | --- | --- |
| `Repairing` | The journal is being made again from its own rows. | Does no duty, and no sync |
| `Stranger` | The vault has no record of it. | Does no duty, and no sync |
| `Behind` | The data folder holds less than the vault remembers. | Shows no view, and does only the duties that need none of what it lacks |
| `Left` | The phone is out of the roster. | Serves only the commits |
| `Sound` | None of those. | Does all its duties |

The duties that sign also need a `MaySign`. Only `env/standing.rs` makes one: once the phone has fetched in this wake, and unless the journal has halted.

The **store** is an ordered map in a tree and a log, with a checksum on every byte. The node reads all of it every 25 days to find damage, and fetches
again what it has lost.

## A relay

A relay holds no vault and has no duties, so it is a type of its own. All its threads share one `Mailboxes`, with a lock for each journal. Each connection
is one task with a `Visit`, which reads a frame, works on it and writes the answer. Work moves to another thread only if it may wait for the disk, so a
slow read holds up only those who want that journal. On Linux, the task itself reads what the kernel has cached.

The **depot** is the relay's disk: one log for all mailboxes, in which each mailbox takes a few reads. Small commits wait in memory and share one write and one sync, of which a busy relay makes one in 15 ms.
Simulators run the same `Mailboxes` on one thread, as a `RelayNode`.

## A service of cells

```text
                     phones: one key, any address, one connection
              site a                site b                site c
           +-----------+  rounds  +-----------+  rounds  +-----------+
 cell 0    | relay a0  | <------> | relay b0  | <------> | relay c0  |
           +-----^-----+          +-----^-----+          +-----^-----+
                 | forwarding           |                      |
           +-----v-----+          +-----v-----+          +-----v-----+
 cell 1    | relay a1  | <------> | relay b1  | <------> | relay c1  |
           +-----------+          +-----------+          +-----------+
```

## Where things are

| In `crates/kinfold-core/src` | Job |
| --- | --- |
| `agreement.rs`, `eligibility.rs` | The voting step and what may be voted on (R6 to R8). The model checks drive this very code. |
| `roster.rs`, `proposal.rs`, `chain.rs` | Rosters, what changes them, and the chain of commits. |
| `fact.rs`, `statement.rs`, `token.rs`, `wire.rs`, `rows.rs` | What is signed, passed by hand, sent and stored. |
| `journal/` | One replica: what it holds and what is settled. It never signs or decrypts. |
| `sync/` | What phones and relays share: access, comparing, quotas, credit and the gate. |
| `node/net/` | Whom a phone dials, what it asks and gives, and whether it has caught up. |
| `node/owner/` | A device's writes, keys, index, reads and operations. |
| `node/guardian/` | A guardian's receipts, votes, closings and key shares. |
| `node/founding.rs`, `node/invitations.rs`, `node/recovery.rs` | Founding, invitations and requests to recover. |
| `node/env/record/`, `node/env/standing.rs` | What the vault remembers, each change to it, and what a phone may do. |
| `node/env/binding.rs`, `node/opening.rs` | Keeping the store and the vault in step (R13 to R15). |
| `node/repair/damaged.rs`, `node/repair/parked.rs`, `node/repair/unrecorded.rs` | Making a journal again from a damaged or old data folder (R13, R14). |
| `node/env/second_copy.rs`, `node/owner/values/parked/` | Keeping pending runs twice, and making orphans of the writes that stay parked (R14). |
| `node/upgrade.rs`, `node/upgrade/` | Reading and mending what [earlier releases](../../docs/upgrading.md) wrote, on phones and relays. The library has `store/upgrade/` for their files. |
| `relay/` | Mailboxes, visits, passes, what is forgotten, and which phones get a push. |
| `layout/`, `relay/forwarding/` | Which relays make which cell, and passing a phone's frames to the cells of its journals. |
| `relay/twins/` | Rounds, pulls and catching up between the three relays of a cell. |
| `sign_in/`, `word.rs` | The token that a device signs, the guardians' daily words, and a server's look-up of the keys that check it. |
| `draft_backup/`, `node/backup.rs`, `node/restore.rs` | A draft's printed key and its file, and making and restoring that. |
| `packed/` | A sorted map in encrypted pages, which holds a device's index. |
| `testing/` | Nodes on links and disks in memory, for all tests and simulators. |
| `crypto/`, `limits.rs` | Every primitive, and every bound. |

## Why cost does not grow with history

| Job | Reads |
| --- | --- |
| Opening a phone | The vault and a few rows. |
| A wake with nothing new | A few rows for each journal. |
| Storing a run of facts | The tip of the log that it continues. |
| Storing a receipt | The runs at its heads, and a small table of what each guardian has vouched for. |
| Reading a key | One page on each level of the index, and one run. |
| Refusing a replay | The log's tip, or the statement that it would replace. |

A replica sums the statements of old epochs into one number, and reads them only when a peer's sum differs.
