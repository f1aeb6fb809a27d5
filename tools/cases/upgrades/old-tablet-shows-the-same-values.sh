#!/bin/bash
# A tablet of 0.9.0 shows the values that upgraded devices do. Once none is left, edits settle nothing, and no such phone is seated.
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
request=$(ask late g1 ann) || exit 2; said=$(yes_to "$request" g1 2>&1)
want "the guardian's refusal" "$(grep -c 'runs 0.9.0' <<<"$said")" 1
exit $BAD
