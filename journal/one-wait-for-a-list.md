# A write goes in one compaction with all that its list hides

**Decision:** a compaction may name a replaced write whose list hides another, if it names that other too. This changes R17's check.

Before, the hidden write had to be released first. So [each link of such a chain took a further wait](gate-of-cells.md#two-waits-in-a-row), of up to four months.

| Option | Why not |
| --- | --- |
| The write goes once a waiting compaction names the hidden one. | An asked compaction can end before an earlier unasked one. The hidden value would show until then. |
| Readers hide all that a waiting compaction names. | A thief's compaction would hide values before any device has checked it. |
| **The same compaction names both.** | Chosen. If a waiting one has the hidden write already, this names it again. |

The survey notes each such pair. The plan keeps a write whose hidden one must stay, and each device refuses a compaction that names one without the other.
If a crowded compaction would part a pair, it leaves out all such writes, and the next follows at once. A write that hides a pending one stays, as before.

**Left.** A rider still goes one compaction after the write that it names. It holds no value.
