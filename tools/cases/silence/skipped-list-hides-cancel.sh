#!/bin/bash
# A cancel in mailboxes that are neither lost nor out of reach stops the deletion, also if guardians sleep through the list that had them.
F=$(dirname "$(realpath "$0")")/../../../known-issues/faults; source "$F/json.bash"; source "$F/days.bash"; source "$F/lists.bash"
new_relay 2 3; follow 0 1 2 3; sign 0 1; for i in 0 1 2 3; do relay_up $i; done; app 0 1
G="g1 g2 g3"; phone ann $G g4 g5; found ann $G g4 g5; k ann put note precious >/dev/null; rounds 2 ann $G
start_deletion ann $G g4 g5
sign 1 2; DAY=1; wake ann; sign 2 3; DAY=2; wake ann ann                    # one relay a day. All four run on throughout
[ -z "${CONTROL:-}" ] || rounds 2 $G g4 g5                                  # control: the guardians see this list
k ann delete-account --cancel >/dev/null && k ann sync >/dev/null || exit 2 # 2 and 3 have it
sign 3 0; sign 0 1                                                          # the operator goes back
export DAY
for DAY in 5 15 31 39; do rounds 3 $G g4 g5; done; wake ann
want "the note, after the cancel and a sync that succeeded" "$(fate ann note)" kept
exit $BAD
