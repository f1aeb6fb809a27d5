# Deleting a file with 45 large versions sent a film over a metered link

**Found by** the tester of the clients' record (a model), on the real programs.

**How it showed.** A metered tablet fetched 21 MB before it showed the next note.

**Cause.** A list names about 38 writes. The delete descended from the settled versions past those, and so from all that came before them in the bulk lane.

**Fix.** Those get riders, as pending ones do. The model's lists now overflow in the same way for both.

**Tests.** `a_delete_of_many_settled_versions_ends_them_all_and_brings_no_film_over_a_metered_link`, and the case of this name.

**Cost.** Up to 256 bytes for each such version, once on each device that saves a note over it, until a compaction.

**Left.** Past 4,096 versions, or in a journal that is four fifths full, the write still descends. Riders there could take the room that the delete needs.
