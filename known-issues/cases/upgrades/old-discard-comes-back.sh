#!/bin/bash
# A thief's orphans that the owner discarded, deleted or edited under 0.6.0 must not come back as acknowledged values after the upgrade (P97, P25). Needs 0.6.0 as $2.
H=$(dirname "$(realpath "$0")"); NEW=$(realpath "$1"); set -- "${2:?the program of 0.6.0}"; source "$H/../../faults/json.bash"
G="g1 g2 g3 g4 g5"; phone ann tablet stolen $G
found ann $G; add_device ann tablet; rounds 3 ann tablet $G; add_device ann stolen; rounds 3 ann stolen tablet $G
k ann put iban mine >/dev/null; k ann put note old >/dev/null; rounds 2 ann $G tablet stolen
mkdir junk; for i in $(seq 20); do echo $i > junk/$i; done
k stolen import junk --prefix junk/ >/dev/null; for key in iban note planted deleted; do k stolen put $key thief >/dev/null; done
k ann devices remove stolen >/dev/null; wake ann
sleep 2; relay_down 0; wake stolen tablet; relay_up 0; sleep 2                         # the relays restart, one after the other
relay_down 1; rounds 3 $G ann; relay_up 1; rounds 2 ann $G; wake ann
[ "$(k ann operations | jq -r '.operations[-1].state')" = done ] || { echo "set-up failed at line $LINENO"; exit 2; }
[ "$(state ann planted)" = orphaned ] || { echo "set-up failed at line $LINENO"; exit 2; }
k ann orphans iban planted --discard >/dev/null && k ann delete deleted >/dev/null || { echo "set-up failed at line $LINENO"; exit 2; }
k ann put note new --replaces "$(k ann get note | jq -r '.replaces | join(",")')" >/dev/null || { echo "set-up failed at line $LINENO"; exit 2; }
rounds 2 ann $G; wake ann
look() { for key in iban note; do echo -n "$(val $1 $key --settled)/$(k $1 get $key | jq .values) "; done; echo "$(state $1 planted) $(state $1 deleted)"; }
[ "$(look ann)" = "mine/1 new/1 not_found not_found" ] || { echo "set-up failed at line $LINENO"; exit 2; }
K=$NEW; for i in 0 1; do relay_down $i; relay_up $i; done; rounds 2 ann $G     # everything is upgraded; the tablet still sleeps
[ -z "${CONTROL:-}" ] || wake tablet
k tablet put shopping milk >/dev/null                                          # the trigger: the tablet saves any key before its next wake
rounds 2 tablet $G ann; wake tablet
for h in ann tablet; do want "$h shows" "$(look $h)" "mine/1 new/1 not_found not_found"; done
exit $BAD
