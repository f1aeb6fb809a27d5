#!/bin/bash
# P94, P117, P124. With one relay silent and the other sound, a wake of 3 s that has caught up must exit with 0.
H=$(dirname "$(realpath "$0")"); source "$H/../../faults/json.bash"
G="g1 g2 g3 g4 g5"; phone ann $G; found ann $G
if [ -n "${CONTROL:-}" ]; then relay_down 0; else kill -STOP "${RPID[0]}"; fi
k ann put note v1 >/dev/null; for h in ann g1 g2 g3 ann; do k $h sync --at-most 3s >/dev/null 2>&1; done
[ "$(state ann note)" = acknowledged ] || exit 2
k ann sync --at-most 3s; want "the exit code of an idle wake" $? 0
[ -z "${LONG:-}" ] || show ann sync --at-most 30s
exit $BAD
