#!/bin/bash
# A stolen device's pending edit, whose orphan the owner has discarded, stays out of a successor when a device of 0.9.0 joins (R20).
export DAY K
OLD=$(realpath "$2")
source "$(dirname "$(realpath "$0")")/../../faults/successors.bash"
ON_OLD=b; [ $CONTROL = 0 ] || ON_OLD=                 # the trigger
k() { local h=$1 program=$NOW; shift; [ "$h" != "$ON_OLD" ] || program=$OLD; "$program" --home "$D/$h" --json --quiet "$@"; }
two_devices; phone stolen; add_device a stolen; rounds 4 a stolen $G; wake a b stolen
put a pin 1234; rounds 2 a $G b stolen; wake a
put stolen pin thief; wake stolen a b
k a succeed >/dev/null || die succeed; refound a b; rounds 3 a $NEW; k a orphans --discard >/dev/null || die discard; rounds 2 a $NEW
rounds 4 b $NEW a; wake b
want "the PIN" "$(values a pin)" 1234
exit $BAD
