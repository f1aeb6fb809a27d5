# The case of a killed old relay tears a record in each run

| Check | Was | Is |
| --- | --- | --- |
| The case `killed-old-relay-is-called-damaged` | Five kills amid uploads, which [harmed the log in 7 of 8 runs](../bugs/killed-old-relay-is-called-damaged.md). | A limit on the file's size stops one write, and the set-up fails unless it has. What it demands of the import is unchanged. The hole that a kill can leave has a unit test. |
