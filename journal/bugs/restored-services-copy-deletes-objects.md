# A restored service's stamps count for one partition each

**Found by** the tester of the stamps (a model). **Case:** the one of this name, in known-issues/cases/services/.

**How it showed.** An unrenewed copy of a service that was once restored deletes a shared object, though the original has written another since.

**Cause.** A restore gives each partition its own generation, and a haul lists only that generation's stamps.

**Open.** No cure was tried, for lack of time. One to try: one generation for a whole restore.
