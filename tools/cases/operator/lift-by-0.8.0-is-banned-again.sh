#!/bin/bash
# A ban that was lifted before the service's upgrade stays lifted when the next relay is imported, and confirmed uploads stay.
HERE=$(realpath "$(dirname "$0")"); source "$HERE/../../../known-issues/faults/json.bash"; source "$HERE/service.bash"
NEW=$K; K=$KINFOLD_080; for i in 0 1; do relay_stop $i; rm -rf r$i/data r$i/relay.key.folder; relay_up $i; done
G=(g1 g2 g3 g4 g5); phone ann "${G[@]}"; found ann "${G[@]}"; J=$(k ann pass | jq -r .journal)
for i in 0 1; do "$K" ban $J --config r$i/relay.toml --quiet || exit 2; done; sleep 2
service 1; relay_stop 0; op import r0 "${RELAYS[@]}" --quiet || exit 2; take_over 0
upgrade() { K=$NEW; take_over 0; }
[ -z "${CONTROL:-}" ] || upgrade   # The control upgrades before the lift.
"$K" ban $J --lift --config rs/relay.toml --quiet || exit 2; sleep 3
for _ in 1 2; do for h in ann "${G[@]}"; do syncs $h 2s >/dev/null; done; done; k ann put note hello >/dev/null; syncs ann 2s >/dev/null; sleep 2
mailboxes() { op status --json | jq '[.cells[].mailboxes] | add'; }; need "mailboxes after the lift" "$(mailboxes)" 1
upgrade; relay_stop 1; op import r1 "${RELAYS[@]}" --quiet || exit 2; take_over 0 1; sleep 3
want "mailboxes" "$(mailboxes)" 1; for h in "${G[@]}" "${G[@]}"; do syncs $h 2s >/dev/null; done
want "sync" "$(syncs ann)" 0; tail -1 sync.out | cut -c1-200
exit $BAD
