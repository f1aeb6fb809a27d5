# A recovery waits for a guardian's upgrade, and nothing says so

**Found by** the tester of removals and recoveries (a model). The case of this name shows it. It came with [bypasses](../tails.md).

**How it shows.** A thief with the unchanged program fills three guardians differently, and two others are lost. The relays have one named fact only with a tail. The guardian that holds it runs 1f96463d.
The recovery stays `committed`, and the other guardians show `full`. Once that guardian has upgraded, the recovery ends with the acknowledged note (one run).

**Cause.** Past its share a phone takes no tail, and an earlier release gives no bypass.

**Fix.** While closings wait for facts, a phone has a quarter of the [room for tails](../tails.md#a-take-over-with-no-bypass): 16 of them, once. That is one for each main and bulk log of eight stolen phones.

**Tests.** `guardians_take_a_fact_that_nobody_gives_a_bypass_for_if_its_tail_fits_their_room` with whole nodes, `every_named_fact_passes_though_its_only_guardian_gives_no_bypass` in the model, and the case.

**Cost.** A thief can leave 0.56 quotas and 16 branches more with each guardian. No message or row changes.

**What is left.** With more tails, with nine guardians, or once a bad relay has used that room up, the recovery still waits for the upgrade, and `waits_for` does not say why:
`known_issue_a_take_over_passes_more_than_16_tails_though_no_guardian_gives_a_bypass`. No card tells the first release with cells from this one. But the new phone hears which stretches are wanted, and could name the guardians whose closings end with those.
