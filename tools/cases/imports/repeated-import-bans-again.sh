#!/bin/bash
# Running an import again is safe: it neither bans a journal whose ban the service has lifted, nor drops its confirmed uploads.
HERE=$(realpath "$(dirname "$0")")
source "$(dirname "$0")/../../../known-issues/faults/json.bash"; source "$HERE/cell.bash"
G=(g1 g2 g3 g4 g5); phone ann "${G[@]}"; found ann "${G[@]}"; J=$(k ann pass | jq -r .journal)
for i in 0 1; do "$K" ban $J --config r$i/relay.toml --quiet || exit 2; done; sleep 2
cell
for i in 0 1; do relay_stop $i; op import r$i "${RELAYS[@]}" --quiet || exit 2; done; take_over 0 1
"$K" ban $J --lift --config service.toml || exit 2; sleep 3; rounds 2 ann "${G[@]}"
k ann put note hello >/dev/null; need "sync after the lift" "$(syncs ann)" 0
[ -n "${CONTROL:-}" ] || op import r1 "${RELAYS[@]}" --quiet; sleep 3
want "mailboxes" "$(held mailboxes)" 1
# No guardian wakes first, since a quorum would close a gap that the import had opened.
want "sync" "$(syncs ann)" 0; tail -1 sync.out | cut -c1-200
want "the note" "$(wake g1 g2 g3 ann; state ann note)" acknowledged
exit $BAD
