# No alert fired for a full or hung disk

Found by the tester of the operator's tools (a model).

**How it showed.** `/health` was 503 and each `sync` failed, but eight hours of such scrapes fired nothing.

**Cause.** No metric showed a full disk, an unsynced one or a stuck runtime.

**Fix.** The gauge `kinfold_healthy` is the verdict of `/health`. KinfoldRelayUnhealthy fires once that has mostly been 0 for about nine minutes.

**Tests.** `a_relay_with_a_full_disk_says_so_to_its_operator_and_its_phones`, and `alerts.test.yml`.

**Cost.** If all of a service's cells are down, it fires beside their own alert.
