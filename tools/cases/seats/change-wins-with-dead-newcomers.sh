#!/bin/bash
# A guardian change does not win once every guardian has heard, before any yes, that a newcomer has lost its seat.
H=$(dirname "$(realpath "$0")"); source "$H/../../../known-issues/faults/json.bash"
G="g1 g2 g3 g4 g5"; phone ann gus new $G; found ann $G; k ann put note precious >/dev/null; rounds 2 ann $G
enlist ann gus; k ann guardians change --add gus --remove g5 >/dev/null || exit 2; rounds 2 ann $G gus
code=$(k ann requests | jq -r '.requests[0].code'); [ "$code" != null ] || exit 2
[ -n "${CONTROL:-}" ] || { cp -a gus copy; rm -rf gus; mv copy gus; }  # the trigger: Gus's phone is put back from a backup
rounds 2 gus $G                                                        # it says so, and all five hear it. Ann's phone sleeps.
for g in $G; do k $g approve "$code" >/dev/null 2>&1; done; rounds 3 $G gus; rounds 4 ann $G gus; wake ann
op=$(k ann operations | jq -r '.operations[0].state')
echo "the change is $op, and Gus's trouble is '$(k ann status | jq -r '.own.members[] | select(.name == "gus").trouble')'"
[ -n "${CONTROL:-}" ] || want "the change" "$op" refused
rm -rf ann g3 g4                                                       # the device and two guardians
R=$(ask new g1 ann); yes_to "$R" g1 g2 g5 gus 2>/dev/null; rounds 5 g1 g2 g5 gus new
want "the recovered value" "$(val new note)" precious
exit $BAD
