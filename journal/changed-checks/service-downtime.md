# A check that changed because a service cannot know its downtime

| Check | Change | Why it is as strict |
| --- | --- | --- |
| `relays_of_a_service_that_were_down_or_paused_have_missed_nothing` | It no longer gives the phone a second mailbox that is down. It demands that no `Refilling` is sent. | It used that mailbox to show that restarts open no gap, which it now reads off the wire. The success that it expected was a wrong answer: `a_service_that_was_away_while_another_mailbox_took_saves_is_no_evidence_alone`. |

A stint for each cell, renewed whenever no relay has been linked to it, would let one of two services count alone. It lost on paper: each failover
would open a gap in every mailbox, at the time of the highest load, and look-ups under a signed list would then wait for a quorum.
