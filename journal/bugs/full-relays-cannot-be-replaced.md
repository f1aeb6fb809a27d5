# With three full disks, a relay could not be replaced while it ran

- **Found by:** the tester of the operator's tools (a model), as a lead.
- **Showed:** "c0 cannot do without b0 yet", for good.
- **Cause:** a relay that answers may go only once its twins are level with each other, and a full one never is.
- **Fix:** a full twin does not hold up the replacement of a full relay. Both twins must still be sure, so all that was confirmed stays on one of them.
- **Test:** `three_relays_whose_disks_are_full_are_replaced_in_turn`.
- **Cost:** until the new relay runs, a mailbox in which the two that stay differ may answer `busy`.
