#!/bin/bash
# A stolen phone whose removal was taken loses its seat, though its adder loses its data folder before it hears of that.
source "$(dirname "$(realpath "$0")")/../../../known-issues/faults/json.bash"
G="g1 g2 g3 g4 g5"
devices() { k "$1" status | jq -r '[.own.members[] | select(.role == "device").name] | sort | join(" ")'; }
seat() { add_device "$1" "$2"; rounds 4 "$1" $G "$2"; wake "$1" "$2"; [ "$(k "$2" status | jq -r .own.phase)" = active ] || exit 2; }
thief_reads() { k "$1" put secret later >/dev/null || exit 2; rounds 3 "$@" $G tablet; [ "$(val tablet secret)" = later ] && echo yes || echo no; }
phone ann laptop tablet $G; found ann $G; seat ann laptop; T=$(k tablet status | jq -r .phone)
add_device laptop tablet
k ann devices remove "$T" >/dev/null || exit 2                          # the tablet has been stolen
relay_down 1; wake ann; relay_up 1; relay_down 0                        # only relay 0 hears of the removal
rounds 5 laptop $G; wake laptop; relay_up 0                             # the addition wins through relay 1
[ -n "${CONTROL:-}" ] || rm -r laptop/data                              # the trigger
rounds 10 laptop ann $G tablet
show ann operations; show laptop operations
want "the devices" "$(devices ann)" "ann laptop"
want "the thief reads a later save" "$(thief_reads ann laptop)" no
exit $BAD
