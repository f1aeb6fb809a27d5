# A relay that was cut off kept its phones, and called their sound cell busy

**Found by** the tester of cells (a model), on the real programs.

**How it showed.** One machine lost its route to the other sites, and still reached a relay of another cell in its own. It kept each link for 10 s, and wakes of 8 s failed.

**Cause.** It took a cell for lost if it reached any other, and never asked whether it was itself cut off.

**Fix.** A relay calls a cell lost only while it reaches another site, and never its own cell. Otherwise it says `Elsewhere`.

**Cost.** The last relay of a lost cell sends off the phones that ask about that cell, also if they have journals in others. The next relay serves those.

**Tests.** `a_relay_that_reaches_only_its_own_site_calls_no_cell_lost`, and the case of this name.
