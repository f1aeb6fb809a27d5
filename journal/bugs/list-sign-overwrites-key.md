# `relay-list sign --version` wrote over any file

Found by the tester of the operator's tools (a model).

**How it showed.** With the key or a relay's settings in the list's place, it exited with 0, and that file was gone. A lower version also replaced a higher one.

**Cause.** The file was read only to find the next version.

**Fix.** A file that is not empty must be that operator's list, with a lower version or the same contents.

**Elsewhere.** `ban`, `relay-list sign` and `keys --state` replaced a link, and left the file behind it as it was. They now follow it. `keys` also emptied a file that had its lock's name.
`backup` and `init` already refused a file that exists. `fleet` replaces its outputs, as it is meant to.

**Tests.** `a_relay_list_replaces_only_an_earlier_version_of_itself`, `a_file_is_replaced_where_its_link_leads` and `a_server_with_no_home_finds_the_key_of_a_token`.

**Cost.** A damaged list, or another operator's, must first be deleted.
