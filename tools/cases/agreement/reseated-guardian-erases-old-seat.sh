#!/bin/bash
# A guardian that loses only its data folder while it is being seated afresh still does what its old seat owes, so a recovery with live quorums ends.
source "$(dirname "$0")/../../../known-issues/faults/json.bash"
G="g1 g2 g3 g4 g5"; phone ann new $G; found ann $G; k ann put note precious >/dev/null; rounds 2 ann $G
[ "$(state ann note)" = acknowledged ] || exit 2
enlist ann g5; k ann guardians change --add g5 >/dev/null; wake ann g3 g2 g4 g1 g2 g4; c=$(k ann requests | jq -r '.requests[0].code')
for g in g1 g2 g4; do k $g approve "$c" >/dev/null; done; wake g5 g1
head -c 300000 /dev/urandom | k ann put photo >/dev/null; wake ann g3      # pending: only g3 has it
rm -rf ann; wipe_relays; wake g1 g2 g4 g1 g2 g4                            # g2 and g4 close
k g3 sync --at-most 600ms >/dev/null 2>&1                                  # g3 closes, which commits. Its wake ends before it uploads the photo
[ "$(k g3 status | jq '.held[0].epoch')" = 1 ] || exit 2
rm -rf g1 g3; wake g2; [ "$(k g2 status | jq -c '.held[0] | [.epoch, .facts]')" = "[1,1]" ] || exit 2
[ -n "${CONTROL:-}" ] || rm -rf g5/data                                    # the trigger
wake g5; want "g5 has fetched it all again" "$(k g5 status | jq -c '.held[0] | [.phase, .facts]')" '["active",1]'
R=$(ask new g2 ann); yes_to "$R" g2 g4 g5; rounds 8 g2 g4 g5 new
show new recover; want "the recovered value" "$(val new note)" precious
exit $BAD
