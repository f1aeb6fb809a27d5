#!/bin/bash
# The orphan of a pending delete ends once its phone has joined, also on 0.9.0. Keeping it would delete that phone's later value (R20).
export DAY K
OLD=$(realpath "$2")
source "$(dirname "$(realpath "$0")")/../../../known-issues/faults/successors.bash"
ON_OLD=b; [ $CONTROL = 0 ] || ON_OLD=                 # the trigger
k() { local h=$1 program=$NOW; shift; [ "$h" != "$ON_OLD" ] || program=$OLD; "$program" --home "$D/$h" --json --quiet "$@"; }
two_devices; put a pin old; rounds 2 a $G b; wake a
k b delete pin >/dev/null || die delete; wake b a; put b pin new
k a succeed >/dev/null || die succeed; refound a b; rounds 3 a $NEW; wake a; k a abandon --former >/dev/null || die abandon
rounds 4 b $NEW a; k b succeed >/dev/null || die "b's pass"; rounds 2 b $NEW a
[ "$(values a pin)/$(state a pin)" = new/acknowledged ] || die "b's value is not copied"
want "the orphans" "$(k a orphans | jq -r '.orphans[].key')" ""
k a orphans --keep >/dev/null; want "the PIN, once all orphans are kept" "$(values a pin)" new
exit $BAD
