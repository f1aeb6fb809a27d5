#!/bin/bash
# A cancel in mailboxes that run on stops the deletion, also if one guardian loses its data folder.
F=$(dirname "$(realpath "$0")")/../../../known-issues/faults; source "$F/json.bash"; source "$F/days.bash"; source "$F/lists.bash"
new_relay 2 3; follow 0 1 2 3; sign 0 1; for i in 0 1 2 3; do relay_up $i; done; app 0 1
G="g1 g2 g3"; phone ann $G g4 g5; found ann $G g4 g5; k ann put note precious >/dev/null; rounds 2 ann $G g4 g5
start_deletion ann $G                                                       # g4 and g5 sleep through this
k ann delete-account --cancel >/dev/null && k ann sync >/dev/null || exit 2; sign 1 2; sign 2 3
[ -n "${CONTROL:-}" ] || rm -rf g1/data
export DAY
for DAY in 2 15 33 40; do rounds 4 g4 g5 g1; done; wake ann                 # g2 and g3 sleep
want "the note, after the cancel and a sync that succeeded" "$(fate ann note)" kept
exit $BAD
