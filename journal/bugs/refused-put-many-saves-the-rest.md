# `put_many` throws, and has saved the other items
- **Found by:** the tester of the clients (a model).
- **Showed:** in the bindings, one item was too large for the quota. The call threw `Full`, and the others had replaced their keys' values.
- **Cause:** the bindings collected Rust's result for each item into one.
- **Fix:** they call `put_all`, which checks the keys first. If a later item is refused all the same, the node is dropped before its flush and opened again, which is as safe as a crash.
- **Rejected:** a result for each item, since an app that ignores results would then lose saves in silence. A new error that lists the saves, which no present app catches. Weighing the items first, which would repeat every rule by which a save is refused.
- **Test:** `values_that_are_saved_all_or_none_take_no_other_save_with_them`, `test_a_refused_put_many_saves_nothing`, and the case of this name.
- **Cost:** such a call shares no sync with earlier calls. One that is taken back cuts the phone's links and ends its uploads, and watchers are told that they have missed events.
