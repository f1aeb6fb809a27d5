#!/bin/bash
# A phone that loses its data folder gets its orphan back, or says that it has lost it (P17, P25, P96).
H=$(dirname "$(realpath "$0")"); source "$H/../../faults/json.bash"
G="g1 g2 g3 g4 g5"; phone ann tablet $G; found ann $G; add_device ann tablet; rounds 3 ann tablet $G
SIZE=500K; [ -z "${CONTROL:-}" ] || SIZE=50K                     # the trigger: a large value, which the phone keeps to itself
head -c $SIZE /dev/urandom >video; k tablet put video --file video >/dev/null || exit 2   # pending: the tablet is mislaid
k ann devices remove tablet >/dev/null; rounds 3 ann $G; add_device ann tablet; rounds 4 ann $G tablet
k tablet sync >/dev/null && val tablet video | cmp -s - video || exit 2
rm -rf tablet/data; for n in 1 2; do show tablet sync; wake ann $G; done
show tablet orphans
W=$(k tablet wait --timeout 5s 2>&1); RC=$?; echo "     [$RC] wait => $W"
if val tablet video | cmp -s - video || [ $RC = 1 ]; then R="back, or reported"; else R="gone, with no word"; fi
want "the orphan" "$R" "back, or reported"
exit $BAD
