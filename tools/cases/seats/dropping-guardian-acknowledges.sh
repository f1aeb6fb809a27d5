#!/bin/bash
# A save that is made after a guardian's `resign --drop` is acknowledged only once three guardians really hold it.
H=$(dirname "$(realpath "$0")"); source "$H/../../../known-issues/faults/json.bash"
G="g1 g2 g3 g4 g5"; phone ann $G; found ann $G
for g in ${DROPPERS:-g3}; do
  if [ -n "${CONTROL:-}" ]; then k $g resign ann; else k $g resign ann --drop; fi >/dev/null || exit 2   # the trigger
done
k ann put note precious >/dev/null || exit 2                          # saved after the resignation
wake ann g3 ann                                                       # g3 tells Ann that it has dropped everything
[ "$(k ann status | jq -r '.own.members[] | select(.name == "g3").trouble')" = resigned ] || exit 2
[ "$(state ann note)" = pending ] || exit 2
wake g1 g2 ann
holders=0; for g in $G; do [ "$(k $g status | jq '.held[0].facts')" = 0 ] || holders=$((holders + 1)); done
echo "the save is $(state ann note), and $holders guardians hold it"; show ann wait --timeout 2s
[ "$(state ann note)" = pending ] || [ $holders -ge 3 ]
