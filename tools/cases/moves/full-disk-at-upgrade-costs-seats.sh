#!/bin/bash
# A disk that is too full for a rename at the first opening after an upgrade must cost no seat. Takes the program of 0.7.0 as $2.
OLD=$(realpath "$2"); source "$(dirname "$0")/moves.bash"; NEW=$K
K=$OLD; phone ann; k ann create >/dev/null; k ann put note "only here" >/dev/null || exit 2
K=$NEW
[ -z "${CONTROL:-}" ] || k ann put first 1 >/dev/null     # control: the same full disk, once the home has been upgraded
# As on a file system that copies on write: each rename of this one command finds no room.
strace -f -o trace -e trace=renameat -e inject=renameat:error=ENOSPC "$K" --home "$D/ann" -q put more 2
grep -q INJECTED trace || exit 2
want "with room again, the phase" "$(k ann status | jq -r .own.phase)" draft
want "the save" "$(val ann note | head -c 150)" "only here"
exit $BAD
