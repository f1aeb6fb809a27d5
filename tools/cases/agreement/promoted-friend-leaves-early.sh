#!/bin/bash
# A replaced guardian keeps the facts and its duties until the new ones have taken over, also one that was a friend and slept through its time as a guardian.
SELF=$(realpath "$0"); source "$(dirname "$0")/../../../known-issues/faults/json.bash"
G="g1 g2 g3 g4 g5"; phone ann f g6 new $G; found ann $G; k ann put note precious >/dev/null; rounds 2 ann $G
[ "$(state ann note)" = acknowledged ] || exit 2
yes() { wake ann "$@"; local c; c=$(k ann requests | jq -r '.requests[0].code'); for g; do k $g approve "$c" >/dev/null; done; }
epoch() { k $1 status | jq '.held[0].epoch'; }
k ann admit "$(k f accept "$(k ann invite friend | jq -r .invitation)" | jq -r .acceptance)" >/dev/null
k ann guardians change --add f >/dev/null; wake ann g4 g5; yes g1 g2 g3; rounds 4 $G f ann
enlist ann f; k ann guardians change --add f --remove g5 >/dev/null; wake ann g4; yes g1 g2 g3; wake f; rounds 4 g1 g2 g3 g4 ann
[ -z "${CONTROL:-}" ] || wake f                    # the trigger: f confirmed its promotion, and has not woken since
enlist ann g6; k ann guardians change --add g6 --remove f >/dev/null; wake ann g3 g2 g4; yes g1 g2 g4; wake g6 g1   # so Ann replaces it
head -c 300000 /dev/urandom | k ann put photo >/dev/null; wake ann g3                         # pending: only g3 has it
rm -rf ann; wipe_relays
wake g1 g2 g4 g1 g2 g4                             # g2 and g4 close
k g3 sync --at-most 600ms >/dev/null 2>&1          # g3 closes, which commits. Its wake ends before it uploads the photo
[ "$(epoch g3)" = 3 ] || exit 2
rm -rf g1 g3                                       # left: g2, g4, f of the old five, and g2, g4, g6 of the new five
wake f g2; [ "$(k g2 status | jq '.held[0].facts')" = 1 ] || exit 2
want "the facts that the leaver keeps" "$(k f status | jq '.held[0].facts')" 1
R=$(ask new g2 ann); yes_to "$R" g2 g4 g6; rounds 8 f g2 g4 g6 new
show new recover; want "the recovered value" "$(val new note)" precious
# Now and then f gets the two commits apart, and so learns that it was a guardian. So a pass counts only three times in a row.
[ $BAD = 1 ] || [ "${TRY:-1}" = 3 ] || { TRY=$((${TRY:-1} + 1)) "$SELF" "$K"; exit; }
exit $BAD
