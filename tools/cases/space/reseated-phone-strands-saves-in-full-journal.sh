#!/bin/bash
# What a phone saves after it has accepted a new seat is repeated and acknowledged, also in a journal that others have filled (R16).
F=$(dirname "$(realpath "$0")")/../../../known-issues/faults; source "$F/json.bash"
G="g1 g2 g3 g4 g5"; phone ann tablet $G
for p in ann tablet $G; do sed -i '/^\[limits\]/d' $p/phone.toml; printf '\n[limits]\njournal_bytes_max = 4194304\n' >>$p/phone.toml; done
found ann $G; add_device ann tablet; rounds 5 ann $G tablet
head -c 3000000 /dev/urandom >film; head -c "$([ -z "${CONTROL:-}" ] && echo 1500000 || echo 300000)" /dev/urandom >photo   # the trigger: together they pass the quota
k ann put old secret >/dev/null || exit 2; rounds 2 ann $G tablet
k ann put film --file film >/dev/null || exit 2
add_device ann tablet; rounds 5 ann $G                         # the tablet is offline, and gets a new seat
k tablet put photo --file photo >/dev/null && k tablet put note hello >/dev/null && k tablet delete old >/dev/null || exit 2
rounds 6 tablet $G ann
show tablet space; show tablet --timeout 3s wait; k tablet orphans | jq -c '[.orphans[]?.key]'
want "the note of 5 bytes, on Ann's phone" "$(state ann note)" acknowledged
want "the deleted key, on Ann's phone" "$(state ann old)" not_found
want "pending facts" "$(k tablet status | jq .own.pending_facts)" 0
exit $BAD
