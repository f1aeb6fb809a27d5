# A mark was acknowledged before the copies that it covered

**Found by** the tester of people's stories (a model), on the real programs.

**How it showed.** A phone ran `succeed` twice, had one wake too short for a film, and was lost. The other device said that all was copied, and gave up the only film.

**Cause.** A mark covered all that its device had read, but descended only from the copies of its own pass. Reading the code gave two siblings. A second device's mark
settled before the founder's copies on which it relied. And a removed device's orphaned copy spared a pass its own, though it would never settle.

**Fix.** A mark descends from every mark and copy that its pass relied on, and an orphan spares no copy. Such marks have a name of their own, which 0.8.0 still reads.
A mark of 0.8.0 in a later stream needs an earlier pass, unless it is from the pass that saved the claim. We first set aside only that mark, but the test showed that
the second device's own old mark had relied on it. So now only the founder's first old mark counts then.

**Given up.** Descending from all held tips is shorter, but would settle another device's half-sent value, and wait behind one that does not fit.
Distrusting every old mark would stop `wait` on sound successors, and could bring back what they have since deleted and compacted.

**Left.** An old mark does not say how many passes came before it. If 0.8.0 made three, the third can count without the second, on a device that holds nothing of that one's mark.
The same goes for a further device's old mark without the founder's.

**Cost.** A few parents for each mark. A further device's mark now waits for the founder's large copies. Ordinary saves cost the same.

**Tests.** The first three in `tests/node/successors_copies/marks.rs`, which fail on 0.8.0, and the model `tests/agreement/succession/marks.rs`, whose traps are 0.8.0's rules.
`formats/carry_on/successors.rs` goes on from homes that 0.8.0 left in this state. A relay with a quota of 40 KB kept the film out of those.
