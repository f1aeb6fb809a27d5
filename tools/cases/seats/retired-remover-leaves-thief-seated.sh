#!/bin/bash
# A stolen phone whose removal was taken is no device in the end, though the remover has been retired before the adder wakes.
source "$(dirname "$(realpath "$0")")/../../../known-issues/faults/json.bash"
G="g1 g2 g3 g4 g5"
devices() { k "$1" status | jq -r '[.own.members[] | select(.role == "device").name] | sort | join(" ")'; }
seat() { add_device "$1" "$2"; rounds 4 "$1" $G "$2"; wake "$1" "$2"; [ "$(k "$2" status | jq -r .own.phase)" = active ] || exit 2; }
thief_reads() { k "$1" put secret later >/dev/null || exit 2; rounds 3 "$@" $G tablet; [ "$(val tablet secret)" = later ] && echo yes || echo no; }
phone old new laptop tablet $G; found old $G; seat old laptop; seat old new; wake laptop; T=$(k tablet status | jq -r .phone)
add_device laptop tablet                                                # the laptop is shut before it syncs
k old devices remove "$T" >/dev/null || exit 2; rounds 2 old new $G     # the tablet has been stolen
if [ -z "${CONTROL:-}" ]; then                                          # the trigger: Ann gives up her old phone
  k new devices remove old >/dev/null || exit 2; rounds 5 new $G old; [ "$(devices new)" = "laptop new" ] || exit 2
fi
rounds 8 laptop new old $G tablet
show old operations; show laptop operations
want "the tablet is a device" "$(devices new | grep -c tablet)" 0
want "the thief reads a later save" "$(thief_reads new laptop)" no
exit $BAD
