#!/bin/bash
# An addition goes ahead if its device had heard that all removals of that phone have ended. An earlier one is refused, and can be made again.
source "$(dirname "$(realpath "$0")")/../../../known-issues/faults/json.bash"
G="g1 g2 g3 g4 g5"; phone ann laptop tablet $G; found ann $G; for d in laptop tablet; do add_device ann $d; rounds 5 ann $G $d; done; wake laptop
last() { k "$1" operations | jq -r '.operations[-1].state'; }
for p in ann laptop; do k $p devices remove tablet >/dev/null || exit 2; done; wake laptop; rounds 4 $G; wake ann tablet
if [ -z "${CONTROL:-}" ]; then                            # the trigger: Ann's removal is still open
  add_device laptop tablet; rounds 7 laptop $G ann
  want "the addition that was asked for meanwhile" "$(last laptop)" refused
fi
rounds 4 $G ann laptop; want "Ann's removal" "$(last ann)" "done"
add_device laptop tablet; rounds 7 laptop $G ann          # the tablet has turned up
want "the later addition" "$(last laptop)" "done"
exit $BAD
