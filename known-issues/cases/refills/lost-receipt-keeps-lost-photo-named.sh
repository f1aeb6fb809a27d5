#!/bin/bash
# A pending photo that nobody holds fails no wake for good, also if one guardian gave a receipt for it before it lost its data folder (P17).
export DAY K
source "$(dirname "$(realpath "$0")")/../../../tools/cases/family.bash"
mkdir bucket; for i in 0 1; do relay_down $i; rm -rf r$i/data; printf '[bucket]\nfolder = "../bucket"\n' >>r$i/relay.toml; relay_up $i; done; sleep 2
objects() { find bucket -path '*/objects/*' -type f ! -name '*#*' "$@"; }
wake() { for h; do k $h sync --at-most 2s >/dev/null 2>&1; done; }
phone a $G; found a $G; put a note hi; rounds 2 a $G
head -c 600000 /dev/urandom >photo; put a photo --file photo; wake a
[ $CONTROL = 1 ] || wake g5                            # the trigger
for _ in $(seq 60); do [ "$(objects | wc -l)" = 2 ] && break; sleep .5; done; sleep 2; [ "$(objects | wc -l)" = 2 ] || die objects
objects -delete; rm -rf a/data g5/data
for DAY in 0 0 0 1 9 20 40 41; do rounds 2 a $G; sleep 3; done
k a guardians | jq -c '[.members[] | [.name, .trouble]]'; k g5 status | jq -c '[.held[].phase]'
for h in a g1 g5; do want "$h's sync" "$(code $h sync --at-most 3s)" 0; done
exit $BAD
