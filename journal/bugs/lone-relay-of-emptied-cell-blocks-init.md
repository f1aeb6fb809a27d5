# Removing a cell waits for push tokens that it does not have

Open. **Found by** the tester of the operator's latest fixes (a model). The case of this name shows it.

**How it shows.** Pushes are on, and a cell has handed over all its partitions. One of its relays comes back alone. `init` without that cell waits until the relay is stopped, and says that it is still handing tokens over. So it does if the new cell sends no pushes.

**Cause.** `init` now waits for a removed cell's tokens. A lone relay has no cell's clock, so it never goes through its records (`push/cell/mod.rs`).

**Why that stays.** Without it, a removed cell can take the only copies of tokens along.

**Cure to try.** A relay with no record of another cell has nothing to hand over, and needs no clock to see that.
