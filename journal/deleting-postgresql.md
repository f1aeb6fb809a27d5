# Deleting the service on PostgreSQL

0.8.0 and 0.9.0 kept a service's mailboxes in PostgreSQL, under Patroni and etcd. [Cells of twins](rounds.md) have passed [their gate](gate-of-cells.md), and can [import](../docs/import.md) its backups.
Keeping both would have meant two kinds of store in every path of the relay, so the old one is gone.

**Commit 81ce0c62 still has all of it, and its last release is 0.9.0 (eadd0294).** Entries that name `docs/deploying.md`, `docs/local-service.md`, `docs/protocol/service.md` or `./test-service` mean the files there.

## Both designs

| | PostgreSQL, 0.9.0 | Twins | From |
| --- | --- | --- | --- |
| Programs to run | Relays, PostgreSQL, Patroni, etcd | Relays | |
| CPU ms of all servers for a returning guardian | 26.4, 24.9, 23.0 | 19.9, 18.3, 17.8 | [Timed in turns](what-a-cell-costs.md), before any tuning |
| For a save, at 1,389 a second | 1.05, 1.09, 0.97 | 1.17, 1.09, 1.02 | The same |
| Pause when a site dies | 20 to 28 s | 20 ms | Separate runs: [the first](rounds.md), [the second](auditing-cells.md) |
| The same, by `relay -- pauses` | 20.5 s | 30 ms | One run each on a busy machine, with a development build for the twins |

The rows of `docs/known-issues.md` on missed speed targets were measured on PostgreSQL, and went with it: the storm and the peak of 2 million people, the hour without a site, and four cells against one.
That does not show that twins meet those targets. `docs/figures.md` still has the old figures.

## What became simpler

- `Mailboxes` has one depot. The traits `Cells` and `Draft`, swaps, checkouts, terms, barriers, leases, news from other relays and fetching ahead are gone.
- A change waits for one thing, its `Stake`, which the next sync keeps. No work is done twice because a swap was lost.
- The push planner reads and writes a record, and no longer compares and swaps.
- The workspace has 25 dependencies fewer. No stage of CI needs the machine to itself.

[changed-checks/](changed-checks/from-postgresql-to-twins.md) says what became of each test.

## Running 0.9.0's service

The benchmarks `relay -- saves|guardians|pauses` start `PROGRAM fleet sites`, so they still time 0.9.0 on its own service. That, and the scripts that make the import's fixtures, need these on `PATH`:

```sh
micromamba create -y -p DIR -c conda-forge postgresql=18 etcd seaweedfs python=3.12 pip psycopg2
DIR/bin/python -m pip install 'patroni[etcd3]~=4.1'
```
