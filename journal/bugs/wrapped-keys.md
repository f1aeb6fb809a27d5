# The keys that a deal wraps could be too many, or false

Case: many-rotations-block-guardian-change (known bug K3), and known bug K6. Found by trying the known bugs on the real programs, and by reading.

**How it showed.** After 12,000 rotations a guardian change stayed `proposed` for good. A thief's deal that got its yeses could wrap junk, after which no new device could read the older data. `health` still said "recoverable", and no later deal mended it.

**Causes.** A deal wraps one key for each epoch since the last deal, in a proposal of at most 384 KiB. It wrapped only those, and trusted the earlier wraps.

**Fixes.** Guardians stop approving by themselves 8,000 epochs after a deal, or at 9,000 for the first operations after a recovery. A device that is asked for more says that a guardian change is needed.

A device opens the wraps as a new device would, and compares them with its own keys. If one is missing, or differs from a key of its own that opens a fact, `health` is false, and its next deal wraps all keys from the first. The format allowed that.

**Tests.** `guardians_stop_approving_by_themselves_while_the_keys_still_fit_a_deal` and `a_device_with_the_true_keys_notices_a_false_wrap_and_mends_it`.

**Cost.** `health` and a deal read one commit for each earlier deal, and all facts if a key differs.

**What remains.** A journal that 0.6.0 let pass 11,800 epochs since its last deal cannot change guardians. The change is now refused with that reason. Wrapping in parts, over two deals, would leave some keys
with nobody but the devices in between. No guardian can check a wrap without learning the keys, so a false one is still fatal if every device with the true keys is lost before it deals again.

**Given up.** Wrapping all keys in every deal. Each deal, and each guardian's vault during its vote, would grow with the identity's age.
