# A look-up failed when its relay restarted

**Found by** the tester of clients (a model).

**How it showed.** In a cell's rolling restart, look-ups that were under way failed after 0.1 s, though two sites worked.

**Cause.** A link that ended amid the answer ended the inquiry.

**Fix.** It dials again, twice at most. A site that freezes amid an answer still costs that look-up its time.

**Test.** `a_look_up_dials_again_if_its_link_ends_amid_the_answer`.

**Cost.** A relay that always hangs up is dialled three times.
