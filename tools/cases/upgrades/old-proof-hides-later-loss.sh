#!/bin/bash
# An owner sees `seat_lost` for a guardian that is put back from before its seat, also if that backup was once tried under 0.8.0.
export DAY K
source "$(dirname "$(realpath "$0")")/../family.bash"
NOW=$K; K=${2:-$KINFOLD_080}
phone a $G; found g1 a g2 g3 g4 g5; cp -a g1 backup
found a $G; put a note hello; rounds 3 a $G
trouble() { k a guardians | jq -r '.members[] | select(.name == "g1").trouble'; }
[ $CONTROL = 1 ] || { cp -a ${FROM:-backup} copy; rounds 2 copy; rm -rf copy; }   # the trigger
rounds 3 a $G; for DAY in 2 4; do rounds 2 a $G; wake a; done; [ "$(trouble)" = null ] || die "not answered"
K=${THEN:-$NOW}; rounds 2 a g2 g3 g4 g5 ${ALSO:-}
rm -rf g1; mv backup g1; rounds 3 g1 a; show g1 sync --at-most 5s
want "the guardian" "$(trouble)" seat_lost; show a health
exit $BAD
