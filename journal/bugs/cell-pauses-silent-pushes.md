# A cell sends no silent push for an hour after two restarts or a move

**Found by** its developer (a model), as a cost of [the design](../pushes-in-a-cell.md). **Open.**

**Cause.** The budget holds whichever sites come back with old disks, so it rests on what relays remember. Two relays may send a push while the third is away.

**Two restarts.** Take two histories in which the third relay loses its links to both twins, and meets them again five minutes later, freshly started. In one they were down all that time.
In the other they sent Bob two pushes, and then came back with the disks that they had before. All three relays now hold the same in both, so they cannot push Bob in the first without a third push in the second.
A clean stop could write the claims down, but that disk can be put back just as well. So only one of three promises can go: the budget with old disks, pushes while a site is away, or this hour.
The hour costs least, since a phone still wakes by itself and questions do not wait.

**A move.** That argument does not hold here. The new cell could recall the claims from the former one, as it does from its twins, once all of those relays have stopped taking any. That has not been tried.

**Test.** `known_issue_silent_pushes_go_on_after_two_twins_have_restarted_together`.
