#!/bin/bash
# A newcomer that runs `resign --drop` once, and then syncs, is not counted on in silence: the change is refused, or the owner is told.
H=$(dirname "$(realpath "$0")"); source "$H/../../../known-issues/faults/json.bash"
G="g1 g2 g3 g4 g5"; phone ann gus new $G; found ann $G; k ann put note precious >/dev/null; rounds 2 ann $G
enlist ann gus; k ann guardians change --add gus --remove g5 >/dev/null || exit 2
rounds 2 ann $G gus                                                    # Gus confirms. Nobody has said yes yet.
code=$(k ann requests | jq -r '.requests[0].code'); [ "$code" != null ] || exit 2
if [ -n "${CONTROL:-}" ]; then "$K" --home gus resign ann; else "$K" --home gus resign ann --drop; fi || exit 2   # the trigger
rounds 3 gus ann $G                                                    # everyone is online three times
for g in $G; do k $g approve "$code" >/dev/null 2>&1; done; rounds 4 $G gus ann
op=$(k ann operations | jq -r '.operations[0].state')
trouble=$(k ann status | jq -r '.own.members[] | select(.name == "gus").trouble')
echo "the change is $op, Gus's trouble is '$trouble', and the margin is $(k ann health | jq -r .margin)"
[ "$trouble" != resigned ] || exit 0
want "the change" "$op" refused
rm -rf ann g3 g4                                                       # the device and two guardians
R=$(ask new g1 ann); yes_to "$R" g1 g2 g5 gus 2>/dev/null; rounds 5 g1 g2 g5 gus new
want "the recovered value" "$(val new note)" precious
exit $BAD
