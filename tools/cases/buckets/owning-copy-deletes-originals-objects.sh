#!/bin/bash
# A copy of a lone relay that may delete every object spares those of an original that runs once a week. What no store needs goes.
H=$(dirname "$(realpath "$0")"); source "$H/../../../known-issues/faults/json.bash"; source "$H/warrants.bash"
relay_down 0; printf '[bucket]\nfolder = "../bucket"\n' >>r0/relay.toml; K=$DAYS_RELAY; relay_up 0
G="g1 g2 g3 g4 g5"; phone ann $G; found ann $G; J=$(k ann status | jq -r .own.journal)
head -c 300000 /dev/urandom >photo; k ann put photo --file photo >/dev/null; wake ann
await has 1 || exit 2; sleep 2; relay_down 0
# Unlike a block-level copy, this one has another generation. Giving it the bucket lets it delete as much.
cp -a r0 r2; sed -i "s/^listen.*/listen = \"127.0.0.1:$(port)\"/" r2/relay.toml; relay_up 2; sleep 2
"$K" relay --config r2/relay.toml --mark-bucket >/dev/null && "$K" --quiet ban "$J" --config r2/relay.toml >/dev/null || exit 2
await all_condemned 0 || exit 2
run_days 5; relay_up 0; await all_condemned 1; run_days 5
want "journals with objects after the trial's ten days" "$(journals)" 1
want "the original's warning" "$(grep -c 'has condemned objects' r0/log)" 1
"$K" --quiet ban "$J" --config r0/relay.toml >/dev/null; await all_condemned 0; run_days 5
want "five days after the original's own ban" "$(journals)" 1
relay_down 0; relay_down 2; relay_up 0; run_days 3; await has 0
want "after a restart and three more" "$(journals)" 0
exit $BAD
