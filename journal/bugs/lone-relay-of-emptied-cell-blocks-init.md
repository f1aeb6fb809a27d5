# Removing a cell waited for push tokens that it did not have

**Found by** the tester of the operator's latest fixes (a model).

**How it showed.** Pushes were on, and a cell had handed over all its partitions. One of its relays came back alone. `init` without that cell waited until the relay was stopped, and said that it was still handing tokens over.

**Cause.** `init` waits for a removed cell's tokens. A lone relay has no cell's clock, so it never went through its records (`push/cell/mod.rs`).

**Fix.** A relay whose cell has no partition goes through its records without the clock, and hands over any that it finds. The clock only dates looks, of which it makes none, and lets empty records expire.
Other relays still wait for it, since their first round also plans their pushes.

**Tests.** `a_lone_relay_of_an_emptied_cell_hands_over_its_records_and_says_so`, and the case of this name.

**Cost.** None.

**Left.** If the new cell sends no pushes, nobody takes the tokens. `init` then waits until the old relays are stopped, and says so. Going ahead would drop the only copies, which is for the operator to decide.
