# A fleet's first machine gave its passwords to whoever asked

Known bug K62, found by reading the manual, which said so.

**How it showed.** Anyone who could reach the first machine's port got PostgreSQL's superuser password and the servers' private key. A superuser can run commands on the database's machine.

**Fix.** `fleet machine --cells` needs `--key-file`, and the first machine hands the secrets out only encrypted with that key. No setting turns that off. `tools/local_fleet.sh` passes one file to all its processes.

**Test.** `only_a_machine_with_the_fleets_key_learns_the_passwords`. We did not script the old behaviour on the real program.

**Cost.** Whoever runs a service's fleet on several machines copies one more file.

**Given up.** Answering only the listed addresses: any user of a listed machine would still get them, and they would cross the network in the clear.
