#!/bin/bash
# An import of an earlier copy does not stand for that relay's later mail: no sync succeeds without an acknowledged save.
HERE=$(realpath "$(dirname "$0")"); source "$HERE/../../../known-issues/faults/json.bash"; source "$HERE/cell.bash"
G=(g1 g2 g3 g4 g5); phone ann tablet "${G[@]}"; found ann "${G[@]}"; add_device ann tablet; rounds 4 ann "${G[@]}" tablet
k ann put note old >/dev/null; rounds 2 ann "${G[@]}" tablet; need "the tablet's note" "$(val tablet note)" old
relay_stop 1; cp -a r1 backup1; relay_up 1; rounds 1 ann "${G[@]}"
cell; relay_stop 0; op import r0 "${RELAYS[@]}" --quiet || exit 2; take_over 0
# The operator loads last night's backup of relay 1, which still runs.
[ -n "${CONTROL:-}" ] || op import backup1 --copy earlier "${RELAYS[@]}" --quiet || exit 2
rounds 2 "${G[@]}"
# The service pauses, and meanwhile a save is acknowledged through relay 1.
relay_stop 10
k ann put note new >/dev/null; for h in ann g1 g2 g3 ann; do syncs $h 3s >/dev/null; done; need "the later save" "$(state ann note)" acknowledged
# Relay 1 is stopped. Its disk is lost, or its address is pointed at the service before its final import.
relay_stop 1; take_over 0 1; sleep 2
code=$(syncs tablet); cut -c1-400 sync.out; note=$(val tablet note)
want "sync exits with 0 and the note is old" "$([ $code = 0 ] && [ $note = old ] && echo yes || echo no)" no
exit $BAD
