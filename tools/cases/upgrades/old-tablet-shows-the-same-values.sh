#!/bin/bash
# A tablet of 0.9.0 shows the values that upgraded devices do. Once none is left, edits settle nothing, and no such phone gets a key.
source "$(dirname "$0")/../space/space.bash"
OLD=" ann tablet late "; [ -z "${CONTROL:-}" ] || OLD=" late "          # the trigger
k() { local h=$1 p=$K; shift; [[ $OLD != *" $h "* ]] || p=$KINFOLD_090; on_day $DAY "$p" --home "$D/$h" --json --quiet "$@"; }
vals() { k $1 list --long | jq -c '[.keys[] | [.key, [.versions[].bytes]]]'; }
G="g1 g2 g3 g4 g5"; phone ann tablet late $G; found ann $G
add_device ann tablet; rounds 3 ann $G; wake tablet ann
OLD=${OLD/ ann / }; rounds 2 ann tablet
head -c 300000 /dev/urandom >photo
edit() {                                                               # Ann replaces the tablet's pending saves
    k tablet put "pin$1" 1234 >/dev/null; k tablet put "photo$1" --file photo >/dev/null; wake tablet ann
    k ann put "pin$1" 56 >/dev/null; k ann delete "photo$1" >/dev/null; wake ann
}
edit 1; rounds 2 $G ann tablet
want "Ann's values" "$(vals ann)" '[["pin1",[2]]]'; want "the old tablet's values" "$(vals tablet)" '[["pin1",[2]]]'

OLD=" late "; rounds 2 tablet ann; edit 2; rounds 2 $G ann tablet
for h in ann tablet; do want "$h's values" "$(vals $h)" '[["pin1",[2]],["pin2",[2]]]'; done
said=$(add_device ann late 2>&1); rounds 3 ann $G late
want "the devices" "$(k ann status | jq -c '[.own.members[] | select(.role == "device").name] | sort')" '["ann","tablet"]'
want "the refusal" "$(grep -c 'runs 0.9.0' <<<"$said")" 1
yes_to "$(ask late g1 ann)" g1 g2 g3; rounds 4 late $G                  # it gets the seat, and no key yet
want "the old phone's phase" "$(k late status | jq -r .own.phase)" recovering
want "the old phone's values" "$(k late list 2>/dev/null | jq '.keys | length > 0' | grep -c true)" 0
OLD=" "; rounds 3 late $G; wake late
want "the upgraded phone's values" "$(vals late)" '[["pin1",[2]],["pin2",[2]]]'
exit $BAD
