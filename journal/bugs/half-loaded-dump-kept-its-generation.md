# A dump that was loaded under a running relay kept its generation

The tester of services (a model) found it.

**How it showed.** A cell's database was made anew, and `psql` loaded a dump for some seconds. The relay logged a new generation, and yet `sync` succeeded without an acknowledged save.

**Cause.** The relay made the tables in the empty database. Once the cell's own row had come, it renewed the partitions, of which there were none yet. They then came with their old generation.

**Fix.** Only `init` makes tables. Nobody uses or migrates a cell while one of its tables lacks its primary key, which a dump adds after the rows.

**Test.** `nobody_touches_a_database_while_a_dump_is_on_its_way_into_it`.

**Cost.** Six more small queries each time that a relay finds a cell's primary, as after a failover.

**Given up.** An origin in each partition's row. Relays would then serve tables that are still filling.

**Left.** A dump of only the data, loaded into tables that exist, still needs `renew`.
