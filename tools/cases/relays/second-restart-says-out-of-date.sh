#!/bin/bash
# In a rolling restart, a relay cannot know what it has missed. `sync` must say so, and succeed once a quorum has woken.
H=$(dirname "$(realpath "$0")"); source "$H/../../../known-issues/faults/json.bash"
G="g1 g2 g3 g4 g5"; phone ann $G; found ann $G; k ann put note saved >/dev/null; rounds 2 ann $G
[ -n "${CONTROL:-}" ] || { relay_down 0; relay_up 0; }          # the trigger: the first relay has been restarted
relay_down 1
SAID=$(k ann sync --at-most 10s 2>&1); CODE=$?
[ -n "${CONTROL:-}" ] && EXPECTED="0 0" || EXPECTED="5 1"
want "its exit code, and whether it names the cause" "$CODE $(grep -c 'is out of date' <<<"$SAID")" "$EXPECTED"
for p in $G; do k $p sync --at-most 3s >/dev/null 2>&1; done
k ann sync --at-most 10s >/dev/null; want "the exit code once a quorum has woken" $? 0
exit $BAD
