# A sleeping device's letter keeps a phone that was added again from its data

Open. **Found by** a tester of the fixes to removals (a model). The case of this name shows it, in four of five runs.

**How it shows.** Two devices remove a tablet, and the one that loses sleeps. The tablet is added again. It answers `busy` until the sleeper wakes or is removed, and `status` blames the guardians.

**Cause.** A removal's letter now [counts until its own device's operation ends](reseated-thief-reads-later-save.md), or a thief would read later saves.

**Cure to try.** Have `status` and `admit` name the device that still asks for the removal.
