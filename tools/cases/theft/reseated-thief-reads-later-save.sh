#!/bin/bash
# A stolen device gets no save made after its removal was asked for, though it was removed and seated again while the remover slept.
H=$(dirname "$(realpath "$0")"); source "$H/../../../known-issues/faults/json.bash"
G="g1 g2 g3 g4 g5"
devices() { k "$1" status | jq -r '[.own.members[] | select(.role == "device").name] | sort | join(" ")'; }
seat() { add_device "$1" "$2"; rounds 4 "$1" $G "$2"; wake "$1" "$2"; [ "$(k "$2" status | jq -r .own.phase)" = active ] || exit 2; }
id() { k "$1" status | jq -r .phone; }
phone ann laptop tablet $G; found ann $G; seat ann laptop; seat ann tablet
k laptop devices remove "$(id tablet)" >/dev/null; rounds 4 laptop $G tablet; seat laptop tablet   # mislaid, and found again
[ -z "${CONTROL:-}" ] || wake ann                     # the trigger: Ann's phone sleeps through that
k tablet rotate >/dev/null; wake tablet $G            # now it is stolen, and the thief's rotation is ahead
k ann devices remove "$(id tablet)" >/dev/null || exit 2; wake ann
[ "$(k ann operations | jq -r '.operations[-1].state')" = proposed ] || exit 2
k ann put password new >/dev/null || exit 2; wake ann
rounds 3 $G tablet
[ "$(devices tablet)" = "ann laptop tablet" ] || exit 2   # the rotation has won
want "the thief reads the later save" "$([ "$(val tablet password)" = new ] && echo yes || echo no)" no
rounds 5 ann $G; want "the devices in the end" "$(devices ann)" "ann laptop"
exit $BAD
