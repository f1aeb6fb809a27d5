# Splitting `Node`

**The problem.** `Node` had 741 methods in 97 `impl` blocks, and 89 of their files called each other in one cycle. No line showed what it could touch.

**What was done.** A script rewrote only receivers. That left `Owner` 238 methods, `Node` 220, `Net` 165, `Home` 79 and `Guardian` 39, and 12 lines needed a hand.
A second commit only moved files. It also lifted each `impl Node` out of `net/`, `owner/` and `guardian/` into files named for their calls, such as `saves.rs`.
The core's 917 unit and node tests passed unchanged. [roles-and-the-network.md](roles-and-the-network.md) has the steps that followed.

| Option | Why not |
| --- | --- |
| Leave each `impl Node` beside the code that it calls | No test could then forbid a folder to name `Node`, and `Node` reaches everything. |
| Move every `impl Home` into `home/` | It would scatter features such as cards and challenges. A method of `Home` cannot reach the other parts, wherever it stands. |

**What it cost.** Fields that were private to one file are now visible in `node/`, since `Node`'s methods left that file. Widening them by the compiler's
errors once made the fields of the public `Upload` public. Only the lint for missing docs showed it.

**What came after.** `mending/` got a type of its own, and [the record's fields got an owner](owners-of-the-record.md).
