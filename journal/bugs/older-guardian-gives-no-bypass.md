# A recovery waits for a guardian's upgrade, and nothing says so

Open. **Found by** the tester of removals and recoveries (a model). The case of this name shows it. It came with [bypasses](../tails.md).

**How it shows.** A thief with the unchanged program fills three guardians differently, and two others are lost. The relays have one named fact only with a tail. The guardian that holds it runs 1f96463d.
The recovery stays `committed`, and the other guardians show `full`. Once that guardian has upgraded, the recovery ends with the acknowledged note (one run).

**Cause.** Past its share a phone takes no tail, and an earlier release gives no bypass.

**Why the rule stays.** Without it, a thief and a bad relay block a recovery for good, whatever anyone upgrades.

**Cure to try.** The new phone knows whose closings name the stretch that it is told is wanted. `waits_for` could name those guardians if their cards are of an earlier release.
