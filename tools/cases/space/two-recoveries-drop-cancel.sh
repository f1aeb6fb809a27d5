#!/bin/bash
# A cancel that a recovery has overtaken is still carried out after a second recovery.
source "$(dirname "$(realpath "$0")")/space.bash"
G="g1 g2 g3 g4 g5"; phone ann one two $G
for h in ann one two; do printf '[limits]\njournal_bytes_max = 2000000\n' >>$h/phone.toml; done   # in an emptier journal, any recovery cancels
found ann $G; head -c 1M /dev/urandom >video; k ann put video --file video >/dev/null && k ann delete video >/dev/null || exit 2
export DAY; for DAY in 0 8; do rounds 3 ann $G; done; [ "$(k ann space | jq '.waiting_bytes > 0')" = true ] || exit 2
yes_to "$(ask one g1 ann)" g1 g2 g3; wake g1 g2 g3 g1
k ann compact --cancel >/dev/null || exit 2; wake ann; rounds 2 $G
[ -n "${CONTROL:-}" ] && NEW=one || { NEW=two; yes_to "$(ask two g1 ann)" g1 g2 g3; rounds 3 $G; }
rounds 7 $NEW $G; wake $NEW
want "the bytes that wait for their release" "$(k $NEW space | jq .waiting_bytes)" 0
exit $BAD
