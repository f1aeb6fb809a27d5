#!/bin/bash
# In a rolling restart, with one relay down at a time and nothing saved, sync must catch up (P94, P124).
H=$(dirname "$(realpath "$0")"); source "$H/../../faults/json.bash"
G="g1 g2 g3 g4 g5"; phone ann $G; found ann $G; k ann put note saved >/dev/null; rounds 2 ann $G
[ -n "${CONTROL:-}" ] || { relay_down 0; relay_up 0; }          # the trigger: the first relay has been restarted
relay_down 1
k ann sync --at-most 10s; want "the exit code of sync" $? 0
exit $BAD
