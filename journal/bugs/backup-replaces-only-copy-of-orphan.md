# A backup replaced the only copy of a photo that had been an orphan

**Found by** the tester of the clients (a model), on the real programs.

**How it showed.** Rot in a film parked the later photo, which a backup then took. More rot destroyed the photo, and the next backup replaced that file.

**Cause.** A backup named only the tips of the branches, and a parked save is in none.

**Fix.** It also names the tip of each log with parked facts, and how many facts before that were missing. It is replaced only while no more are.
Naming the tip alone was rejected. It would refuse every later backup until the orphans were kept, and allow one after that though the photo was gone.

**Tests.** `a_backup_never_replaces_the_only_copy_of_an_orphan`, and the case of this name.

**Cost.** Two more heads in such a file's first page. The first release with cells restores that file, and never replaces it. Its own files still lack those heads.
