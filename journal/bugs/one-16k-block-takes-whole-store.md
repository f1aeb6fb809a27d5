# One block of 16 KiB took the whole store

**Case:** `tools/cases/disks/one-16k-block-takes-whole-store.sh`. **Found by** the tester of vaults (a model).

**How it showed.** The first 16 KiB of `store-tree` were lost, and with them all 303 pending saves.

**Cause.** The store took blocks to have 4 KiB. Both headers lay in one larger block, which each checkpoint wrote. Both copies of a pending run could share one too.

**Fix.** The header has a copy in another file, and each block of 16 KiB holds one side of the border. [second-copies.md](../second-copies.md) has the options and the cost.

**Tests.** `tests/disk/second_copies.rs` loses each block of each file in turn, also in a store that 0.8.0 wrote. It also destroys all the blocks that are being written at each sync.
