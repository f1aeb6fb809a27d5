#!/bin/bash
# Waits keep their time served through an upgrade, and end only on consent. A notice runs out no more. Takes the program of 0.7.0 as $2.
OLD=$(realpath "$2"); NEW=$(realpath "$1"); [ -z "${CONTROL:-}" ] || OLD=$NEW
set -- "$OLD"; source "$(dirname "$(realpath "$0")")/space.bash"
G="g1 g2 g3 g4 g5"; phone ann tab bob $G; k ann create >/dev/null; for g in $G; do enlist ann $g; done
a=$(k tab accept "$(k ann invite device | jq -r .invitation)"); k ann admit "$(jq -r .acceptance <<<"$a")" --code "$(jq -r .code <<<"$a")" >/dev/null || exit 2
k ann found >/dev/null; found bob $G; rounds 3 ann $G tab
head -c 5M /dev/urandom > video; k ann put video --file video >/dev/null && k ann delete video >/dev/null && k bob put note precious >/dev/null || exit 2
for DAY in 0 8; do rounds 3 ann tab bob $G; done; [ "$(k ann space | jq '.waiting_bytes > 0')" = true ] || exit 2
DAY=70; start_deletion bob $G; k g5 resign ann >/dev/null
DAY=80; rounds 2 $G ann tab bob
export K=$NEW; for i in 0 1; do relay_down $i; relay_up $i; done
is_held() { k g1 status ann | jq '.bytes > 5000000'; }
DAY=97; rounds 3 $G ann tab bob; use ann tab; rounds 2 $G ann tab; want "the video on day 97" "$(is_held)" true
DAY=99; rounds 3 $G ann; want "the video while the tablet sleeps" "$(is_held)" true
rounds 4 tab $G ann; want "the video once it has consented" "$(is_held)" false
DAY=101; rounds 3 $G; want "Bob's identity while his phone sleeps" "$(k g1 status bob | jq -r .phase)" active
rounds 4 bob $G; want "and once it has woken" "$(fate bob note)" "that identity has been deleted"
export DAY=200; rounds 2 $G ann; want "the guardian that resigned" "$(k g5 status ann | jq -r .phase)" active
want "what Ann sees of it" "$(k ann health | jq '.guardians[] | select(.name == "g5").resigned_until_s > now + 1e9')" true
exit $BAD
