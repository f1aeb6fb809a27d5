#!/bin/bash
# P94. A device that reaches only a relay that was down during an acknowledged save must not be told "caught up" without it.
H=$(dirname "$(realpath "$0")"); source "$H/../../faults/json.bash"
G="g1 g2 g3 g4 g5"; phone ann tablet $G; found ann $G; add_device ann tablet; rounds 4 ann $G tablet
k ann put note old >/dev/null; rounds 2 ann $G tablet; [ "$(val tablet note)" = old ] || exit 2
relay_down 0
k ann put note new >/dev/null; wake ann g1 g2 g3 ann; [ "$(state ann note)" = acknowledged ] || exit 2
relay_up 0; relay_down 1
[ -z "${CONTROL:-}" ] || wake g1                                # the trigger: no phone that knows better has woken
k tablet sync --at-most 10s && want "the value, after a sync that said caught up" "$(val tablet note)" new
exit $BAD
