#!/bin/bash
# A seated device that has lost its data folder must not be told "caught up" by wiped relays, though it has accepted another invitation.
H=$(dirname "$(realpath "$0")"); source "$H/../../faults/json.bash"
G="g1 g2 g3 g4 g5"; phone ann tablet $G; found ann $G; add_device ann tablet; rounds 3 ann tablet $G
k ann put note saved >/dev/null; rounds 2 ann $G tablet; [ "$(state tablet note)" = acknowledged ] || exit 2
[ -n "${CONTROL:-}" ] || k tablet accept "$(k ann invite device | jq -r .invitation)" >/dev/null || exit 2   # the trigger
wake tablet; rm -rf tablet/data; wipe_relays
k tablet sync --at-most 5s; code=$?
[ $code = 0 ] && want "the value, after a sync that said caught up" "$(val tablet note)" saved
exit $BAD
