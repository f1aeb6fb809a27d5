#!/bin/bash
# After two imports with no fault, a journal that was founded between them is current once three guardians have woken.
HERE=$(realpath "$(dirname "$0")"); source "$HERE/../../../known-issues/faults/json.bash"; source "$HERE/cell.bash"
G=(g1 g2 g3 g4 g5); begin() { phone ann "${G[@]}"; found ann "${G[@]}"; }
[ -z "${CONTROL:-}" ] || begin
cell; relay_stop 0; op import r0 "${RELAYS[@]}" --quiet || exit 2; take_over 0; sleep 2
[ -n "${CONTROL:-}" ] || begin
need "sync between the imports" "$(syncs ann)" 0
relay_stop 1; op import r1 "${RELAYS[@]}" --quiet || exit 2; take_over 0 1; sleep 3
wake g1 g2 g3
want "sync after the last import" "$(syncs ann 4s)" 0; tail -1 sync.out | cut -c1-200
exit $BAD
