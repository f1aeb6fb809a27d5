#!/bin/bash
# A device that sleeps through a compaction shows what the others do, also if a delete replaced over 38 pending saves.
source "$(dirname "$0")/space.bash"
SAVES=40; [ -z "${CONTROL:-}" ] || SAVES=30                            # the trigger
k() { local h=$1 p=$K; shift; [[ $h != g? ]] || p=$KINFOLD_090; on_day $DAY "$p" --home "$D/$h" --json --quiet "$@"; }
vals() { k $1 list --long | jq -c '[.keys[] | [.key, [.versions[].bytes]]]'; }
G="g1 g2 g3 g4 g5"; phone ann tablet laptop $G; found ann $G
for d in tablet laptop; do add_device ann $d; rounds 3 ann $G; wake $d ann; done; wake tablet laptop
k tablet put draft first >/dev/null || exit 2; wake tablet laptop      # the laptop sleeps from now on
for i in $(seq $SAVES); do k tablet put draft "autosave $i" >/dev/null || exit 2; done
wake tablet ann; k ann delete draft >/dev/null || exit 2; rounds 2 ann $G tablet
k ann compact >/dev/null || exit 2; rounds 2 ann $G; say_yes ann $G
for DAY in 16 32 33 41; do use ann; rounds 2 ann $G; say_yes ann $G; done
show ann operations; show ann space
rounds 2 laptop; show laptop get draft; show laptop get draft --settled
want "Ann's values" "$(vals ann)" '[]'; want "the laptop's values" "$(vals laptop)" '[]'
exit $BAD
