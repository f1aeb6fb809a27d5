# `a_large_bin_is_not_read_whole` failed once (K28)

**Not reproduced, and no cause was found in the code.** The failure's output was not kept.

**By reading.** The test has one thread, no clock, no seed, and a folder of its own. The depot draws one random number, its salt, which
seeds only the checksums of records. Those are read only when a depot is opened again, which this test never does. Every length that it
asserts on is the same in each run, and it never syncs, so nothing is cleaned. That leaves its `unwrap`s of the system's own errors.
It writes over 20 MB to the temporary folder, so a disk that was full for a moment would fail it.

**Under load.** 600 runs of 600 passed, two at a time, on a machine that was compiling and running other tests.

The test is unchanged.
