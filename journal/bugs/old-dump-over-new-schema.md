# Old dump over new schema

**Promise.** P251, P252; service.md "Putting a cell back with PostgreSQL's own tools".

**Trigger.** `pg_dump` under 0.8.0, the upgrade, `pg_restore --clean --if-exists`. That restores all rows, and reports two ignored errors about the schema.

**Came.** `renew` fails after 60 s with `relation "lifted" already exists`. Relays and other commands run the same migration. Restoring into an empty database should avoid it, but nothing says so.

**Cause.** `migrations` is back at 1, while the tables and functions of schema/2.sql are still there.

**Repeats** 2 of 2. CONTROL=1 (a dump of this release) passes.

**Cure.** Begin 2.sql with `drop table if exists lifted, imported`, and use `create or replace function`.

Found by the tester of the operator's tools (a model).

**Fix.** The migration can run over what it has left. It keeps the lifts, and drops the notes of imports and commits, which the dump has undone.

**Test.** The case, in tools/cases/operator/.
