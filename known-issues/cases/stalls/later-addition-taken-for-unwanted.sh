#!/bin/bash
# An addition that is asked for after all removals of that phone have ended goes ahead (P32).
F=$(dirname "$(realpath "$0")")/../../faults; source "$F/json.bash"
G="g1 g2 g3 g4 g5"; phone ann laptop tablet $G; found ann $G; for d in laptop tablet; do add_device ann $d; rounds 5 ann $G $d; done; wake laptop
for p in ann laptop; do k $p devices remove tablet >/dev/null || exit 2; done; wake laptop; rounds 4 $G; wake ann tablet
[ -z "${CONTROL:-}" ] || wake laptop                      # the trigger: the laptop has not heard of its own commit
add_device laptop tablet; rounds 7 laptop $G ann          # the tablet has turned up
want "the addition" "$(k laptop operations | jq -r '.operations[] | select(.operation == 2) | .why // .state')" "done"
exit $BAD
