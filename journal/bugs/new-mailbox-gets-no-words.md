# A new identity's mailbox sometimes gets no quorum's word

**Found by** two fixers (models), as a rare failure of `a_removal_while_mailboxes_were_down_is_not_missed`.

**How it shows.** An identity is founded and adds a device, with all five guardians online. One of its two mailboxes goes on saying that it needs a quorum's word, so look-ups stay doubted. It did in 2 of at most 400 runs, 20 at a time.

**Cause.** Not known. A mailbox prompts each listening guardian only once in a term, so a prompt or a canvass that is lost would explain it. By the code, each guardian's next question ends it.

**Open.** No cure has been tried.
