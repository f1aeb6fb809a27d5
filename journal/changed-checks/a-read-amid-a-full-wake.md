# A read amid a wake that fills the disk

`known_issue_a_disk_that_fills_before_a_wake_has_stored_its_news_fails_no_read` expected a bare `Node` to fail that read. It still does, since a failed flush ends a node (R13).
The cure is in the library, which opens the node again and repeats the read. So two tests replace it:

- `a_read_that_fails_with_the_news_of_a_wake_works_once_the_node_is_opened_again` has the same set-up, and demands that the repeated read works on the disk that is still full.
- `a_read_does_not_fail_with_a_write_that_finds_the_disk_full` demands that the app gets no error.

**A second reading,** by the diff and by a model that did not write the change: together they demand what the expected failure did, of the library and no longer of a bare `Node`.
The second fills the vault under a put. So no one test has both the library and a wake that fills the disk.
