# A phone of 1f96463d preferred a renamed photo to the note that had taken its name

**Found by** the tester of phones (a model), on the real programs.

**How it showed.** With the same facts, an upgraded phone gave the note first.

**Cause.** A regression: the note spared the photo without listing it, and that release orders only listed spares.

**Fix.** A put also lists the first eight values that it spares.

**Test.** The case `upgraded-and-earlier-phone-share-a-rename`, since it takes that release.

**Cost.** 45 bytes for each.
