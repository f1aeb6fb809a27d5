# `init` from an old copy of the operator's folder removed newer relays without a word

- **Found by:** a tester of the operator's commands (a model), as a lead.
- **Showed:** with the old description and any change to it, a forwarder or an empty cell that had been added since was retired for good.
- **Cause:** `init` took the relays' later layout, and removed whatever the description lacked.
- **Fix:** it refuses once it meets a relay that neither its own layout nor the description has, unless it follows a run of its own that was cut short.
- **Test:** `init_from_an_old_folder_removes_no_relay_that_it_has_never_heard_of`.
- **Cost:** none.
