#!/bin/bash
# After `service import --copy earlier`, no sync may succeed without an acknowledged save until a quorum of guardians has woken.
HERE=$(realpath "$(dirname "$0")"); OLD=$(realpath "${OLD:-$KINFOLD_060}") || exit 2
source "$(dirname "$0")/../../../known-issues/faults/json.bash"; source "$HERE/cell.bash"
NEW=$K; [ -z "${CONTROL:-}" ] || OLD=$K   # The control's relays are of this release.
for i in 0 1; do relay_stop $i; rm -rf r$i/data r$i/relay.key.folder; relay_up $i "$OLD"; done
K=$OLD; G=(g1 g2 g3 g4 g5); phone ann tablet "${G[@]}"; found ann "${G[@]}"
add_device ann tablet; rounds 4 ann "${G[@]}" tablet
k ann put note old >/dev/null; rounds 2 ann "${G[@]}" tablet; need "the tablet's note" "$(val tablet note)" old
# The nightly backup.
for i in 0 1; do relay_stop $i; cp -a r$i backup$i; relay_up $i "$OLD"; done
k ann put note new >/dev/null; rounds 2 ann "${G[@]}"; need "the later save" "$(state ann note)" acknowledged
# The relays' disks are lost, and the operator imports the backups.
for i in 0 1; do relay_stop $i; rm -rf r$i/data; done
K=$NEW; cell
for i in 0 1; do op import backup$i --copy earlier "${RELAYS[@]}" --quiet || exit 2; done
take_over 0 1
check() { local code note; code=$(syncs tablet); cut -c1-400 sync.out; note=$(val tablet note)
  want "$1, sync exits with 0 and the note is old" "$([ $code = 0 ] && [ $note = old ] && echo yes || echo no)" no; }
check "while the final imports are awaited"
for i in 1 3; do op import --lost "${RELAYS[i]%@*}" --quiet || exit 2; done
check "once they are given up"
exit $BAD
