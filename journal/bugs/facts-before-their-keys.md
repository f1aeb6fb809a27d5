# Facts can arrive before their keys

**Found by** `a_site_that_is_cut_off_never_says_caught_up`, once, on an overloaded machine: a put answered `busy`, "waiting for keys from the guardians".
`fleet sim --cells 1 --relays 6` shows it in 7 of 113 scripts with a site cut off, a rotation every 4 s and round trips of up to 500 ms. The traces have three causes.

| An answer | Lacks |
| --- | --- |
| With three commits or more | The key shares of all but the last two epochs, which are shelved, and are compared later |
| To a question about shelves, if a commit has come since | The recent statements, although it has the commit and the facts |
| That takes several frames, with a commit between two of them | The new epoch's statements, since its list was made at the start |

Nothing is lost, and the next question brings the shares. Meanwhile R5 has saves answer `busy`, so that they [replace nothing unseen](write-replaces-what-was-not-shown.md).

**Fix.** A transfer to a device sends each commit with those key shares of its epoch that the comparison has not covered (`sync/key_shares.rs`). Each further page begins with any that have come since.
The first guess was that this would send most shares twice. It does not, since the sender leaves out those that it has compared.

**Tests.** `a_device_that_missed_rotations_can_save_throughout_its_next_wake` and `a_device_can_save_throughout_a_fetch_that_rotations_overtake`. The crowd of the service's tests no longer repeats a `busy` save.

**Cost.** Shares that arrive amid a transfer can be both pushed and sent. A peer of 0.8.0, or a mailbox that has yet to get the shares back itself, can still send facts first.
