#!/bin/bash
# A stolen phone whose removal was taken loses its seat, though its adder missed that and sleeps.
source "$(dirname "$(realpath "$0")")/../family.bash"
two_devices; phone tablet; T=$(k tablet status | jq -r .phone)
devices() { k a status | jq "[.own.members[] | select(.role == \"device\")] | length"; }
add_device b tablet
k a devices remove "$T" >/dev/null || die remove
relay_down 1; wake a; relay_up 1
relay_down $CONTROL   # the trigger: b reaches only the relay that lacks the letter
wake b
relay_up $CONTROL
rounds 8 a $G tablet; put a secret later; rounds 3 a $G tablet
want "the devices" "$(devices)" 2
want "the thief reads a later save" "$([ "$(val tablet secret)" = later ] && echo yes || echo no)" no
exit $BAD
