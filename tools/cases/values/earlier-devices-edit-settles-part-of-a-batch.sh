#!/usr/bin/env bash
# The puts of one batch must settle together, also if a device of the release before batches edits one of them.
source "$(dirname "$(realpath "$0")")/../../../known-issues/faults/json.bash"
k() { local h=$1 p=$K; shift; [ "$h" != laptop ] || p=$KINFOLD_090; "$p" --home "$D/$h" --json --quiet "$@"; }
short() { for h; do k "$h" sync --at-most 2s >/dev/null 2>&1; done; }
is_removed() { [ "$(k ann operations | jq -r '.operations[-1].state')" = "done" ]; }
G=(bob cy di ed flo); phone ann laptop tablet "${G[@]}"; found ann "${G[@]}"
for d in laptop tablet; do add_device ann $d; rounds 3 ann "${G[@]}"; wake $d ann; done

# The tablet is removed while its batch is pending. The laptop gets that through a relay which has missed the removal.
k tablet apply --put a 1 --put b 2 --put c 3 >/dev/null || exit 2
relay_down 1
k ann devices remove tablet >/dev/null; for _ in $(seq 30); do is_removed && break; short ann "${G[@]}" ann; done
is_removed || exit 2
relay_up 1; relay_down 0
for _ in $(seq 30); do short tablet laptop; [ "$(state laptop b)" = pending ] && break; done
[ "$(state laptop b)" = pending ] || exit 2

KEY=b; [ "${CONTROL:-}" = 1 ] && KEY=other
k laptop put $KEY edit >/dev/null || exit 2
relay_up 0; rounds 3 laptop ann "${G[@]}"; wake ann
[ "$(state ann $KEY)" = acknowledged ] || exit 2
want "the state of the batch's last put" "$(state ann c)" "$(state ann a)"
exit $BAD
