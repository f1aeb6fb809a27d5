# Changed checks that no author had listed

A model that wrote none of them found these by the diff since 9aaeba79, and by comparing each case with the script that its tester had written.

| Check | Change | Verdict |
| --- | --- | --- |
| `a_cell_is_whole_only_once_all_have_caught_up_since_they_met` | A tour that is 1 ms older than its link did not count. Now it is 3 ms. | Looser by the 2 ms that the product now allows for rounding. |
| `wake-ends-before-the-tokens-cell-answers`, which is open | It ends at the relay's answer, and no longer looks at the pushes. | Narrower. Its fix should bring back the demand that the removed token gets no push. |
| `object-that-answers-503-is-never-refilled`, `refused-bucket-is-called-up` | The relay's clock runs 4 times as fast, and not 10. | Their limits are in that clock, and the same. The second still fails without its fix. |
| `import-vouches-for-wiped-cell` | An earlier copy begins the wait, and no longer a killed claim. | As strict. It still fails without its fix. |
| `first-init-ignores-lost` | Guardians wake once more in its set-up. | As strict. It still fails on 1f96463d. Like its original, it passes on 9aaeba79, so only the Rust test speaks for the fix. |
| `rider-lets-unseen-delete-hide-film`, `edit-of-honest-note-settles-thiefs-later-writes`, `replaced-value-returns-after-a-release`, `sleeper-shows-half-a-rename` | Their set-ups repeat wakes until a condition holds. | As strict. All four still fail without their fixes. |
| The simulator's `disks` in cells | Twins' disks also fill, slow down and are emptied, so its seeds play other histories. | More faults, and the same checkers. No seed that has failed is of that kind in cells. |
| `tools/run_cases.py` | A Python case also counts as needing root if it imports a set-up with a namespace. | Without root, more cases may fail unnoticed. With root, none. |
| `a_relay_that_is_catching_up_gets_no_leg_while_a_twin_is_sure_and_two_share_its_phones` | It sends the bytes that 1f96463d can read. | As strict. |

In docs/guarantees.md, two limits of imports are gone. A recovery beyond one share has [a new exception](a-relays-reserve.md).
"A third theft" has become "many thefts", which names no number, though a test has eight.

No new Rust test was found that asserts nothing. That was a search for tests with no assertion in their bodies, which all call a helper that is meant to have them.
