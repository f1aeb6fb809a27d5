# Who may change the record

**Decision:** only `node/home/record/` can write a field of the vault's record, and each change has a name. One `Standing` says what a phone may do in a journal.

## The problem

About 100 places in some 45 files assigned to the record's fields. A rule such as "a closing also ends the vote" stood wherever it was first needed, so nobody could
list the ways in which a vote may vanish. Whether a phone may sign was worked out in four places, and passed on as a `bool` that any caller could set.

## The fields

| Option | Verdict |
| --- | --- |
| Move each role's part into that role's folder, with private fields | `Home` stores, patches and compares the parts, and must not import a role. `Mending` and `status` read them too. |
| Private fields in `home/record/`, with getters | Some 60 getters. And `upgrade/` builds records field by field, so it would need a public twin of each struct. |
| Leave the struct open, and have the vault lend a handle for changes | Whoever clones or makes a record could still set its fields. |
| **`ReadOnly<Fields>`: `Deref` with no `DerefMut`** | The compiler refuses a write outside the folder. No read changed, and the stored bytes are the same. |

The compiler then found a write that a search for `record_mut` had missed: a parcel sets the mailboxes as it is unlocked.

Where the new value needs the journal's rows, the caller still works it out, and the method only stores it: `review_logs` and `age_requests` are such.
`Own` and `Consenting` are still plain values. Who may read a role's part is checked by a test on the source, and not by the compiler.

## Standing

The first guess was that being repaired, being behind and having left exclude each other. They do not:

- A holder that has left is behind too, since it has dropped the facts. A device that has left keeps them, and is not.
- Any of those can be under repair, and so can a journal that has no record.
- While a phone opens, it lists a repair before it marks the record as behind.

So `Standing` is an order of precedence, for the question of what the phone may do. Code that needs one mark whatever the others say asks the record's
`is_behind` or `has_left`. `MaySign` is no variant, because a phone that is behind signs too: it says what it lacks, and objects.

`Home::say` does not take a `MaySign`. The proof stops at the first function of each duty that `Node` calls, which spares some 20 inner functions a parameter.

## Questions that acted

Ten functions named `is_`, `has_` or `awaits_` started a wait or wrote a row. They are now named for that: `wait_…` returns whether the wait is over, and
`put_off_…` whether it goes on. The other questions that take `&mut self` do so to read rows or fill a cache.

## Sameness

The hostile simulator is deterministic. Its traces of seeds 1 to 8 in 13 kinds, with every call, frame and answer, are the same before and after.
