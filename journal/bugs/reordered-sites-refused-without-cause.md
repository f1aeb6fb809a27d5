# `init` refused reordered sites, with a wrong cause

- **Found by:** the tester of public reports (a model), on the real programs.
- **Showed:** only the order of `sites` had changed, and it advised replacing a sound relay.
- **Cause:** a site's place in the list counted.
- **Fix:** `init` keeps the last layout's order.
- **Test:** `the_order_of_the_sites_does_not_count`, and the case of this name.
- **Cost:** none is known.
