#!/bin/bash
# A service's ban outlasts the wipe of its cell, as a separate relay's does.
HERE=$(realpath "$(dirname "$0")"); source "$HERE/../../../known-issues/faults/json.bash"; source "$HERE/service.bash"
service 1; serve; G=(g1 g2 g3 g4 g5); phone ann "${G[@]}"; found ann "${G[@]}"
"$K" ban "$(k ann pass | jq -r .journal)" --config rs/relay.toml --quiet; sleep 3; need "a banned sync" "$(syncs ann 3s)" 4
[ -n "${CONTROL:-}" ] || admin 0 $DB "drop schema kinfold cascade" 2>/dev/null; op init || exit 2; sleep 4
for h in ann "${G[@]}"; do syncs $h 2s >/dev/null; done; want "Ann's sync" "$(syncs ann 3s)" 4
exit $BAD
