#!/bin/bash
# A guardian whose app update brings both this release and other relays must keep its ward's mailboxes, or not say "caught up".
# The second argument is the program of 0.7.0, 0.6.0 or 0.5.0.
NEW=$(realpath "$1"); OLD=$(realpath "$2")
H=$(dirname "$(realpath "$0")"); source "$H/../../../known-issues/faults/json.bash" "$OLD"
source "$H/../../../known-issues/faults/days.bash"; source "$H/../../../known-issues/faults/lists.bash"
G="g1 g2 g3 g4 g5"; new_relay 2 3; phone ann $G; found ann $G
for i in 0 1 2 3; do relay_down $i; done; export K=$NEW; for i in 0 1 2 3; do relay_up $i; done
[ -z "${CONTROL:-}" ] || wake $G # control: one wake between the upgrade and the new relays
for g in $G; do
  sed -zi "s|relays = \[[^]]*\]|relays = [\"$(contact 2)\", \"$(contact 3)\"]|" "$g/phone.toml"
done
rounds 2 ann $G; k ann put note new >/dev/null; rounds 3 ann $G; wake ann
[ "$(state ann note)" = acknowledged ] || { k g1 sync --at-most 8s >/dev/null; want "the exit code of a guardian's sync without the save" $? 5; }
exit $BAD
