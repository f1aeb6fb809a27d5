#!/bin/bash
# What 0.7.0 ($2) has parked becomes orphans, and what it has saved again stays as it was.
NEW=$(realpath "$1"); OLD=$(realpath "$2")
H=$(dirname "$(realpath "$0")"); source "$H/../../../known-issues/faults/json.bash" "$OLD"
source "$H/../../../known-issues/faults/rot.bash"
G="g1 g2 g3 g4 g5"; phone ann $G; found ann $G
k ann put pin old >/dev/null; rounds 2 ann $G
filler ann first; k ann put copied text >/dev/null; rot ann first; cp -a ann/data backup; rounds 4 ann $G
[ "$(state ann copied)" = acknowledged ] || exit 2
filler ann second; k ann put pin new >/dev/null; head -c 300000 /dev/urandom > film; k ann put film --file film >/dev/null
[ -n "${CONTROL:-}" ] || rot ann second
export K=$NEW; for i in 0 1; do relay_down $i; relay_up $i; done; rounds 4 ann $G
want "orphans" "$(k ann orphans | jq -c '[.orphans[].key]')" "$([ -n "${CONTROL:-}" ] && echo '[]' || echo '["film","pin"]')"
k ann orphans --keep >/dev/null; rounds 3 ann $G
want "pin" "$(val ann pin --settled)" new; want "copied" "$(val ann copied --settled)" text
val ann film --settled | cmp -s - film; want "the film differs" $? 0
want "pending, orphaned and lost" "$(k ann status | jq -c '.own | [.pending_facts, .orphaned_saves, .lost_facts]')" "[0,0,$([ -n "${CONTROL:-}" ] && echo 1 || echo 2)]"
rm -rf ann/data; cp -a backup ann/data; rounds 3 ann $G                         # it has the original of the copy, still parked
want "after an old backup" "$(k ann list | jq -c '[.keys[] | select(.key == "copied") | .versions[].state]')" '["acknowledged"]'
want "its orphans" "$(k ann status | jq .own.orphaned_saves)" 0
exit $BAD
