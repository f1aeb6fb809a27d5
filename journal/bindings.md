# What the bindings cost

## The problem

Apps call the library through UniFFI. A save or a read should cost about what it does in Rust. One
timing program in each of Rust, Python and Kotlin makes the same calls, one at a time, on an offline
phone with a draft identity and real fsyncs: 3,000 values of 256 B and 11 of 16 MiB.

    cargo run --release -p kinfold-ffi --example timing
    bindings/run python timing
    bindings/run kotlin timing

The first run, at 922ccf1, showed two gaps. A small read took 11 to 16 times as long as in Rust.
Every 16 MiB save or read took 55 ms or more longer. Small saves are mostly fsyncs.

## What was tried

Before is 922ccf1, and after is the same library with the changes of 053f8d7. Each figure is the
median of three alternating rounds. The machine had 32 x86-64 cores and a load average of 55 to 85,
so wall times that include an fsync or last long varied by a factor of two or more. Those rows give
the process's CPU time for each call, which for Kotlin includes the JVM's compiler and collector.

| | Rust | Python before | Python after | Kotlin before | Kotlin after |
| --- | --- | --- | --- | --- | --- |
| Read 256 B with `get` and `read`, wall us | 22 | 273 | 335 | 321 | 117 |
| Read 256 B with `value`, wall us | | 153 | 142 | 153 | **44** |
| Save 256 B, CPU ms | 1.0 | 1.6 | 1.7 | 2.2 | 2.1 |
| Save 16 MiB, CPU ms | 118 | 214 | 167 | 197 | 138 |
| Read 16 MiB with `get` and `read`, CPU ms | 42 | 90 | 61 | 105 | 73 |
| Read 16 MiB with `value`, CPU ms | | 85 | 83 | 78 | 52 |

Nothing that changed touches Python's small reads, so 273 against 335 shows the noise.

1. **One call for a read.** `get` and then `read` cross twice, and a `Version` is decoded and encoded
   again between them. `value` does both in one step on the phone's thread, and halves the time.
2. **Stay attached to the JVM.** A call completes by a callback from the phone's thread. JNA attached
   that thread to the JVM and detached it again every time. The generator now adds a
   `CallbackThreadInitializer` to the generated code. Small reads in Kotlin became 3 times as fast.
3. **Copy values in blocks.** UniFFI treats `Vec<u8>` as any other vector, and moves each element on
   its own. `Bytes` has the same encoding and foreign type, and copies a slice. It saved 26 to 59 ms of
   CPU on 16 MiB in five of the six cases. Python's `value` showed no gain, which is not explained.

The worst gap, a small read in Kotlin, went from 15 times Rust's `get` and `read` to 5 times with the
same two calls, and to 2 times with `value`. Python's went from 12 to 6 times with `value`. What is
left there is presumably ctypes and the asyncio loop; it was not profiled. A large value still pays
for its copies into and out of UniFFI's buffer.

## Python's small reads, again

On 0.5.0 a small read in Python still took several times Rust's. Reading the generated code showed three costs, and the generator now
replaces those helpers (`bindings/generator/src/calls.py`):

1. Each argument was built in Rust's memory, with a foreign call to grow it and a context manager and a `memmove` for each field. The parts are now gathered in Python.
2. A poll that found the call done woke the event loop through its socket to say so. That was a second turn of the loop for each call.
3. Results were decoded through slices of a pointer, inside a generator. They are now copied once, and sliced as `bytes`.

A large result was also copied into fresh memory to get its length in front. It now moves up within its own.

These are CPU microseconds for each call, medians of three alternating rounds on one core, without link-time optimisation, at a load of 77 to 89.
The changes were timed only together. Python's "before" is 0.6.0 just before them.

| | Rust | Python before | Python after |
| --- | --- | --- | --- |
| Read 256 B with `get` and `read` | 40 | 292 | 149 |
| Read 256 B with `value` | | 126 | 74 |
| Read 16 MiB with `value` | 22,400 with `get` and `read` | 54,500 | 23,700 |

So `value` takes 1.9 times Rust's read, and the two calls 3.7 times. Saves did not change beyond the noise. On several cores, Rust's own small read
took from 24 to 184 microseconds from one run to the next, by how soon the other thread woke. That is why these are on one.

## Not taken

- **Borrowed `&[u8]` arguments.** UniFFI passes them without a copy, but the borrow lasts only for the
  foreign call, and a save outlives that. Kotlin callers would also need a direct `ByteBuffer`.
- **Blocking calls.** They would skip the event loop, but a read can wait behind an fsync, and that
  must not happen on an app's main thread.
- **The generator in the main workspace.** That was the first layout. The workspace optimises
  dependencies even in tests, and the generator's features made cargo build shared crates again: the
  first wheel took 14 CPU minutes. Alone and unoptimised, the generator takes under 3.
- **A hand-written stub for Python.** mypy cannot see the variants that UniFFI attaches to enums and
  errors at run time. A stub would repeat every variant, and its classes would not be the ones in the
  generated signatures. The generator amends the annotations instead, and mypy checks the examples
  against the result.

## Wrong guesses

- The byte-by-byte copy looked like the worst gap when reading UniFFI's source. It was about 2 times
  Rust, and small reads were 15 times. The JVM's part came to light through a warning, "JNA: could not
  detach thread", from an example that resumed on the phone's own thread.
- Rust 1.93's ready-made standard libraries for aarch64 and Android did not do for cross-compiling,
  because a dependency needs a newer compiler. The builds used 1.95 with `-Zbuild-std`.

## Listing, and the program's start

Timing `put`, `get`, `list`, `import` and `sync` through each interface left two large gaps to Rust. `docs/figures.md` of 0.9.0 has the table.

| Gap | Tried | Result |
| --- | --- | --- |
| Python lists six to ten times slower. | Reading each string in one call and not four | No gain: 62 to 66 ms of CPU for 5,000 keys, against 62 to 70. Three quarters of the time is the interpreter's, with a flat profile. Not kept. |
| | One loop that decodes whole entries (`bindings/generator/src/listings.py`). The generator fails if those records change. | Kept: 21 to 34 ms against 52 to 74, in three runs in turns. Of the rest, Python's collector takes a quarter, and only fewer objects would help. |
| The program's `list` of one key took 13 to 20 ms, and its `get` 4 to 7. | A profile, and three runs on a quiet machine | There is no gap: 5 to 8 ms against 5 to 9. The figure was the median of five calls on a busy machine. The wrong guess was that `list` paid for asking the phone's status. |
| A small call through the program takes 4 ms more. | Building only the options of the command that is run | Kept. Building them all took about 1 ms under `strace`. The gain was not timed by itself, and most of the gap remains. |
