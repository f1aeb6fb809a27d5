# `export` and `list` lose a value that is renamed while they run
- **Found by:** the tester of the clients (a model).
- **Showed:** under `serve`, with over 2,048 keys, a photo was renamed to a name that sorts earlier. The export exited with 0 and had it under neither name.
- **Cause:** each page was read from the state of its own moment.
- **Fix:** both take a `Snapshot`. It spools the pages, and then reads again the keys that `changes` lists, in the same call that lists them. So the result is the state at the last such call. If a repair or a compaction leaves those keys unknown three times, the command exits with 5.
- **Rejected:** starting again after any change, which a busy phone would never let end. Comparing two passes, which a rename there and back deceives. Listing as of one cut, which gives only preferred values and no save states.
- **Test:** `a_listing_of_several_pages_has_one_name_of_a_value_that_is_renamed_meanwhile`, and the case of this name.
- **Cost:** under `serve`, a listing of several pages reads its first page twice, and makes one small write.
