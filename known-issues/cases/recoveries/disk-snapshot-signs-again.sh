#!/bin/bash
# A guardian that is put back from a snapshot of its whole disk must not help a second recovery to win on one prior state (K10).
H=$(dirname "$(realpath "$0")"); source "$H/../../faults/json.bash"
G="g1 g2 g3 g4 g5"; phone ann one two $G; found ann $G; k ann put note precious >/dev/null; rounds 2 ann $G; rm -rf ann
cp -a g3 snapshot
A=$(ask one g1 ann); B=$(ask two g4 ann)
yes_to "$A" g1 g2 g3; rounds 5 g1 g2 g3 one
[ "$(k one recover | jq -r .state)" = "done" ] || exit 2
vault=$(basename snapshot/vault/vault.*)
# The trigger: the old bytes come back in the very file and folder that held them, as they do from a snapshot of the blocks.
[ -n "${CONTROL:-}" ] || { mv g3/vault/vault.* "g3/vault/$vault"; cat "snapshot/vault/$vault" > "g3/vault/$vault"; rm -r snapshot/vault; mv g3/vault snapshot; }
rm -rf g3; mv snapshot g3
wipe_relays                                                        # and g1 and g2 sleep, so no peer tells it
yes_to "$B" g4 g5; rounds 2 g4 g5 g3; yes_to "$B" g3 2>/dev/null; rounds 5 g3 g4 g5 two
want "a second winner" "$(k two recover 2>/dev/null | jq -r .state | grep -c 'done\|committed')" 0
exit $BAD
