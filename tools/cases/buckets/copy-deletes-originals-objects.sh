#!/bin/bash
# A copy of a relay's folder, or an empty one with its key, deletes none of the original's objects until it is given the bucket.
# With a second argument, the original runs that earlier program.
export NEW; NEW=$(realpath "$1"); H=$(dirname "$(realpath "$0")"); source "$H/../../../known-issues/faults/json.bash" "${2:-$1}"; source "$H/warrants.bash"
relay_down 0; printf '[bucket]\nfolder = "../bucket"\n' >>r0/relay.toml; relay_up 0
G="g1 g2 g3 g4 g5"; phone ann $G; found ann $G; J=$(k ann status | jq -r .own.journal)
head -c 300000 /dev/urandom >photo; k ann put photo --file photo >/dev/null; wake ann
await has 1 || exit 2; sleep 2; relay_down 0; OLD=$(find bucket -path '*/objects/*' -type f); K=$DAYS_RELAY
cp -a r0 r3; cp -a r0 r2; rm -rf r2/data r2/*.folder
has_acted() { has_judged "$1" || [ ! -f "$OLD" ]; }
for trial in 2 3; do
  relay_up $trial; wake ann
  [ -n "${CONTROL:-}" ] || { "$K" --quiet ban "$J" --config r$trial/relay.toml >/dev/null && await has_acted $trial; } || exit 2
  run_days 9; relay_down $trial
  want "the original's object after a trial on r$trial" "$([ -f "$OLD" ] && echo kept)" kept
done
[ -z "${CONTROL:-}" ] || exit $BAD
"$K" relay --config r3/relay.toml --mark-bucket >/dev/null; rm r3/*.banned; relay_up 3; wake ann
"$K" --quiet ban "$J" --config r3/relay.toml >/dev/null; await all_condemned 0; run_days 8; await has 0
want "the objects once the copy has been given the bucket" "$(journals)" 0
exit $BAD
