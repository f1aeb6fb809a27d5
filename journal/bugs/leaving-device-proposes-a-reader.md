# A device under removal fetched new saves with a second phone

- **Found by:** a reading of [the rule for leaving devices](../leaving.md) (a model).
- **Showed:** the thief proposed another phone of his as a guardian. That phone was sent the password which the owner had saved after "remove", and his device has the key.
- **Cause:** a newcomer may copy the journal as soon as any device proposes it, with no yes.
- **Fix:** a proposal gives its newcomers no facts while its proposer is leaving.
- **Argument (R11):** this only takes facts from a phone that has no seat, and by the test that takes them from its proposer.
  The model `tests/agreement/leaving.rs` has since got that guardian change, which reaches any replica at any time. No order gives its newcomer the save, and without this fix one does. The fix had landed before that run.
  No step waits for it that a thief could not hold up before: her newcomers get facts whenever she does.
- **Test:** `nor_does_a_phone_that_it_proposes_as_a_guardian`.
- **Cost:** an honest guardian change waits if its device is being removed.
- **Fixed later:** [a removal that loses its epoch](stolen-device-reads-past-its-removal.md), and one that waits behind another.
