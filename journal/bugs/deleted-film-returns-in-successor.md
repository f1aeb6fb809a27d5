# A film that was deleted in a successor came back

**Found by** the tester of the clients' record (a model), on the real programs.

**How it showed.** A joiner copied a film, and its upload was cut. The owner deleted the key there, and a further joiner copied the film again.

**Cause.** A save named the original of a copy that it replaced only if that was another seat's. But a note does not descend from its own seat's large copy either, and settles without it.

**Fix.** A save names the original of each copy whose hash it lists.

**Test.** `a_film_stays_replaced_though_its_first_copy_never_arrives`.

**Cost.** 8 bytes for each such copy. A compaction drops that save only once it is tallied.
