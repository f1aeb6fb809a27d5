#!/bin/bash
# P94. After the relays are put back from a backup, a device must not be told "caught up" without an acknowledged save.
H=$(dirname "$(realpath "$0")"); source "$H/../../faults/json.bash"
G="g1 g2 g3 g4 g5"; phone ann tablet $G; found ann $G; add_device ann tablet; rounds 4 ann $G tablet
k ann put note old >/dev/null; rounds 2 ann $G tablet; [ "$(val tablet note)" = old ] || exit 2
for i in 0 1; do relay_down $i; cp -a r$i/data r$i/backup; relay_up $i; done
k ann put note new >/dev/null; wake ann g1 g2 g3 ann; [ "$(state ann note)" = acknowledged ] || exit 2
for i in 0 1; do relay_down $i; rm -rf r$i/data; mv r$i/backup r$i/data; relay_up $i; done
[ -z "${CONTROL:-}" ] || wake g1                                # the trigger: no phone that knows better has woken
k tablet sync --at-most 10s && want "the value, after a sync that said caught up" "$(val tablet note)" new
exit $BAD
