# A dead mount kept a relay from starting

Found by the tester of connectors (a model). Breaks P260 and P263.

**How it showed.** Each call on the bucket's folder failed with ESTALE. A relay with mailboxes did not start, so notes and votes stopped too.

**Cause.** The folder was made and opened with the settings, before the first check could excuse a failure, and with no time limit.

**Fix.** Opening the folder is a request like any other: it runs on the bucket's threads, has 3 s, and is tried again. Only a folder that is missing and cannot be made is a wrong setting.

**Test.** `a_folder_that_fails_at_the_start_is_down_until_it_is_back`.

**Cost.** None. An empty mount point still stops the start, because it has no marker.
