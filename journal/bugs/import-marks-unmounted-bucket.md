# An import marked an unmounted bucket, and left large values there

**Found by** a tester of the bucket's fixes (a model).

**How it showed.** The first import ran on a machine where the service's folder was an empty mount point. It wrote a marker there, moved a photo into it, and succeeded. No guardian could fetch the photo.
A second relay of a new service did the same.

**Cause.** Whoever found the store empty marked whatever bucket it saw.

**Fix.** An import never marks. A service's relay does only if it is the first to note that in the cells, and reaches all partitions. The others wait 20 s for its marker, and then refuse to start.

**Test.** `only_the_first_relay_of_a_service_marks_a_bucket`.

**Cost.** An import needs a relay to have started once, or `--mark-bucket`. So does an empty service whose bucket is changed, or whose first relay died between the note and the marker.
