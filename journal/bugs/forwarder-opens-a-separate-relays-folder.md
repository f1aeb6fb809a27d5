# A relay that only forwards ran on a separate relay's data folder

- **Found by:** a tester of the operator's commands (a model), by reading.
- **Showed:** it started without a word, though the manual says that a relay refuses such a folder. It served none of that mail, held the lock that an import needs, and tended those mailboxes as a lone relay does.
- **Cause:** neither kind of relay marks its folder.
- **Fix:** a relay that only forwards refuses a folder that has any mailbox.
- **Test:** `a_relay_that_only_forwards_refuses_a_separate_relays_mailboxes`.
- **A second fault,** which a tester (a model) gave as a lead: it had opened the folder by then. So it had written to the log, and upgraded a folder that the earlier release was still to run on. It now looks first, as an import does. The test demands that no file changes.
- **Cost:** a forwarder reads its empty folder twice at a start. A folder that only a writer can open is still refused afterwards.
