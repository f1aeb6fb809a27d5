# A late closing relies on a base that it leaves out
- **Promise:** R9 and R10. A closing names all that its guardian took over.
- **Trigger:** a device is removed. Another signs the base for that, and is removed too before the closers hear of that base. A guardian that holds only that base closes after the second commit.
- **Came:** its closing names neither the base nor the first device's facts.
- **Found by:** `fleet hostile --kind edits --seeds 33000276`, at 1f96463d.
- **State:** fixed. `a_late_closing_names_what_it_took_over_if_the_base_for_that_is_ruled_out` has the order.

## Cause

`heads_to_close` leaves out the logs that a base stands for. It looked for that base among the facts from before the commit's closings had ruled any out. It now looks among those that it names.

## What it could cost

Only a closing after its epoch's commit could be short. With 3 of 5, each quorum has one of the three that signed that commit, whose closing names what it took over. So by this argument no acknowledged fact was lost, and the seed showed none.

## A second reading: the rule is the same, and 0.9.0 takes the closing

R9 and R10 have not changed, and nor have a closing's format or the check of a base. No phone computes another's closing: it reads the signed heads.
The cut is the same and lies within `named`, so the base that counts is never a later one than before. A closing therefore names all that it did, and at most the heads that it took over besides.
A guardian that had never heard of that base names those too. Guardians of 0.9.0 still sign the short closing, which the argument above covers.

The models of closings and bases pass, with the wide `a_removal`, `two_recoveries` and `three_recoveries_with_no_fact_but_the_bases`. The other wide ones were not run.

The order was played on the real programs. A device removes another, and its base reaches only two guardians. The other three commit a recovery, and the two close late.
With one of the three, they then serve the new phone, acknowledge its save, and recover again on wiped relays. A print showed that each late guardian of 0.10.0 took the new path.

| On 0.9.0 | Result |
| --- | --- |
| Nobody; all but the two late guardians; only those two; one of them, one other guardian and the first device | The note is restored twice, and all five guardians end in the same epoch and catch up. |
