# A successor showed a film that its joiner had deleted

**Found by** the tester of the clients' record (a model), on the real programs.

**How it showed.** A metered laptop deleted a key without ever holding its film. A sleeper made the successor and copied the film, which still showed after the laptop had joined.

**Cause.** A pass counted only the writes that its device held as replaced.

**Fix.** It also counts each hash that a firm write ends and that it lacks.

**Test.** `a_film_ends_that_a_joiner_had_deleted_without_ever_holding_it`.

**Cost.** None.
