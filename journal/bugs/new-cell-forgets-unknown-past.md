# New cell forgets unknown past

**Promise.** P256; import.md: "only a quorum makes it current ... It is also so in a service that had mailboxes under 0.8.0".

**Trigger.** That of tools/cases/operator/repeat-import-after-upgrade.sh, plus: a cell is added after the upgrade, and partitions move to it.

**Expected.** The tablet's sync fails, or brings "new". **Came.** Exit 0 and the note is "old", though "new" is acknowledged.

**Cause.** schema/2.sql sets `cell.has_unknown_past` once, in the migration. `init` gives a new cell false (founding.rs), and `hand_over` (moving.rs) does not carry it. `has_imported` (lists.rs) and `import_bans_1` read it from whichever cell has the partition now. By the code, a ban that 0.8.0 lifted likewise comes back (with its mailbox dropped) after a move, and after a backup is restored to fresh cells, since backups lack the flag too.

**Repeats** each time. CONTROL=1 (no move) passes.

**Cure.** Have `init` and `hand_over` spread the flag to all cells, and `restore` set it for a backup of version 1 (or keep it in the file).

Found by the tester of the operator's tools (a model).

**Fix.** `init` gives the flag to all cells if any has it. [A restore sets it too](restore-forgets-unknown-past.md).

**Test.** The case, in tools/cases/operator/.
