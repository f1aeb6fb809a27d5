#!/bin/bash
# If the new phone is lost between `move out` and `move in`, the old one must still give out a save that only it holds (K9).
H=$(dirname "$(realpath "$0")"); source "$H/../../faults/json.bash"
G="g1 g2 g3 g4 g5"; phone ann new $G; found ann $G; k ann put note "only here" >/dev/null
R=$(k new move request) || exit 2
k ann move out "$(jq -r .request <<<"$R")" --code "$(jq -r .code <<<"$R")" --parcel parcel >/dev/null 2>&1
if [ -z "${CONTROL:-}" ]; then rm -rf new; left=ann; else k new move in parcel >/dev/null || exit 2; left=new; fi
k $left export-stale out >/dev/null 2>&1
want "the pending save" "$(cat out/keys/note 2>/dev/null)" "only here"
exit $BAD
