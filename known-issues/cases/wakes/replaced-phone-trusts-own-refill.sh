#!/bin/bash
# P94. After the relays are wiped, a phone that a recovery has replaced must not be told "caught up" without that recovery.
H=$(dirname "$(realpath "$0")"); source "$H/../../faults/json.bash"
G="g1 g2 g3 g4 g5"; phone ann new $G; found ann $G
R=$(ask new g1 ann); yes_to "$R" g1 g2 g3; rounds 6 new g1 g2 g3
k new put note saved >/dev/null || exit 2; wake new g1 g2 g3 new; [ "$(state new note)" = acknowledged ] || exit 2
wipe_relays
[ -z "${CONTROL:-}" ] || wake g1                                # the trigger: the old phone is the first to wake
k ann sync --at-most 10s && k ann put note unaware && want "a save on the replaced phone, after a sync that said caught up" taken refused
exit $BAD
