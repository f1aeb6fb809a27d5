# `list --pending` left out an orphaned delete

**Found by** the tester of phones (a model), on the real programs.

**How it showed.** A removed tablet's put was listed, and its delete was not.

**Cause.** A delete has no version, and orphans were looked for only among versions.

**Fix.** A key with any orphan, held or parked, is listed.

**Test.** `a_key_is_pending_while_it_has_an_orphaned_delete`.

**Cost.** None.
