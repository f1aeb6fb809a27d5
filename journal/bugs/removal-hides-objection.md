# A thief could hide an objection by removing its device

Suspected by the review (a model).

**How it showed.** The owner objected to a thief's request to recover. The thief removed her device, and guardians saw the request with no `OBJECTION`.

**Cause.** A standing statement went with its seat.

**Fix.** Replicas keep the objections of a generation's former devices, and guardians show them as "removed since". They hold no wait back, or a removed thief
could block for good. They are hidden once the phone has been removed and added again.

**Test.** `an_objection_to_a_recovery_outlasts_the_removal_of_its_device`.

**Cost.** Up to 72 small statements. A removed thief's objection shows too, with the same mark. Only a generation's first 64 new seats count, so that a thief
can neither fill a replica nor push out an earlier device.
