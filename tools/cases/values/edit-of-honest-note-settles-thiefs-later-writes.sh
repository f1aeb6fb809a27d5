#!/usr/bin/env bash
# A thief's writes from after his removal must not settle because a sleeper edits a note that the owner had saved before the theft.
source "$(dirname "$(realpath "$0")")/../../../known-issues/faults/json.bash"
# Only the stolen phone has yet to upgrade. OLD=laptop gives the laptop 0.9.0 too, and that passes.
k() { local h=$1 p=$K; shift; [[ $h != stolen && $h != "${OLD:-}" ]] || p=$KINFOLD_090; "$p" --home "$D/$h" --json --quiet "$@"; }
short() { for h; do k "$h" sync --at-most 2s >/dev/null 2>&1; done; }
G=(bob cy di ed flo); phone ann laptop stolen "${G[@]}"; found ann "${G[@]}"
for d in stolen laptop; do add_device ann $d; rounds 3 ann "${G[@]}"; wake $d ann; done
k ann put iban "Ann's own" >/dev/null; k ann put will precious >/dev/null; rounds 2 ann "${G[@]}" laptop stolen

k stolen put shopping milk >/dev/null || exit 2   # Ann's last save there, offline
relay_down 1                                      # one relay is down for the removal
k ann devices remove stolen >/dev/null; for _ in $(seq 30); do [ "$(k ann operations | jq -r '.operations[-1].state')" = "done" ] && break; short ann "${G[@]}" ann; done
[ "$(k ann operations | jq -r '.operations[-1].state')" = "done" ] || exit 2
relay_up 1; relay_down 0
k stolen put iban "the thief's" >/dev/null; k stolen delete will >/dev/null
for _ in $(seq 30); do short stolen laptop; [ "$(state laptop shopping)" = pending ] && break; done
[ "$(state laptop shopping)" = pending ] || exit 2

KEY=shopping; [ "${CONTROL:-}" = 1 ] && KEY=todo
k laptop put $KEY "milk and tea" >/dev/null || exit 2
relay_up 0; rounds 3 laptop ann "${G[@]}"; wake ann
[ "$(state ann $KEY)" = acknowledged ] || exit 2
want "the settled IBAN" "$(val ann iban --settled)" "Ann's own"
want "the will" "$(val ann will --settled)" precious
show ann review
exit $BAD
