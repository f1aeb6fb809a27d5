#!/bin/bash
# A stolen phone whose removal was taken is no device in the end, though its remover loses its data folder and replaces its key.
source "$(dirname "$(realpath "$0")")/../family.bash"
two_devices; phone tablet; T=$(k tablet status | jq -r .phone)
devices() { k a status | jq "[.own.members[] | select(.role == \"device\")] | length"; }
add_device b tablet
k a devices remove "$T" >/dev/null || die remove; wake a
[ $CONTROL = 1 ] || rm -rf a/data   # the trigger
rounds 2 a $G; k a replace-key >/dev/null || die key; rounds 5 a $G
rounds 8 b a $G
want "the devices" "$(devices)" 2
exit $BAD
