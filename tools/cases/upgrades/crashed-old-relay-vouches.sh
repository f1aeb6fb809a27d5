#!/bin/bash
# A relay of 0.6.0 (or $2) that was killed, and is then upgraded, lets no phone catch up without an acknowledged save.
HERE=$(realpath "$(dirname "$0")"); source "$HERE/../../../known-issues/faults/json.bash"; source "$HERE/../imports/cell.bash"
NEW=$K; K=${2:-$KINFOLD_060}; for i in 0 1; do relay_stop $i; rm -rf r$i/data r$i/relay.key.folder; relay_up $i; done
G=(g1 g2 g3 g4 g5); phone ann tablet "${G[@]}"; found ann "${G[@]}"; add_device ann tablet; rounds 4 ann "${G[@]}" tablet
k ann put note old >/dev/null; rounds 2 ann "${G[@]}" tablet; need "the tablet's note" "$(val tablet note)" old
for i in 0 1; do relay_stop $i; done; for i in 0 1; do relay_up $i; done
k ann put note new >/dev/null; wake ann g1 g2 g3 ann
for i in 0 1; do if [ -n "${CONTROL:-}" ]; then relay_stop $i; else relay_down $i; fi; done; need "the save" "$(state ann note)" acknowledged
K=$NEW; relay_up 0; relay_up 1
code=$(syncs tablet); cut -c1-200 sync.out; note=$(val tablet note)
want "sync exits with 0 and the note is old" "$([ $code = 0 ] && [ "$note" = old ] && echo yes || echo no)" no
exit $BAD
