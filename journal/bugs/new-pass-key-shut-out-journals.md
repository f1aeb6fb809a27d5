# After `pass_key` was replaced, nobody could fill a wiped relay

Found by the tester of the operator's tools (a model).

**How it showed.** Every member had woken since the new key. After a wipe, each `sync` still exited with 4, `no_pass`.

**Cause.** A phone kept the first pass that a mailbox gave it, and never asked for another.

**Fix.** It asks again unless the operator or that mailbox signed the pass, and a different one takes its place.

**Test.** `tools/cases/operator/new-pass-key-shuts-out-journals.sh`.

**Cost.** About 130 bytes in each answer of a mailbox whose pass another key has signed.
