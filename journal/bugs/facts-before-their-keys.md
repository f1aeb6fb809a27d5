# Facts can arrive before their keys

**Found by** `a_site_that_is_cut_off_never_says_caught_up`, once, on an overloaded machine: a put answered `busy`, "waiting for keys from the guardians".
`fleet sim --cells 1 --relays 6` shows it in 7 of 113 scripts with a site cut off, a rotation every 4 s and round trips of up to 500 ms. The traces have three causes.

| An answer | Lacks |
| --- | --- |
| With three commits or more | The key shares of all but the last two epochs, which are shelved, and are compared later |
| To a question about shelves, if a commit has come since | The recent statements, although it has the commit and the facts |
| That takes several frames, with a commit between two of them | The new epoch's statements, since its list was made at the start |

Nothing is lost, and the next question brings the shares. Meanwhile R5 has saves answer `busy`, so that they [replace nothing unseen](write-replaces-what-was-not-shown.md).

**Open.** A cure would send a device each commit with the key shares of its epoch. That has not been tried. It would send most shares twice, since they usually come before the commit.
