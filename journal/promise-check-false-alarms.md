# Two false alarms of the promise check

Two runs of `tools.promise_check` failed on 0.7.0. Their records were gone, so each cause was looked for afresh on the
released program. Both times the check was wrong, and the program did what its manual says.

## "Acknowledged with two guardians in reach" (seed 8830201, `--relays 3`)

Each phone reaches each relay through a proxy of its own, its wire, and a cut makes that wire swallow bytes. But an
invitation names its sender's addresses, which are the sender's wires. A phone turns to those when its own are silent.
So a guardian that the check took to be cut off was in reach.

| Trial on 0.7.0 | A call goes over the wire that was dialled | A call goes over its caller's wire |
| --- | --- | --- |
| Cut three of five guardians, and save | Acknowledged after 5.1 s. `ss` shows all three on the owner's wires. | Still pending after 30 s |
| The seed as it is | The alarm came in none of 2 whole runs and 27 storms. In 5 of the storms' 103 spans without a quorum, a cut guardian was on another's wire, four of them from 1.5 s or later of the 3 s. | Passed |
| The seed's storm, with those spans at 10 s | The alarm came in 3 of 3, for 86 to 250 saves. Each such span had a cut guardian on an owner's wire. | 0 of 3 |
| The seed, with `acknowledge-at-two` planted | | Fails, with that alarm |

The longer spans served only to tell the causes apart. The check keeps its 3 s. The failed run itself was never repeated, so
that it failed this way is an inference: the leak is real, occurs in that seed, and gives that very message.

| Option | Verdict |
| --- | --- |
| Excuse a span in which a guardian may have been in reach | An exemption, and the cuts would still cut nothing. |
| A wire refuses other phones | It needs the same look-up as the last option, and takes away a path that real phones have. |
| A network namespace for each phone | It needs privileges, and a second way to start every client. |
| **A wire asks the kernel who calls** (`sock_diag`), and hands the call to that phone's wire | Chosen. Cuts and delays now hold whichever address a phone dials, and phones dial another's about 10 to 60 times a storm. |

## "Which nobody saved" (seed 8830205, `--rot --narrow --relays 4`)

One of two runs failed so again, with 55 violations about five keys. Each key had one put, which was pending when that
phone's disk was damaged. The listed fact had another hash, but the same key, phone, size and SHA-256 of the value. That is
a repair's copy (R14 of 0.7.0). Flipping one bit under five pending saves gives the same message for the three after the damage.

The check now takes an unknown fact for a put's copy only if all of this holds:

- the program is 0.7.0 or earlier, since later ones leave an orphan and save nothing unasked;
- the key, phone and size are the put's, and so are the bytes of every read;
- that phone's disk was harmed after the put began, and before anyone saw it acknowledged.

The copy then counts as the put in every other check, so a copy that undoes an edit fails as a value that came back. The failed
record now passes with `copies=5`. Marked as 0.8.0's, it fails with the same 55 violations. Each run that passes also forges
a copy of an acknowledged save in its own record, which must be caught.
