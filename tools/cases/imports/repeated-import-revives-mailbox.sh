#!/bin/bash
# An import does not bring a dropped mailbox back as current when it is repeated.
HERE=$(realpath "$(dirname "$0")"); source "$HERE/../../../known-issues/faults/json.bash"; source "$HERE/cell.bash"
G=(g1 g2 g3 g4 g5); phone ann tablet "${G[@]}"; found ann "${G[@]}"; add_device ann tablet; rounds 4 ann "${G[@]}" tablet; J=$(k ann pass | jq -r .journal)
k ann put note old >/dev/null; rounds 2 ann "${G[@]}" tablet; need "the tablet's note" "$(val tablet note)" old
cell; imports() { for i in 0 1; do relay_stop $i; op import r$i "${RELAYS[@]}" --quiet >/dev/null || exit 2; done; }; imports || exit 2
take_over 0 1
k ann put note new >/dev/null; rounds 2 ann "${G[@]}"; need "the later save" "$(state ann note)" acknowledged
# The service drops the mailbox.
"$K" ban $J --config service.toml --quiet || exit 2; sleep 3; "$K" ban $J --lift --config service.toml --quiet || exit 2; sleep 2
[ -n "${CONTROL:-}" ] || imports; sleep 2
code=$(syncs tablet); cut -c1-300 sync.out; note=$(val tablet note)
want "sync exits with 0 and the note is old" "$([ $code = 0 ] && [ $note = old ] && echo yes || echo no)" no
rounds 2 "${G[@]}"; want "once the guardians have woken" "$(syncs tablet) $(val tablet note)" "0 new"
exit $BAD
