# A panic in one visit ends the relay, and its phone comes back with the same frame
- **Found by:** a review of the code (a model). No input is known that causes such a panic.
- **Showed:** with a store that panics, the relay ended. Until it did, a sync could still confirm another link's save, which had gone with the mailbox's replica.
- **Cause:** the panic was noted only after the mailbox's lock was free, and nothing remembered which journal it had been. An error that is not the disk's had the disk opened again just as often.
- **Fix:** a panic fails all later syncs before the lock is free. The relay then opens its disk again, as after a disk's error. The journal hears `busy` for an hour, so its phone cannot repeat that.
- **Rejected:** going on with the other links, since the panic may have been inside the depot or the twins' state. And forgetting the mailbox as a damaged one, since the same bug would drop it on all three twins.
- **Test:** `no_sync_counts_after_a_panic_and_only_its_journal_is_refused_afterwards` and `a_relay_opens_its_disk_again_after_a_panic`.
- **Cost:** the first such fault of each journal still cuts every link once, and counts as a failure of the disk. A panic in a twin's goods or in a commit blames no journal.
