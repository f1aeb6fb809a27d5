#!/bin/bash
# An import that 0.8.0 has done does not bring a dropped mailbox back as current, also once the partitions have moved to a new cell.
HERE=$(realpath "$(dirname "$0")"); source "$HERE/../../../known-issues/faults/json.bash"; source "$HERE/service.bash"
NEW=$K; K=$KINFOLD_080; for i in 0 1; do relay_stop $i; rm -rf r$i/data r$i/relay.key.folder; relay_up $i; done
G=(g1 g2 g3 g4 g5); phone ann tablet "${G[@]}"; found ann "${G[@]}"; add_device ann tablet; rounds 4 ann "${G[@]}" tablet; J=$(k ann pass | jq -r .journal)
k ann put note old >/dev/null; rounds 2 ann "${G[@]}" tablet; need "the tablet's note" "$(val tablet note)" old
FIRST_CELLS=1 service 2; imports() { for i in 0 1; do relay_stop $i; op import r$i "${RELAYS[@]}" --quiet >/dev/null || { echo "     the import refuses"; return 1; }; done; }; imports || exit 2
K=$NEW; cell_settings 1 >>rs/relay.toml; op init >/dev/null || exit 2; take_over 0 1
part() { echo $((16#${1:0:4} >> 6)); }
[ -n "${CONTROL:-}" ] || for id in $J "${RELAYS[1]}" "${RELAYS[3]}"; do op move "$(part $id)" --to cell1 --quiet >/dev/null || exit 2; done
k ann put note new >/dev/null; rounds 2 ann "${G[@]}"; need "the later save" "$(state ann note)" acknowledged
"$K" ban $J --config rs/relay.toml --quiet; sleep 3; "$K" ban $J --lift --config rs/relay.toml --quiet; sleep 2
imports; sleep 2
code=$(syncs tablet); cut -c1-200 sync.out; note=$(val tablet note)
want "sync exits with 0 and the note is old" "$([ $code = 0 ] && [ $note = old ] && echo yes || echo no)" no
exit $BAD
