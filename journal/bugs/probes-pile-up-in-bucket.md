# Probes piled up in a bucket that refused deletes

Found by the testers of connectors and of the record (models), the first as refused-deletes-pile-up-probes. Breaks P265.

**How it showed.** 30 s of refused deletes, with three photos waiting, left 30 objects under `probes/` for good.

**Cause.** Each retry of a put wrote a probe under a new name, and nothing listed them.

**Fix.** A relay deletes all probes before it writes one, and writes none while that fails. That also clears what a crash has left.
Deleting the probe of another relay does no harm: that one takes a missing object for deleted, and asks for its version all the same.

**Test.** `refused_deletes_leave_one_probe_and_only_while_they_last`.

**Cost.** One listing a minute while there are values to put. A probe that is left stays until the next put.
