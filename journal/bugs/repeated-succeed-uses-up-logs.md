# Repeated runs of `succeed` used up a device's logs

**Found by** the tester of people's stories (a model), on the real programs.

**How it showed.** The 16th run was refused, and so was the next large save.

**Cause.** Each pass that put a copy beside another value moved its device to a new stream for good.

**Fix.** Each stream has nine side streams, numbered in spare bits, and the device stays where it is. Eight take values, and the ninth only ends copies.
A pass picks one that descends from none of the key's staying values, nor from a hidden twin of one.

**Given up.** Going back to a lower stream after a pass: a device takes its own facts in a higher one for proof that its vault is stale, and would reuse it after losing its folder.

**Cost.** Four more bytes in each head of a side stream.

**Test.** `any_number_of_passes_put_a_copy_beside_a_newer_save`, which fails on 0.8.0.
