# A note by a device of 1f96463d ends a film whose rename is acknowledged

**Found by** a tester of the fixes to values (a model), on the real programs.

**How it shows.** A laptop of that release saves a note under a renamed film's old name. A metered tablet lists the film under neither name until it has fetched the rename. Nothing is lost.

**Cause**, inferred from the controls. That release spares a value only for a pending batch.

**Open.** No fix has been tried. A reader could keep the value while it lacks a later write that the note lists.

**Test.** The case of this name, which is expected to fail.
