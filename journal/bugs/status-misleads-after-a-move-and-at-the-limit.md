# `status` said that a sound cell confirms nothing, and only that a full one is whole

- **Found by:** the tester of the operator's tools (a model), as two leads.
- **Showed:** "confirms nothing" straight after 30 of 30 moves (now after none), and "is whole" of a cell that refused every save.
- **Cause:** a new layout ends all links, and `status` asked before the twins had dialled again. And the heading did not look at the limit.
- **Fix:** `status` asks again, for 3 s at most, while two twins that answer have lost their link within the last second. The heading of a whole cell says if it refuses saves, and each relay at its limit gets a line.
- **Rejected:** calling such a cell not whole. Any one relay may go, and raising the limit takes a restart, for which the manual demands a whole cell.
- **Test:** `only_a_link_that_has_just_ended_between_twins_that_answer_is_waited_for`, and the case `cell-at-its-limit-is-just-called-whole`.
- **Cost:** `status` can take a second longer just after a fault.
