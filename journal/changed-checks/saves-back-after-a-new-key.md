# The calm no longer awaits a save that may be a thief's

In seed 1238 of `--kind batches`, a device asks to replace its key, makes eight saves, and has its folder put back. Only seven had left it. They come back in the frame that brings the
commit, behind it. The vault remembers only the eighth, so nothing shows that the seven are its own, and a thief with the old key could have signed them. They are orphans, and the device lists them.
None was acknowledged. The calm demanded that they be, because a phone held them and the device had never been removed or seated by a call.

| Option | Verdict |
| --- | --- |
| Have the new seat adopt them | It would settle a thief's fork of the log, which is what a new key is for. |
| Count `ReplaceKey` as a seating | It would excuse every save of that phone, also those that its new seat must adopt. |
| **Excuse just the saves that the phone cannot vouch for** | Chosen. |

A save is excused only if a fault took it from its phone, it was on that disk again only once its seat had ended there, and the phone still reports the tip of its log as lost.
One that came back earlier, or whose tip did, must be acknowledged as before. The seed is in `they_hold_on_seeds_that_have_failed`.

**A second reading** found that the code demands all three conditions, and excuses only the calm's demand for an acknowledgement. The last condition is the phone's own word, and the other two come from its disk.
It does not demand that the phone lists the save as an orphan.
