# Corner cases of the protocol

[The manual](../../docs/protocol.md) gives each rule's invariant, main case and example, and explains the words. These pages have the rest as of 0.10.0:
the exceptions, the timers, the rules for earlier releases, and the tests and model checks of each rule. Paths are in `crates/kinfold-core` unless a page says otherwise.
A **note** is a small value and a **photo** a large one. **Days online** are days with a wake.

| Subject | Pages |
| --- | --- |
| R1 to R5 | [Founding](founding.md), [saving](saving.md) |
| R6 to R12 | [Agreement](agreement.md), [keys](keys.md) |
| R13 to R15 | [Disks](disks.md) |
| R16 to R18 | [Space](space.md) |
| R19, R20 | [Moving](moving.md), [succession](succession.md) |
| The network | [Sync](sync.md), [order](order.md), [completeness](completeness.md), [versions](versions.md), [overload](overload.md) |
| Servers | [Cells](cells.md), [layouts](layouts.md), [the slip](slip.md), [objects](objects.md), [pushes](pushes.md) |
| The code | [Architecture](architecture.md), [special stretches and the index](formats.md) |
