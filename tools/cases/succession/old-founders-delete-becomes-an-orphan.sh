#!/bin/bash
# A joiner makes no orphan of a delete that a founder on 0.9.0 has brought. Keeping it would delete the founder's later value (R20).
export DAY K
OLD=$(realpath "$2")
source "$(dirname "$(realpath "$0")")/../../../known-issues/faults/successors.bash"
ON_OLD=a; [ $CONTROL = 0 ] || ON_OLD=                 # the trigger
k() { local h=$1 program=$NOW; shift; [ "$h" != "$ON_OLD" ] || program=$OLD; "$program" --home "$D/$h" --json --quiet "$@"; }
two_devices; put a pin old; rounds 2 a $G b; wake a
k a delete pin >/dev/null || die delete; wake a b; put a pin new
k a succeed >/dev/null || die succeed; refound a b; k a abandon --former --partial >/dev/null || die abandon
rounds 4 a b $NEW; wake a b; ON_OLD=; k b succeed >/dev/null || die "b's pass"; rounds 2 b $NEW a; wake b
[ "$(values b pin)/$(state b pin)" = new/acknowledged ] || die "a's value is not copied"
want "the orphans" "$(k b orphans | jq -r '.orphans[].key')" ""
k b orphans --keep >/dev/null; want "the PIN, once all orphans are kept" "$(values b pin)" new
exit $BAD
