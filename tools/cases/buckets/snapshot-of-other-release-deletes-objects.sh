#!/bin/bash
# A trial on a snapshot of a relay's disk spares what the original has written since, if one of the two runs 0.9.0.
H=$(dirname "$(realpath "$0")"); source "$H/../family.bash"; unset NEW; source "$H/warrants.bash"
# Only a file's inode tells a copy from its original, so with this link it is a copy of the disk's blocks.
snapshot() { cp -a r0 "r$1"; ln -f r0/data/mailboxes/origin "r$1/data/mailboxes/origin"; sed -i "s/^listen.*/listen = \"127.0.0.1:$(port)\"/" "r$1/relay.toml"; }
run() { K=$1 relay_up "$2"; }
upload() { head -c 300000 /dev/urandom >photo; put "$1" photo --file photo; wake "$1"; await has "$2" || die upload; sleep 2; }
ban() { [ $CONTROL = 1 ] || "$1" --quiet ban "$(k "$3" status | jq -r .own.journal)" --config "r$2/relay.toml" >/dev/null || die ban; sleep 10; }
relay_down 1; relay_down 0; rm -rf r0/data r0/*.folder; printf '[bucket]\nfolder = "../bucket"\n' >>r0/relay.toml; run "$KINFOLD_090" 0
app 0; phone ann bob $G; found ann $G; found bob $G

relay_down 0; snapshot 2; run "$KINFOLD_090" 0; upload ann 1
run "$DAYS_RELAY" 2; ban "$K" 2 ann; run_days 9; relay_down 2
want "journals with objects after a trial of the upgrade" "$(journals)" 1

relay_down 0; snapshot 3; run "$DAYS_RELAY" 0; KEPT=$(($(journals) + 1)); upload bob $KEPT
run "$KINFOLD_090" 3; ban "$KINFOLD_090" 3 bob; relay_down 3
want "and after a trial of the way back" "$(journals)" $KEPT

K0=$(journals); "$K" --quiet ban "$(k bob status | jq -r .own.journal)" --config r0/relay.toml >/dev/null; await all_condemned $((K0 - 1)); run_days 8; await has $((KEPT - 1))
want "once the upgraded original has banned one itself" "$(journals)" $((KEPT - 1))
exit $BAD
