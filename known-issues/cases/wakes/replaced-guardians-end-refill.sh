#!/bin/bash
# Guardians that slept through the end of a guardian change must not end a refill, so that a device is told "caught up" without an acknowledged save.
H=$(dirname "$(realpath "$0")"); source "$H/../../faults/json.bash"
wake() { for h; do k "$h" sync --at-most 4s >/dev/null 2>&1; done; return 0; }
epoch() { k $1 status | jq -r '(.own // .held[0]).epoch'; }
G="g1 g2 g3 g4 g5"; phone ann tablet $G g6; found ann $G; add_device ann tablet; rounds 3 ann tablet $G
k ann put note old >/dev/null; rounds 2 ann $G tablet; E=$(epoch ann)
enlist ann g6; k ann guardians change --add g6 --remove g5 >/dev/null || exit 2
wake ann g6 ann; C=$(k ann requests | jq -r '.requests[0].code')
for g in g1 g2 g3; do wake $g; k $g approve "$C" >/dev/null || exit 2; done
for _ in 1 2 3 4 5; do for g in g3 g1 g2; do wake $g g6 ann; [ $(epoch ann) != $E ] && break 2; done; done
[ $(epoch ann) != $E -a $(epoch g1) = $E ] || exit 2
[ -n "${CONTROL:-}" ] && wake g1                               # the trigger: g1 has not heard of the commit
rounds 3 g6 g2 g3 ann
k ann put note new >/dev/null; rounds 2 ann g2 g3 g6; wake ann; [ "$(state ann note)" = acknowledged ] || exit 2
wipe_relays; wake g4 g5 g1
k tablet sync --at-most 10s; code=$?
[ $code = 0 ] && want "the value, after a sync that said caught up" "$(val tablet note)" new
exit $BAD
