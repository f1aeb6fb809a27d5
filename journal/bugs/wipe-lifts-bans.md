# Wipe lifts bans

**Promise.** P130 (refused until `--lift`), P125 (a service's backup needs only its key).

**Trigger.** `ban`, a wipe of the cell, `init`. **Came.** The banned journal syncs with exit 0. `init` says nothing of it.

**Cause.** Bans are only in the cell, and no phone refills them. **Repeats** 2 of 2. CONTROL=1 (no wipe) passes.

**Cure.** Keep a copy in `banned_file`, as for the admitted.

Found by the tester of the operator's tools (a model).

**Fix.** `ban`, `import`, `init`, `restore` and every relay keep a copy of the bans beside `banned_file`. `init` puts them into each partition that it starts empty, before it opens that.
The copy may have missed a lift on another machine. So it is never added to a partition that is served, where a ban would drop confirmed uploads.
It is not `banned_file` itself, since a service may have the key and settings of a relay that has yet to be imported.

**Tests.** `a_ban_outlasts_a_wipe_but_its_copy_undoes_no_lift`, and the case in tools/cases/operator/.

**Cost.** One more file. A machine with no relay knows only its own commands' bans, and one that cannot write the file warns.
