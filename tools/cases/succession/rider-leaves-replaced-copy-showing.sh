#!/bin/bash
# A joiner's edit ends the copy of a value that it has replaced, however many pending writes lay between them (R5, R20).
export DAY K
source "$(dirname "$(realpath "$0")")/../../../known-issues/faults/successors.bash"
two_devices; phone c; add_device a c; rounds 4 a c $G; rounds 2 a b c $G
put b note old; wake b c $G a; [ "$(state a note)" = acknowledged ] || die "not acknowledged"
wipe_relays                                           # only a knows that it is acknowledged
DRAFTS=45; [ $CONTROL = 0 ] || DRAFTS=5               # the trigger: more than fit in a list
for i in $(seq $DRAFTS); do put b note "draft$i"; done; for p in b c; do k $p sync --at-most 3s >/dev/null 2>&1; done; put c note final
[ "$(values c note)" = final ] || die "c has not replaced the drafts"
k a succeed >/dev/null || die succeed; refound a c; k a abandon --former --partial >/dev/null || die abandon
rounds 4 a c $NEW; wake a c; show c succeed; rounds 2 c $NEW a; wake c
for p in a c; do echo "$p reads $(val $p note)"; want "$p: the note" "$(values $p note)" final; done
exit $BAD
