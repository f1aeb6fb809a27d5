# Mending a cell

**Problem.** A row in [a bad page](bugs/bad-database-page-blocks-journal.md) can be neither read nor deleted, and its key cannot be inserted again. So the usual cure, to forget the mailbox, cannot be committed.
Two other sites still have the row. The options were argued, and only the last was built.

| Option | Verdict |
| --- | --- |
| Only report it | It needs an operator, and is what remains for large tables. |
| The relay asks for a switchover | Relays have no access to Patroni, and a provider's database has none. |
| `zero_damaged_pages` | It needs a superuser, drops confirmed rows, and is not logged to the standbys. |
| Read the row from a standby, and keep its successors in a second table | It would suit any size. But each query, move and backup must then look in two tables, and vacuum still fails on the bad page, so a switchover is needed in the end. |
| Write the whole table anew from a standby | Chosen. One rule covers tables, indexes and large values, and loses nothing. Its cost grows with the table, hence the bound. |

The relay stops all writes, commits a random stamp, and waits until a standby shows that. The standby's table is then the primary's.
`truncate` and `copy … freeze` run in one transaction, so a crash or a failover leaves the table as it was.
