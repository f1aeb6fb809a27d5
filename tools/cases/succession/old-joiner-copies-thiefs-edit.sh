#!/bin/bash
# A stolen device's pending edit, whose orphan the owner has discarded, stays out of a successor when a device of 0.9.0 joins (R20).
export DAY K
OLD=$(realpath "$2")
source "$(dirname "$(realpath "$0")")/../../../known-issues/faults/successors.bash"
ON_OLD=b; [ $CONTROL = 0 ] || ON_OLD=                 # the trigger
k() { local h=$1 program=$NOW; shift; [ "$h" != "$ON_OLD" ] || program=$OLD; "$program" --home "$D/$h" --json --quiet "$@"; }
two_devices; phone stolen; add_device a stolen; rounds 4 a stolen $G; wake a b stolen
put a pin 1234; rounds 2 a $G b stolen; wake a
put stolen pin thief; wake stolen a b
k a succeed >/dev/null || die succeed; refound a; rounds 3 a $NEW; k a orphans --discard >/dev/null || die discard; rounds 2 a $NEW
join() { local x; x=$(k b accept "$(k a invite device | jq -r .invitation)") || die accept; k a devices add "$(jq -r .acceptance <<<"$x")" --code "$(jq -r .code <<<"$x")" 2>&1; }
[ $CONTROL = 1 ] || want "it is told to upgrade" "$(join | grep -c 'upgrade it')" 1
rounds 4 b $NEW a; want "the PIN, before its upgrade" "$(values a pin)" 1234
ON_OLD=; join >/dev/null || die "the upgraded device is refused"
rounds 6 a $NEW b; wake a b
want "b's PIN" "$(values b pin)/$(k b status | jq -r .own.phase)" 1234/active
want "the PIN" "$(values a pin)" 1234
exit $BAD
