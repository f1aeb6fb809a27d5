# A thief could fill a guardian's whole phone with orphans

- **Found by:** the author of [shares](../a-share-and-a-proof.md) (a model), by arithmetic.
- **Showed:** with nine guardians, one identity could take 20 GiB of a phone whose default total is 16 GiB.
- **Cause:** a phone lowers its share so that all guardians' shares fit half of its total. Orphans that had left the quota raised it again, up to 9 quotas. A thief with altered software can make such orphans, and then have closings name them.
- **Fix:** orphans raise the share only until all shares would take three quarters of the total. With the small rooms for deletes and bases that is under 13 GiB.
- **Test:** `all_guardians_shares_leave_room_on_a_phone_however_many_orphans_are_in_them`.
- **Cost:** none with five guardians and the defaults. With nine, the share stops at 5.3 quotas, so an owner with over 4.3 quotas of orphans cannot use her whole quota.
- **Left:** a share is never below 4.5 quotas. A phone whose total is under six quotas for each guardian has less than a quarter left.
