#!/bin/bash
# A recovery that was given up with two yeses must not stop space from coming back for good, with four healthy guardians.
source "$(dirname "$(realpath "$0")")/space.bash"
G="g1 g2 g3 g4 g5"; phone ann spare spare2 $G
printf '\n[limits]\njournal_bytes_max = 8000000\n' >>ann/phone.toml; found ann $G   # so that the video takes over three fifths
head -c 5M /dev/urandom > video; k ann put video --file video >/dev/null; rounds 2 ann $G
# Ann mislays her phone and begins to recover. Two guardians say yes, and then she finds the phone.
if [ -z "${CONTROL:-}" ]; then R=$(ask spare g1 ann); yes_to "$R" g1 g2; rounds 2 $G ann; fi
# Either one guardian goes silent, or (ALL=1) all five stay and a second try gets one more yes.
if [ -n "${ALL:-}" ]; then R=$(ask spare2 g1 ann); yes_to "$R" g3; rounds 2 $G ann; else G="g1 g2 g3 g4"; fi
k ann delete video >/dev/null || exit 2; rounds 2 ann $G
for DAY in 1 8 9 100 101 200 201 400; do rounds 3 ann $G; say_yes ann $G; done
on_day $DAY "$K" --home ann --quiet space | sed 's/^/     /'
want "under 1 MB used 400 days after the delete" "$(k ann space | jq '.used_bytes < 1000000')" true
k ann delete-account >/dev/null; wake ann $G; C=$(k ann requests | jq -r '.requests[] | select(.subject == "deletion").code')
for g in $G; do k $g approve "$C" >/dev/null || exit 2; done; rounds 3 $G ann
for DAY in 431 432 600 601; do rounds 3 $G ann; done
want "the identity, 200 days after every guardian's yes to its deletion" "$(k g1 status | jq -r '.held[0].phase // "deleted"')" deleted
exit $BAD
