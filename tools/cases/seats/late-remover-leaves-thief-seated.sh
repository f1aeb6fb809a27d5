#!/bin/bash
# A stolen phone whose removal was taken is no device in the end, though the remover's mailbox lacked the last commit.
source "$(dirname "$(realpath "$0")")/../../../known-issues/faults/json.bash"
G="g1 g2 g3 g4 g5"
devices() { k "$1" status | jq -r '[.own.members[] | select(.role == "device").name] | sort | join(" ")'; }
seat() { add_device "$1" "$2"; rounds 4 "$1" $G "$2"; wake "$1" "$2"; [ "$(k "$2" status | jq -r .own.phase)" = active ] || exit 2; }
thief_reads() { k "$1" put secret later >/dev/null || exit 2; rounds 3 "$@" $G tablet; [ "$(val tablet secret)" = later ] && echo yes || echo no; }
phone ann laptop tablet $G; found ann $G; seat ann laptop; T=$(k tablet status | jq -r .phone)
relay_down 1
k laptop rotate >/dev/null || exit 2; rounds 4 laptop $G; wake laptop   # only relay 0 gets this commit
[ "$(k laptop operations | jq -r '.operations[0].state')" = "done" ] || exit 2
[ -z "${CONTROL:-}" ] || wake ann                                       # the trigger: Ann's phone has not heard of it
add_device laptop tablet                                                # the laptop is shut before it syncs
k ann devices remove "$T" >/dev/null || exit 2                          # the tablet has been stolen
relay_down 0; relay_up 1; wake ann; relay_up 0
rounds 3 ann $G; rounds 8 laptop ann $G tablet
show ann operations; show laptop operations
want "the devices" "$(devices ann)" "ann laptop"
want "the thief reads a later save" "$(thief_reads ann laptop)" no
exit $BAD
