# A wiped cell shut out the journals that were never to need a pass

The tester of services (a model) found it.

**How it showed.** A service began to require passes, and its cell was wiped before a journal's phones had woken. Their `sync` then failed with "needs a pass". Restoring a backup from before the passes did the same.

**Cause.** The list was only in the journal's own cell.

**Fix.** `init`, `restore` and `import` keep a copy in `admitted_file`, as a separate relay does. `init` and `restore` add that copy to the cells. The list only grows, so the union is right.

**Test.** `a_journal_still_needs_no_pass_after_a_restore_or_a_wipe`.

**Cost.** One more file to back up. `init` reads the whole list.

**Given up.** A copy in every cell, since most services have one cell.

**Left.** The copy is on the machine that ran the command. If that cannot write it, the command warns and goes on, so that a read-only key folder blocks no restore.
