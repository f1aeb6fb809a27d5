#!/bin/bash
# A pending write that a firm one has replaced is no orphan in a successor, however many that one has replaced (R5, R20).
export DAY K
source "$(dirname "$(realpath "$0")")/../../../known-issues/faults/successors.bash"
two_devices; rounds 2 a b $G
DRAFTS=45; [ $CONTROL = 0 ] || DRAFTS=5               # the trigger: more than fit in a list
for i in $(seq $DRAFTS); do put b note "draft$i"; done; wake b a; put a note final
[ "$(values a note)" = final ] || die "a has not replaced the drafts"
k a succeed >/dev/null || die succeed; refound a; rounds 3 a $NEW; wake a
want "the orphans" "$(k a orphans | jq -r '.orphans[].key')" ""
k a orphans --keep >/dev/null; want "the note, once all orphans are kept" "$(values a note)" final
exit $BAD
