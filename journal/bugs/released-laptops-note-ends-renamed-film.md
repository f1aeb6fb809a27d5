# A note by a device of 1f96463d ends a film whose rename is acknowledged

**Found by** a tester of the fixes to values (a model), on the real programs.

**How it shows.** A laptop of that release saves a note under a renamed film's old name. A metered tablet lists the film under neither name until it has fetched the rename. Nothing is lost.

**Cause**, inferred from the controls. That release spares a value only for a pending batch.

**Open.** No reader can cure it. The note lists two hashes: the film's, and one that the tablet lacks. That is the rename's delete here, but it is a second version of the film if the laptop has simply replaced that.
The tablet holds the same facts in both histories. If it kept the film in the first, it would show a replaced film in the second. If it answered `busy`, each such note would wait for a large value. It ends once the laptop has upgraded.

**Test.** The case of this name, which is expected to fail.
