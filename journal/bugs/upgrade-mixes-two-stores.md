# An upgrade mixed two states, or ignored one

**Cases:** upgrade-resumes-on-changed-store, old-backup-over-new-store-ignored. **Found by** the testers of upgrades and of rival commits (models).

**How it showed.** An upgrade stopped, 0.5.0 saved more, and the next upgrade lost those saves. A backup of 0.5.0 that was unpacked
into a data folder was ignored.

**Cause.** The copy took the old files for frozen, and they were looked for only if there was no tree.

**Fix.** The header notes a fingerprint of the old files' lengths and change times. The copy starts again if that differs, if 0.6.0 began
it, or if the half-made tree is damaged. The old files stop counting in one rename, and until then a finished copy starts again too.
An old store with rows that turns up later stops the opening, with a message that says how to choose. An empty one, which 0.5.0 leaves
when it is run by mistake, is deleted. The vault's file is converted just before that rename, and 0.5.0 then refuses the home.

It was first converted after the store. A kill between the two let 0.5.0 begin an empty store and confirm saves in it (killed-upgrade-splits-saves, found by the tester of upgrades, a model). The test is
`a_store_of_an_earlier_release_counts_until_the_vault_is_converted`. Converting it before the copy would shut 0.5.0 out of a home that has no room for the upgrade.

That cure skipped any vault that the app passed, and so the `SealedVault` behind a `vault_key` (sealed-upgrade-splits-saves, by the same tester). Every vault is now loaded before the rename, and the same test covers it.
The cost is that a vault which is locked at that moment makes the copy start again.

Loading an app's own vault changes nothing, so its blob gets a prefix that 0.5.0 takes for a later format, and that the library strips. The test is
`a_store_of_an_earlier_release_counts_until_an_apps_own_vault_is_converted`. The other plan was to keep the old files until the node's first write to the vault.
It was not built: the node commits before that write, so a kill just after it would start the copy again and drop a commit that the vault names.

Killing the real program at each sync, and going on with 0.5.0, found a hole in the first version of this. The renamed database was
deleted before the header said that the copy was over, so a store that 0.5.0 made in between replaced the copy.

**Tests.** `faults::an_upgrade_never_gives_up_its_copy_for_a_store_that_the_old_program_made_afterwards`,
`faults::an_upgrade_that_was_stopped_keeps_what_the_old_program_did_meanwhile` and
`import::a_backup_that_is_unpacked_beside_todays_store_is_refused_until_one_of_them_goes`.

**Cost.** A folder with both stores does not open until a person has chosen. The header's `Import` has a new variant, which 0.6.0 cannot read.

**Given up.** Choosing by the files' times. A backup may keep or lose them, and either store may have the only copy of a save.
