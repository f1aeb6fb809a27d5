#!/bin/bash
# A former device that has lost its data folder must be able to join the successor, or be told to sync first.
export DAY K
source "$(dirname "$(realpath "$0")")/../../../known-issues/faults/successors.bash"
two_devices; put b will precious; rounds 2 b $G
k a succeed >/dev/null || die succeed; refound a; rounds 3 a $NEW
[ $CONTROL = 1 ] || rm -rf b/data                     # the trigger
i=$(k a invite device | jq -r .invitation); out=$(k b accept "$i" 2>&1); echo "${out:0:120}"
want "a final refusal" "$(grep -c 'already a device' <<<"$out")" 0
wake b; echo "after a sync: $(code b accept "$i")"
exit $BAD
