#!/bin/bash
# `wait` on a phone that has lost its seat, and has not been added again, must not say that it is catching up.
source "$(dirname "$(realpath "$0")")/../../../known-issues/faults/json.bash"
need() { [ "$2" = "$3" ] || { echo "set-up failed: $1 is '$2', not '$3'"; exit 2; }; }
G="g1 g2 g3 g4 g5"
phone ann tablet $G; found ann $G; add_device ann tablet
k ann put note one >/dev/null; rounds 3 ann $G tablet
need "the note" "$(state tablet note)" acknowledged

cp -R tablet backup; rm -rf tablet; mv backup tablet   # the tablet comes back from a backup, which costs its seat
rounds 2 tablet ann
need "the tablet's phase" "$(k tablet status | jq -r .own.phase)" seat_lost
if [ "${CONTROL:-}" != 1 ]; then                       # it accepts a new invitation, but `devices add` never follows
  k tablet accept "$(k ann invite device | jq -r .invitation)" >/dev/null || exit 2
fi
rounds 3 tablet ann $G
need "its want of a seat, as Ann sees it" "$(k ann status | jq '.own.members[] | select(.name == "tablet") | .needs_seat')" true

said=$(k tablet wait --timeout 3s 2>&1); code=$?
echo "status: $(k tablet status | jq -r .own.phase)"; echo "wait: $code $said"
show tablet get note
case $code in
  4) exit 0 ;;
  5) [[ $said != *"catching up"* ]] ;;
  *) exit 1 ;;
esac
