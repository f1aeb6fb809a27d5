# A snapshot of a draft said that it had caught up

Found by the checker of the clients' record (a model).

**How it showed.** A founder's whole disk was put back to before `found`. Each `sync` succeeded with no connection, and `get` showed a value that an acknowledged save had replaced.

**Cause.** A draft took its own word that there was nothing to fetch, and asked nobody.

**Fix.** A draft on a phone that has relays asks its mailboxes. It is level with one that holds no such journal. A genesis that checks proves that the vault is old, so the phone gives up its seat as after any other proof of that (R15), and can recover. A draft hears only whether a mailbox holds the journal, so it still gives none of its facts.

**Test.** `tools/cases/phones/snapshot-of-draft-says-caught-up.sh`.

**Cost.** A draft's wake makes one dial for each mailbox, and its `sync` fails if none answers. Nothing changes after the founding. A mailbox that lacks the genesis without knowing still deceives, as for any journal.
