#!/bin/bash
# A tablet of 0.9.0 shows a renamed photo under one name, and a note that waited behind it. Its compaction keeps both.
source "$(dirname "$0")/../space/space.bash"
OLD=" tablet g1 g2 g3 "; [ -z "${CONTROL:-}" ] || OLD=" "               # the trigger
k() { local h=$1 p=$K; shift; [[ $OLD != *" $h "* ]] || p=$KINFOLD_090; on_day $DAY "$p" --home "$D/$h" --json --quiet "$@"; }
vals() { k $1 export "out-$1-$DAY" >/dev/null; (cd "out-$1-$DAY" && find . -type f -printf '%f %s\n' | sort | xargs); }
G="g1 g2 g3 g4 g5"; phone ann tablet $G; found ann $G
add_device ann tablet; rounds 3 ann $G; wake tablet ann
head -c 300000 /dev/urandom >photo
k ann put avatar --file photo >/dev/null; k ann put draft text >/dev/null; rounds 2 ann $G tablet
k ann rename avatar backup >/dev/null && k ann put avatar none >/dev/null && k ann rename draft final >/dev/null || exit 2
rounds 2 ann $G tablet
EXPECTED="avatar 4 backup 300000 final 4"
want "the tablet's values" "$(vals tablet)" "$EXPECTED"
k tablet compact >/dev/null || exit 2; rounds 2 tablet ann $G; say_yes tablet ann $G
for DAY in 16 32 41; do use ann tablet; rounds 2 tablet ann $G; say_yes tablet ann $G; done
[ "$(k ann space | jq '.used_bytes < 400000')" = true ] || exit 2
for h in ann tablet; do want "$h's values after the compaction" "$(vals $h)" "$EXPECTED"; done
exit $BAD
