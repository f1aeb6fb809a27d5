#!/bin/bash
# A removal that 0.9.0 has refused ends in a bar after the upgrade, and the phone can be added again later.
source "$(dirname "$(realpath "$0")")/../family.bash"
k() { local h=$1 p=$K; shift; [[ " $OLD " != *" $h "* ]] || p=$KINFOLD_090; "$p" --home "$D/$h" --json --quiet "$@"; }
tablets() { k "$1" status | jq '[.own.members[] | select(.name == "tablet")] | length'; }
OLD="a b tablet $G"; [ $CONTROL = 0 ] || OLD=   # the trigger
two_devices; phone tablet; T=$(k tablet status | jq -r .phone)
add_device b tablet                                                   # b is shut before it syncs
k a devices remove "$T" >/dev/null || die remove; wake a
OLD=; rounds 4 a $G
k b devices remove a >/dev/null || die retire; rounds 10 b $G         # a's letter goes with its seat
want "the tablet's seats" "$(tablets b)" 0
add_device b tablet; rounds 5 b $G
want "its seats once it has turned up" "$(tablets b)" 1
exit $BAD
