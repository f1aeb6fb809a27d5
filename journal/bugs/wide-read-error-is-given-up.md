# A passing read error of megabytes is still given up as a bad sector

- **Promise:** P215, and K50. A gap in 490581dc, whose journal admits the loss only for one sector.
- **Trigger:** reads of the last 2.4 MB of a 3.4 MB `store-tree` fail in eight openings, a day apart. Then all reads work again.
- **Expected:** calls fail meanwhile, and nothing is lost.
- **Got:** a pending photo of 3 MB is gone. `wait` reports the loss. With `FROM=2500000 TO=3300000` it is lost though the last errors say "nothing was changed".
- **Cause:** `Tree::salvage` (`store/salvage.rs:78`) refuses only if pages of both sides would go. Nothing bounds how many of one side go.
- **Repeats:** 4 of 4. The control passes. The shim also fails blocks that were rewritten, as an outage does and a bad sector does not.
- **Cure:** also refuse when more than a few pages were given up for read errors.

Found by the tester of cancels and disks (a model).

**Open.** No cure has been tried yet. The case is in known-issues/cases/disks/.
