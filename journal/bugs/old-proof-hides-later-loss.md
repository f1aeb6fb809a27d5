# A report that 0.8.0 answered by a proof hid a later loss

**Found by** the tester of refills (a model). It broke P26 and P44.

**How it showed.** Under 0.8.0, a guardian's backup from before its seat synced once, and the true phone then gave a proof. After the upgrade the guardian was really put back from that backup. Its owner saw no trouble, and `margin: whole`.

**Cause.** Peers kept the seat from the phone while the first report seemed to stand. A phone of 0.8.0 never answers one, though its proofs outweigh it for the devices.

**Fix.** `found_again` names the seat whenever a new report would change anything.

**Test.** The case of this name, since it needs 0.8.0.

**Cost.** A backup from before its seat may send a second report.
