# Six cells send off a lost site's guardians

**Found by** the run at full size ([the table](../where-the-time-goes.md)).

**How it showed.** Through a site's power loss, one cell had 99.5% of its saves on time, and six cells at the same share 96.0%. No relay was short of cores, and confirmations took 1.2 s at p99.
About 6,000 links were missing from 20 s after the loss until 60 s, and came back with as many extra handshakes. That is an eighth of the guardians who were online, if all were guardians.

**Cause.** A relay's line holds 32 links for each place, and keeps 64 more that it has refused. Beyond that it sends a phone off for 30 to 90 s.
With six cells a guardian has a link to each, with a sixth of her wards. So the same burst of work is six times as many links, and any one of the six cells can send her off.
No metric counts the phones that are sent off, so this is inferred from the links and from the code.

**Fix.** Both bounds count wakes: a link for each cell is one (`relay/line.rs`). **Test:** `a_burst_that_one_cell_keeps_is_no_crowd_for_six_at_the_same_share`. It was not run without the fix.
At full size again, 99.4% were on time through the power loss, and no links were missing.

**Cost.** A relay of six cells keeps up to six times as many waiting links. What they hold still counts against its budget.
