#!/bin/bash
# A stolen phone whose removal was taken is no device in the end, though an earlier removal of it was refused in that epoch.
source "$(dirname "$(realpath "$0")")/../family.bash"
two_devices; phone tablet; T=$(k tablet status | jq -r .phone)
devices() { k a status | jq "[.own.members[] | select(.role == \"device\")] | length"; }
[ $CONTROL = 1 ] || k a devices remove "$T" >/dev/null || die first   # the trigger: it was mislaid once
wake a b; add_device b tablet                                         # it turns up
k a devices remove "$T" >/dev/null || die remove; wake a              # and is stolen
rounds 8 b a $G
want "the devices" "$(devices)" 2
exit $BAD
