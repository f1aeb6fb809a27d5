#!/bin/bash
# The service never says that a phone has caught up while an acknowledged save lies in a relay that has yet to be imported.
HERE=$(realpath "$(dirname "$0")"); OLD=$(realpath "$KINFOLD_070") || exit 2
source "$(dirname "$0")/../../../known-issues/faults/json.bash"; source "$HERE/cell.bash"
for i in 0 1; do relay_stop $i; rm -rf r$i/data r$i/relay.key.folder; relay_up $i "$OLD"; done
NEW=$K; K=$OLD; G=(g1 g2 g3 g4 g5); phone ann tablet "${G[@]}"; found ann "${G[@]}"
add_device ann tablet; rounds 4 ann "${G[@]}" tablet
k ann put note old >/dev/null; rounds 2 ann "${G[@]}" tablet; need "the tablet's note" "$(val tablet note)" old
# All are upgraded. The tablet lies in a drawer.
K=$NEW; for i in 0 1; do relay_stop $i; relay_up $i; done; rounds 2 ann "${G[@]}"
cell
relay_stop 0; op import r0 "${RELAYS[@]}" --quiet || exit 2; take_over 0
# The guardians wake between the two imports.
[ -n "${CONTROL:-}" ] || rounds 1 "${G[@]}"
# The service pauses, and meanwhile a save is acknowledged through relay 1.
relay_stop 10
k ann put note new >/dev/null; for h in ann g1 g2 g3 ann; do syncs $h 3s >/dev/null; done; need "the later save" "$(state ann note)" acknowledged
# Relay 1 is stopped. Its disk is lost, or its address is pointed at the service before its import.
relay_stop 1; take_over 0 1
code=$(syncs tablet); cut -c1-400 sync.out; note=$(val tablet note)
want "sync exits with 0 and the note is old" "$([ $code = 0 ] && [ $note = old ] && echo yes || echo no)" no
exit $BAD
