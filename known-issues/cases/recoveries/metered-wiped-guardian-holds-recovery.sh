#!/bin/bash
# A recovery with three live guardians must end although one of them has lost its data folder and has only a metered link.
H=$(dirname "$(realpath "$0")"); source "$H/../../faults/json.bash"
mobile() { sleep 1 | "$K" --home $1 serve --metered --until-stdin-ends >/dev/null 2>&1; }
G="g1 g2 g3 g4 g5"; phone ann new $G; found ann $G
k ann put note precious >/dev/null; head -c 200K /dev/urandom | k ann put photo >/dev/null; rounds 2 ann $G
rm -rf ann g4 g5; [ -d g3/data ] || exit 2
[ -n "${CONTROL:-}" ] || rm -rf g3/data                                # the trigger
for i in 1 2; do mobile g3; wake g1 g2; done
R=$(ask new g1 ann); yes_to "$R" g1 g2
for i in $(seq 8); do yes_to "$R" g3 2>/dev/null; wake g1 g2 new; mobile g3; done; wake g1 g2 new
want "the recovered value" "$(val new note)" precious
[ $BAD = 0 ] || { wake g3; yes_to "$R" g3 2>/dev/null; rounds 5 g3 g1 g2 new; echo "     after g3 has had Wi-Fi: $(val new note)"; }
exit $BAD
