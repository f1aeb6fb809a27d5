#!/bin/bash
# What a stolen phone writes after the recovery has committed is not acknowledged, while every guardian lives and holds all its facts.
F=$(dirname "$(realpath "$0")")/../../../known-issues/faults; source "$F/json.bash"
G="g1 g2 g3 g4 g5"; phone ann new $G; found ann $G
short() { for h; do k $h sync --at-most 3s >/dev/null 2>&1; done; }
epoch() { k $1 status | jq '.held[0].epoch'; }
k ann put iban "Ann's own" >/dev/null; rounds 2 ann $G                 # now the phone is stolen
R=$(ask new g1 ann); yes_to "$R" g1 g2 g3; wake g1 g2 g3 g1 g2 g3      # g2 and g3 have closed
[ "$(epoch g3)" = 0 ] || exit 2
relay_down 1; short g1 g2 g3                                           # g1 closes and commits through relay 0
[ "$(epoch g1)$(epoch g2)$(epoch g3)" = 111 ] || exit 2
relay_up 1; [ -z "${CONTROL:-}" ] || wake g1                           # the trigger: no member reaches it before the other goes down
relay_down 0
k ann put iban "the thief's" >/dev/null; short ann g4 new              # g4 closes, and combines the commit anew
relay_up 0; rounds 4 new $G; wake new
[ "$(k new recover | jq -r .state)" = "done" ] || exit 2
want "the settled value" "$(val new iban --settled)" "Ann's own"
exit $BAD
