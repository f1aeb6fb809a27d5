#!/bin/bash
# Orphans whose keys were written again (kept or discarded) are replaced values: their space must come back in 118 days.
source "$(dirname "$(realpath "$0")")/space.bash"
G="g1 g2 g3 g4 g5"; phone ann tablet $G; found ann $G; add_device ann tablet; rounds 3 ann tablet $G
head -c 20M /dev/urandom > video; k tablet put video --file video >/dev/null || exit 2      # pending: the tablet is offline
[ -n "${CONTROL:-}" ] && rounds 2 tablet $G                                                 # control: it was acknowledged first
k ann devices remove tablet >/dev/null; rounds 3 ann $G                                     # mislaid, and removed
add_device ann tablet; rounds 3 ann $G tablet                                               # found, and added again
deal ann $G; wake tablet
show tablet orphans --keep; rounds 2 tablet $G ann
k ann delete video >/dev/null || exit 2; rounds 2 ann $G tablet                             # and later she deletes it
export DAY
for DAY in 1 8 9 31 32 100 101 130 131 260 261 400; do rounds 2 ann tablet $G; use ann tablet; done
show ann list; show ann orphans; show ann space
want "under 1 MB used by an empty journal on day 400" "$(k ann space | jq '.used_bytes < 1000000')" true
want "the same on a guardian" "$(k g1 status | jq '.held[0].bytes < 1000000')" true
exit $BAD
