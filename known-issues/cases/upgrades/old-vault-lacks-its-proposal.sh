#!/bin/bash
# A guardian that closed an epoch under 0.5.0, and lost that proposal with its data folder, must still serve a recovery when no other copy is left.
# The second argument is the program of 0.5.0.
NEW=$(realpath "$1"); OLD=$(realpath "$2")
H=$(dirname "$(realpath "$0")"); source "$H/../../faults/json.bash" "$OLD"
G="g1 g2 g3 g4 g5"; phone ann new $G; found ann $G
k ann rotate >/dev/null; rounds 3 ann g2 g3 g1; wake ann                          # g4 and g5 are asleep
k ann put note precious >/dev/null; wake ann g2 g3 g1 ann; [ "$(state ann note)" = acknowledged ] || exit 2
cp -a g1/data backup
k ann rotate >/dev/null; wake ann g2 g3 g1 g2 g3 g1                               # g1 has closed, and there is no commit yet
[ "$(k g1 status ann | jq .epoch)" = 1 ] || exit 2
relay_down 0; relay_down 1; K=$NEW; relay_up 0; relay_up 1
[ -n "${CONTROL:-}" ] || { rm -rf g1/data; cp -a backup g1/data; }
rm -rf ann g2 g3; wipe_relays                                                     # every device and two guardians
R=$(ask new g4 ann); yes_to "$R" g1 g4 g5
for _ in $(seq 10); do for h in g1 g4 g5 new; do k $h sync --at-most 2s >/dev/null 2>&1; done; done
k g1 status ann | jq -c '{phase, epoch}'
want "the acknowledged save" "$(val new note)" precious
exit $BAD
