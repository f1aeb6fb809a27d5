#!/bin/bash
# An owner of 0.9.0 admits acceptances with pins, her upgraded app still has them, and a tablet of 0.9.0 never shows the pins that it then saves.
LATEST=$(realpath "$1"); source "$(dirname "$0")/../family.bash" "$(realpath "$2")"
new() { K=$LATEST "$@"; }
accept() { new k "$1" accept "$(k a invite guardian | jq -r .invitation)" | jq -r .acceptance; }
phone a b $G n1; k a create >/dev/null
for g in $G n1; do new k $g create >/dev/null; done
for g in $G; do text=$(accept $g); [[ $text == *-kinfold-pin-* ]] || die "no pin"; want "0.9.0 admits $g" "$(code a admit "$text")" 0; done
x=$(k b accept "$(k a invite device | jq -r .invitation)"); k a admit "$(jq -r .acceptance <<<"$x")" --code "$(jq -r .code <<<"$x")" >/dev/null || die admit
OLD=$K; K=$LATEST
enlist a n1; put a note milk
want "guardians after the upgrade" "$(k a found | jq '.holders.guardians | length')" 6
for _ in 1 2 3; do wake a $G n1; K=$OLD wake b; done
K=$OLD
want "the tablet holds the pins too" "$(k b status | jq -c '.own | [.phase, .facts >= 2, .pending_facts, .unreadable_facts]')" '["active",true,0,0]'
want "its contexts" "$(k b contexts | jq -c .contexts)" '[""]'
want "the note" "$(val b note)" milk
put b later tea; wake b; new rounds 2 $G n1 a
want "its save" "$(new state a later)" acknowledged; exit $BAD
