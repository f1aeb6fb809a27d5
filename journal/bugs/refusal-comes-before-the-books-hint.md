# The refusal of a lost cell came ahead of `BookFollows`

- **Found by:** reading the code of [that hint](wake-ends-before-the-tokens-cell-answers.md). It was not shown on the real programs.
- **Cause:** only the answer of another cell had the hint. A front refuses a lost cell's journals itself, and a wake that another mailbox excuses could end on that, without its token.
- **Fix:** the refusal has the hint too. If the token's own cell is the lost one, no book follows, and the next wake registers.
- **Test:** `a_phone_hears_that_it_may_register_before_the_refusal_of_a_lost_cell`.
- **Cost:** none.
