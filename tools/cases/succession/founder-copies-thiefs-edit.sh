#!/bin/bash
# What a stolen phone writes after its removal is not acknowledged in a successor, though the founder had missed that removal (R20).
source "$(dirname "$(realpath "$0")")/../../../known-issues/faults/json.bash"
G="g1 g2 g3 g4 g5"; NEW="n1 n2 n3 n4 n5"; phone ann tablet stolen $G $NEW; found ann $G
short() { for h; do k $h sync --at-most 2s >/dev/null 2>&1; done; return 0; }
for d in tablet stolen; do add_device ann $d; rounds 3 ann $G; wake $d ann; done
k ann put pin 1234 >/dev/null || exit 2; rounds 2 ann $G tablet stolen
k tablet devices remove stolen >/dev/null || exit 2; rounds 4 tablet $G; wake tablet
[ "$(k tablet operations | jq -r '.operations[-1].state')" = "done" ] || exit 2
wipe_relays                                                                     # and the guardians are gone for good
[ "${CONTROL:-0}" = 1 ] || { k stolen put pin thief >/dev/null && k stolen put payee thief >/dev/null; } || exit 2   # the trigger
short stolen ann; k ann succeed >/dev/null || exit 2; for g in $NEW; do enlist ann $g; done
X=$(k tablet accept "$(k ann invite device | jq -r .invitation)") || exit 2
k ann admit "$(jq -r .acceptance <<<"$X")" --code "$(jq -r .code <<<"$X")" >/dev/null && k ann found >/dev/null || exit 2
for _ in 1 2 3 4 5; do short ann tablet $NEW; done; short ann tablet
[ "$(k tablet status | jq -r .own.phase)" = active ] || exit 2
for p in ann tablet; do
  want "$p: the settled PIN, and its values" "$(k $p get pin --settled | jq -r '"\(.base64 | @base64d) \(.values)"')" "1234 1"
  want "$p: the thief's own key" "$(k $p get payee --settled 2>&1 | jq -r '.version.state // .error.kind')" not_found
done
exit $BAD
