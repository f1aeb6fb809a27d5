#!/bin/bash
# A sync that fails because relay B is not imported yet succeeds once it is, and three guardians have woken.
HERE=$(realpath "$(dirname "$0")"); source "$HERE/../../../known-issues/faults/json.bash"; source "$HERE/cell.bash"
G=(g1 g2 g3 g4 g5); phone ann tablet "${G[@]}"; found ann "${G[@]}"; add_device ann tablet; rounds 4 ann "${G[@]}" tablet
cell; relay_stop 0; relay_stop 1; op import r0 "${RELAYS[@]}" --quiet >/dev/null || exit 2; take_over 0 1; sleep 2
[ -n "${CONTROL:-}" ] || need "the early sync" "$(syncs g1 3s)" 5
op import r1 "${RELAYS[@]}" --quiet >/dev/null || exit 2; sleep 2
wake g2 g3
want "g1's sync after the import" "$(syncs g1 3s)" 0; want "the tablet's" "$(syncs tablet 3s)" 0
exit $BAD
