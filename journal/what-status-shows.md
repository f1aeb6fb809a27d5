# Full guardians, leaving devices and the margin

**The problem.** With three of five guardians full, saves stayed pending for 20 days and `health` said "Recoverable" with no trouble. A device that was
catching up called all five guardians silent, because it checks no proof and still counted the time.

| How a guardian says that it is full | Verdict |
| --- | --- |
| In its daily proof | Up to a day late, and a guardian that lacks a sampled fact gave no proof. |
| From the wake's own "no room" flag | A new wake clears that flag before any peer has answered, so the statement would flap. |
| A standing statement, from what each peer last offered | **Chosen.** It is set when an answer ends with facts that did not fit, and taken back when all peers' offers are held. |

**The margin** counts a guardian as lost by the challenges that it has ignored, and not by the age of its last proof. A proof also grows old while the
device sleeps, and an owner who returns after a month must not be told that her quorum is gone. The event comes with the daily challenge, so it needs no stored state.

**Wrong guesses.** A plain resignation first counted toward "quorum gone", although such guardians go on working. `full` gave way to `silent` after a week, and
only a configured limit set it. A model that tested the real programs found these.
