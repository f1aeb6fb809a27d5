# A device still holds replaced values after 130 days

Open, and not traced. **Found by** the hostile simulator: `--cells --kind months --seeds 34000113`. It fails at ffa99de1 with two values, and at 7bd23392 with six. Another commit may draw another story.

No answer is wrong, but their room does not come back. It may be kin to [the replaced note of a wiped device](replaced-note-of-a-wiped-device-stays.md).
