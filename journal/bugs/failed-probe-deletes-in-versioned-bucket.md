# A failed probe let a relay delete in a bucket that keeps versions

**Found by** the tester of connectors (a model).

**How it showed.** Versioning was on, and the bucket throttled puts while an identity's deletion ended. The relay deleted its objects, which stayed as old versions that no listing shows.

**Cause.** A delete went on unless the probe said that versions are kept. That was meant to let a full bucket, which takes no probe, take deletes.

**Fix.** A delete needs what a put needs: a probe of the last minute that has found no version.

**Tests.** `an_object_waits_to_be_deleted_while_no_probe_shows_that_versioning_is_off` and the case of this name.

**Cost.** In a full bucket a deleted identity's objects wait until there is room for eight bytes. All other deletes already did, since a warrant is a put.
