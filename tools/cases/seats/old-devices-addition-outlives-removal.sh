#!/bin/bash
# A stolen phone whose removal was taken is no device in the end, though a laptop of 0.8.0 is adding it.
F=$(dirname "$(realpath "$0")")/../../../known-issues/faults; source "$F/json.bash"
k() { local h=$1 p=$K; shift; [ $h != laptop ] || [ -n "${CONTROL:-}" ] || p=$KINFOLD_080; "$p" --home "$D/$h" --json --quiet "$@"; }
G="g1 g2 g3 g4 g5"; phone ann laptop tablet $G; found ann $G; add_device ann laptop; rounds 5 ann $G laptop
k ann rotate >/dev/null || exit 2; wake ann g1 g2 g3
add_device laptop tablet; wake laptop; rounds 3 $G ann                          # the addition loses, and Ann's phone never sees it
k ann devices remove "$(k tablet status | jq -r .phone)" >/dev/null || exit 2   # the tablet has been stolen
rounds 8 ann laptop $G
want "the devices" "$(k ann status | jq '[.own.members[] | select(.role == "device")] | length')" 2
exit $BAD
