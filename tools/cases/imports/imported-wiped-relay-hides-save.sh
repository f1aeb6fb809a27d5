#!/bin/bash
# The import of a relay that has lost a mailbox does not make that journal current: no sync succeeds without an acknowledged save.
HERE=$(realpath "$(dirname "$0")"); source "$HERE/../../../known-issues/faults/json.bash"; source "$HERE/cell.bash"
wake() { for h; do syncs $h 2s >/dev/null; done; }; G=(g1 g2 g3 g4 g5)
begin() { phone ann tablet "${G[@]}"; found ann "${G[@]}"; add_device ann tablet; rounds 4 ann "${G[@]}" tablet; }
cell; relay_stop 0; op import r0 "${RELAYS[@]}" --quiet || exit 2; take_over 0
# Ann joins between the two imports. Relay 1 is down, so her tablet never gets a stamp from it.
relay_stop 1; begin
k ann put note old >/dev/null; rounds 2 ann "${G[@]}" tablet; need "the tablet's note" "$(val tablet note)" old
# The service pauses, and meanwhile a save is acknowledged through relay 1.
relay_up 1; rounds 2 ann "${G[@]}"; relay_stop 10
k ann put note new >/dev/null; for h in ann g1 g2 g3 ann; do syncs $h 3s >/dev/null; done; need "the later save" "$(state ann note)" acknowledged
relay_up 10
# Relay 1 is wiped, and runs on. Later it is stopped and imported as the manual says.
[ -n "${CONTROL:-}" ] || { relay_stop 1; rm -rf r1/data; relay_up 1; sleep 1; }
relay_stop 1; op import r1 "${RELAYS[@]}" || exit 2; take_over 0 1; sleep 2
code=$(syncs tablet); cut -c1-400 sync.out; note=$(val tablet note)
want "sync exits with 0 and the note is old" "$([ $code = 0 ] && [ $note = old ] && echo yes || echo no)" no
exit $BAD
