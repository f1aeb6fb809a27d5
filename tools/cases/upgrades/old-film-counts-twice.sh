#!/bin/bash
# A large value that was pending at the upgrade must count once against the quota after it has been kept as an orphan.
# The second argument is the program of 0.6.0 or 0.5.0.
NEW=$(realpath "$1"); OLD=$(realpath "$2")
H=$(dirname "$(realpath "$0")"); source "$H/../../../known-issues/faults/json.bash" "$OLD"
source "$H/../../../known-issues/faults/rot.bash"
export K; G="g1 g2 g3 g4 g5"; phone ann $G; found ann $G
relay_down 0; relay_down 1; [ -z "${CONTROL:-}" ] || K=$NEW
filler ann scan; head -c 5000000 /dev/urandom | k ann put film >/dev/null || exit 2       # offline
K=$NEW; relay_up 0; relay_up 1; rot ann scan "1 2"
rounds 2 ann $G; k ann orphans --keep >/dev/null; rounds 3 ann $G; wake ann; [ "$(state ann film)" = acknowledged ] || exit 2
want "whole megabytes in use" "$(($(k ann space | jq .used_bytes) / 1000000))" 5
exit $BAD
