#!/bin/bash
# P129, P132, P146. A journal of 0.5.0 needs no pass from the operator, also if the app that upgrades its phones names none of its old relays.
H=$(dirname "$(realpath "$0")"); NEW=$(realpath "$1"); source "$H/../../faults/json.bash" "$2"
OP=$("$NEW" relay-list key op.key); FIRST="relays = [\"${RELAYS[1]}\", \"${RELAYS[3]}\"]"; RELAYS+=(--operator "$OP")
G="g1 g2 g3 g4 g5"; phone ann $G; found ann $G; k ann put note v1 >/dev/null; rounds 2 ann $G; wake ann
[ "$(state ann note)" = acknowledged ] || exit 2
sleep 3; relay_down 0; relay_down 1; K=$NEW
contact() { "$K" relay --config r$1/relay.toml --contact; }
list() { local i all=(); for i; do all+=(--relay "$(contact $i)"); done; "$K" relay-list sign relays.toml --key-file op.key "${all[@]}" >/dev/null || exit 2; }
start() { printf 'operator = "%s"\nadmission = "pass"\nrelay_list = "../relays.toml"\n%s\n' "$OP" "$FIRST" >> r$1/relay.toml; relay_up $1; }
list 0 1; start 0; start 1; sleep 1                                # both are upgraded in place
[ "$(cat r0/relay.key.admitted r1/relay.key.admitted | wc -l)" = 2 ] || exit 2
[ -z "${CONTROL:-}" ] || rounds 2 ann $G                           # the trigger: the phones get 0.6.0 only later
for i in 2 3; do mkdir r$i; echo "listen = \"127.0.0.1:$(port)\"" > r$i/relay.toml; done
list 0 1 2; start 2; list 1 2; list 1 2 3; start 3; list 2 3; sleep 1.5     # the old ones keep running, and the new ones are told of them
# The new app also ships the newer list.
for h in ann $G; do sed -i "s|^relays = .*|relays = [\"$(contact 2)\", \"$(contact 3)\"]|" $h/phone.toml; done
k ann put note v2 >/dev/null || exit 2
rounds 4 ann $G; WIDE=700 show ann sync --at-most 10s
want "the save" "$(state ann note)" acknowledged
exit $BAD
