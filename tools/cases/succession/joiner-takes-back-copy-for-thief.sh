#!/bin/bash
# What a stolen phone writes after its removal neither shows in a successor nor displaces an acknowledged value there (R20).
source "$(dirname "$(realpath "$0")")/../../../known-issues/faults/json.bash"
G="g1 g2 g3 g4 g5"; NEW="n1 n2 n3 n4 n5"; phone ann tablet stolen $G $NEW; found ann $G
short() { for h; do k $h sync --at-most 2s >/dev/null 2>&1; done; return 0; }
for d in tablet stolen; do add_device ann $d; rounds 3 ann $G; wake $d ann; done
k ann put pin 1234 >/dev/null || exit 2; rounds 2 ann $G tablet stolen
k ann devices remove stolen >/dev/null || exit 2; wake ann                      # the guardians are away, so Ann starts a successor
k ann succeed >/dev/null || exit 2; for g in $NEW; do enlist ann $g; done
X=$(k tablet accept "$(k ann invite device | jq -r .invitation)") || exit 2
k ann admit "$(jq -r .acceptance <<<"$X")" --code "$(jq -r .code <<<"$X")" >/dev/null && k ann found >/dev/null || exit 2
rounds 3 ann $NEW; rounds 4 $G ann                                              # they come back once, and commit the removal
[ "$(k g1 status | jq '[.. | objects | select(has("members")) | .members[] | select(.role == "device")] | length')" = 2 ] || exit 2
k ann abandon --former >/dev/null || exit 2; [ "$(state ann pin)" = acknowledged ] || exit 2
wipe_relays                                                                     # nobody refills the former mailboxes but the thief
[ "${CONTROL:-0}" = 1 ] || k stolen put pin thief >/dev/null || exit 2          # the trigger
short stolen tablet; for _ in 1 2 3 4; do short $NEW ann tablet; done
[ "$(k tablet status | jq -r .own.phase)" = active ] || exit 2
for p in ann tablet; do want "$p: the settled PIN, and its values" "$(k $p get pin --settled | jq -r '"\(.base64 | @base64d) \(.values)"')" "1234 1"; done
exit $BAD
