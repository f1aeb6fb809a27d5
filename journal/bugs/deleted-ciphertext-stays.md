# Deleted ciphertext stayed in a versioned bucket, and stays in PostgreSQL's files

**Found by** the reader of the manual's warnings (a model).

**Cause.** A delete in a bucket with versioning only hides the object. Only a sentence in the manual guarded against that.

**Fix.** Before it puts values, a relay writes a probe, deletes it and asks for its version. If that is still there, values stay in the store, and the bucket's alert fires.
A version's name alone proves nothing, since Cloudflare R2 gives one and keeps none. `versions_expire` is for buckets whose lifecycle rule erases old versions.

**Test.** `a_bucket_that_keeps_versions_is_given_no_value`, on SeaweedFS. No other server was tried.

**Cost.** Two or three small requests a minute while values are put. Objects that are in the bucket when versioning is turned on still leave a version behind.

**What stays.** PostgreSQL keeps a deleted row's bytes in its log and in free space until it uses that room again: `known_issue_a_forgotten_mailbox_leaves_no_bytes_in_a_cells_files`.
`vacuum` and a checkpoint do not erase them. `vacuum full` would stop the cell for each deletion, and not touch the log. The bytes are ciphertext, whose keys the deletion erases.

**The attempt** (K61) was to overwrite rows before deleting them. It ran on PostgreSQL 18.6, with 100 marked values among 1,000, and a checkpoint after each step.

| After | The bytes are in the table's files | In the log |
| --- | --- | --- |
| An update to zeros, a delete and `vacuum` | yes | yes |
| Then `vacuum full` | no | yes |
| Then two switches of the log | no | no |

An update writes a new row and leaves the old one, so no statement on the rows erases them. Only rewriting the whole table did, which locks out every journal of the cell meanwhile.
Encrypting each mailbox under a key of its own would only move the problem to that key's row.
