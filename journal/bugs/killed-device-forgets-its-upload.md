# A device that was killed after its wake forgot what the mailbox had confirmed

- **Found by:** the model that built [`Had`](../heads-with-a-stamp.md), as a limit of it.
- **Showed:** a device uploaded a save and was killed, as platforms do after a wake. The service was put back to before that upload. The device gave its save again and said "caught up", though it could have shown that the mailbox had gone back.
- **Cause:** what a mailbox has confirmed waited in memory for the phone's next write, or for the app to close the phone.
- **Fix:** a device writes it before its wake ends, unless its disk is nearly full. One that is killed sooner has told its app of no confirmation.
- **Test:** `so_does_one_that_was_killed_after_its_upload`.
- **Cost:** one more sync of the device's disk in a wake that uploads a save and leaves it pending.
