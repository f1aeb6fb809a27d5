#!/bin/bash
# A device that sleeps through two compactions does not show a film again that only a compacted write had listed.
source "$(dirname "$0")/space.bash"
k() { local h=$1 p=$K; shift; [[ $h != g? ]] || p=$KINFOLD_090; on_day $DAY "$p" --home "$D/$h" --json --quiet "$@"; }
vals() { k $1 list --long | jq -c '[.keys[] | [.key, [.versions[].bytes]]]'; }
G="g1 g2 g3 g4 g5"; phone ann tablet laptop $G; found ann $G
for d in tablet laptop; do add_device ann $d; rounds 3 ann $G; wake $d ann; done; wake tablet laptop
head -c 200000 /dev/urandom >film
k laptop put note --file film >/dev/null || exit 2; wake laptop tablet  # the laptop sleeps from now on
k tablet put note tablet >/dev/null || exit 2; wake tablet
METERED=--metered; [ -z "${CONTROL:-}" ] || METERED=                   # the trigger: Ann edits without the film
"$K" --home ann serve $METERED >/dev/null 2>&1 & SERVE=$!; sleep 8; kill $SERVE; wait $SERVE; show ann get note
k ann put note edit >/dev/null || exit 2; rounds 2 ann $G tablet
compact() { k ann compact >/dev/null || return; rounds 2 ann $G; say_yes ann $G
  for DAY; do use ann; rounds 2 ann $G; say_yes ann $G; done; show ann space; }
compact 16 32 41; compact 57 73 82
rounds 2 laptop; show laptop get note; show laptop get note --nth 2
want "Ann's values" "$(vals ann)" '[["note",[4]]]'; want "the laptop's values" "$(vals laptop)" '[["note",[4]]]'
exit $BAD
