#!/bin/bash
# With older guardians and an older relay, saves and removals go on, and `as_of` needs a quorum of new guardians.
source "$(dirname "$0")/../family.bash"
NOW=$K; OLD="g3 g4 g5"; [ "$CONTROL" = 1 ] && OLD=
k() { local h=$1 p=$NOW; shift; [[ " $OLD " != *" $h "* ]] || p=$KINFOLD_090; "$p" --home "$D/$h" --json --quiet "$@"; }
[ "$CONTROL" = 1 ] || { relay_down 1; rm -rf r1/data; K=$KINFOLD_090 relay_up 1; }
two_devices; read -r J I < <(k a status | jq -r '.own | "\(.journal) \(.identity)"')
look() { "$NOW" keys "$J" "$I" "${RELAYS[@]}" 2>/dev/null | jq -r '"\(.keys | length) keys, spoken for: \(.as_of != null)"'; }
[ "$CONTROL" = 1 ] || want "with two new guardians" "$(look)" "2 keys, spoken for: false"

# The older relay goes back past a pending save that it has confirmed. It skips the device's word of that.
relay_down 1; cp -a r1/data before; [ "$CONTROL" = 1 ] || K=$KINFOLD_090; relay_up 1
put a note pending; wake a; relay_down 1; rm -rf r1/data; mv before r1/data; relay_up 1
relay_down 0; for p in a g3 g4 g5 a; do k $p sync --at-most 3s >/dev/null 2>&1; done
want "the save, through that relay alone" "$(state a note)" acknowledged
K=$NOW; relay_up 0

k a devices remove b >/dev/null || die remove; rounds 4 a $G; OLD="g4 g5"; [ "$CONTROL" = 1 ] && OLD=; rounds 2 g3
want "with three new guardians" "$(look)" "1 keys, spoken for: true"; exit $BAD
