#!/bin/bash
# With 7 guardians at the default threshold, one that is put back from a snapshot of its whole disk must not make a second recovery win.
H=$(dirname "$(realpath "$0")"); source "$H/../../../known-issues/faults/json.bash"
N=7; G=$(seq -f g%g $N); phone ann one two $G; k ann create >/dev/null; for g in $G; do enlist ann $g; done; k ann found >/dev/null || exit 2; rounds 2 ann $G; wake ann
T=$(k ann health | jq -r .threshold); k ann put note precious >/dev/null; rounds 2 ann $G; rm -rf ann
X=g$T; FIRST=$(seq -f g%g $T); REST=$(seq -f g%g $((T+1)) $N); cp -a $X snapshot
A=$(ask one g1 ann); B=$(ask two g$N ann); yes_to "$A" $FIRST; rounds 5 $FIRST one; [ "$(k one recover | jq -r .state)" = "done" ] || exit 2
if [ -z "${CONTROL:-}" ]; then   # the old bytes come back in the very file and folder that held them
  vault=$(basename snapshot/vault/vault.*); mv "$X"/vault/vault.* "$X/vault/$vault"; cat "snapshot/vault/$vault" > "$X/vault/$vault"
  rm -r snapshot/vault; mv "$X/vault" snapshot; rm -rf "$X"; mv snapshot "$X"
  [ "$(k "$X" status ann | jq -r .phase)" = active ] || exit 2
fi
wipe_relays
yes_to "$B" $REST; rounds 2 $REST $X; yes_to "$B" $X 2>/dev/null; rounds 5 $X $REST two
want "$T of $N, a second winner" "$(k two recover 2>/dev/null | jq -r .state | grep -c 'done\|committed')" 0
exit $BAD
