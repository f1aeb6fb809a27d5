#!/bin/bash
# A deletion that was approved after a removal, and that nobody cancels, must erase the identity 30 days after the yeses.
source "$(dirname "$(realpath "$0")")/space.bash"
export DAY
G="g1 g2 g3 g4 g5"; phone ann tablet $G
for h in ann tablet $G; do printf '\n[limits]\njournal_bytes_max = 12000000\n' >> $h/phone.toml; done   # only for speed
found ann $G; add_device ann tablet; rounds 3 ann tablet $G
head -c 4M /dev/urandom > video; head -c 300K /dev/urandom > photo       # over a third of the quota
k ann put video --file video >/dev/null && k ann put photo --file photo >/dev/null && k ann delete video >/dev/null || exit 2
for DAY in 1 8 9; do rounds 3 ann $G; done                               # one automatic compaction waits,
k ann delete photo >/dev/null; for DAY in 50 58 59; do rounds 3 ann $G; done   # and then a second
DAY=80; [ -n "${CONTROL:-}" ] || k ann devices remove tablet >/dev/null; rounds 3 ann $G
DAY=90; k ann delete-account >/dev/null; wake ann $G; C=$(k ann requests | jq -r '.requests[0].code')
for g in $G; do k $g approve "$C" >/dev/null || exit 2; done; rounds 3 $G ann
[ "$(k ann status | jq .own.deleting_s)" != null ] || exit 2
for DAY in 100 111 112 121 122 200; do rounds 3 ann $G ${CONTROL:+tablet}; done   # a device that stays must consent
k ann status | jq -c '{phase: .own.phase, deleting_s: .own.deleting_s, operations}'
want "the identity on a guardian, 110 days after the yeses" "$(k g1 status | jq -r '.held[0].phase // "deleted"')" deleted
exit $BAD
