# A simulated depot's index cannot rot

`fleet hostile --cells --kind deletes --seeds 33000245` failed at ffa99de1 with "the hosts never stop sending". A row of one relay had rotted, and each tour of its disk failed and began again.

The simulator's depot (`StoreDepot`) read a mailbox's rows to list it, and so met the rot. The real one lists from memory, and its `list` and `partition_sums` return no error at all. `Depot::list` says that it reads no bin.

The simulated depot now keeps its index in memory too. The same rows rot as before, and every read of them fails as before. No checker has changed. `a_rotten_row_fails_no_listing` pins it.

**Second reader** (a model): as strict, and the simulator was wrong. The real `list` and `partition_sums` read only memory and cannot fail. No checker, seed or fault has changed.
