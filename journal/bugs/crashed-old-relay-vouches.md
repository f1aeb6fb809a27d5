# A killed relay of 0.6.0 vouched for a save that it had lost

Found by the tester of the operator's tools (a model).

**How it showed.** Both relays ran 0.6.0 or 0.5.0, were killed just after a save was acknowledged, and were upgraded. The tablet's `sync` succeeded without that save.

**Cause.** Those releases confirm an upload before they write it, and keep no gaps. A mailbox with no row of gaps was taken for one with no gap.

**Fix.** Such a mailbox starts with a gap of missed facts, in an upgrade and in an import.

**Test.** `crashed-old-relay-vouches`.

**Cost.** After the upgrade of all of a journal's relays from 0.6.0 or 0.5.0, its syncs fail until a quorum of guardians has woken, also after a clean stop. Saves go through.
