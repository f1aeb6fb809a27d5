#!/bin/bash
# An orphan that reached a relay before the removal must give its space back once it is discarded.
source "$(dirname "$(realpath "$0")")/../space/space.bash"
brief() { for h; do k $h sync --at-most 1s >/dev/null 2>&1; done; }
G="g1 g2 g3 g4 g5"; phone ann tablet $G; found ann $G; add_device ann tablet; rounds 3 ann tablet $G
head -c 3M /dev/urandom > video; k tablet put video --file video >/dev/null || exit 2
[ -z "${CONTROL:-}" ] || rounds 2 tablet $G                      # control: it was acknowledged first
relay_down 0; k tablet sync --at-most 4s >/dev/null 2>&1; relay_up 0; relay_down 1   # it reaches one relay, which is down for the removal
k ann devices remove tablet >/dev/null || exit 2; for _ in 1 2 3 4; do brief ann g1 g2 g3; done
[ "$(k ann operations | jq -r '.operations[-1].state')" = "done" ] || exit 2
relay_up 1; rounds 3 ann $G; show ann orphans
if [ -n "${CONTROL:-}" ]; then k ann delete video >/dev/null || exit 2
else [ "$(k ann orphans | jq -r ".orphans[0].key")" = video ] || exit 2; show ann get video --settled; show ann orphans --discard; fi
rounds 2 ann $G
export DAY
for DAY in 1 8 9 31 32 100 101 130 131 260 261 400; do
  rounds 2 ann $G
  [ -z "${CONTROL:-}" ] || { k ann compact >/dev/null 2>&1; say_yes ann $G; }   # an ordinary value of a lone device goes only with yeses
done
show ann list; show ann orphans; show ann space
want "under 1 MB used by an empty journal on day 400" "$(k ann space | jq '.used_bytes < 1000000')" true
want "the same on a guardian" "$(k g1 status | jq '.held[0].bytes < 1000000')" true
exit $BAD
