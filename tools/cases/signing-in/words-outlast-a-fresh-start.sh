#!/bin/bash
# A small relay keeps its guardians' words when it starts a mailbox again for a device that has lost its data.
source "$(dirname "$0")/../family.bash"
relay_down 0; printf '[limits]\ntotal_bytes_max = 2000000\n' >>r0/relay.toml; relay_up 0; app 0
two_devices; read -r J I < <(k a status | jq -r '.own | "\(.journal) \(.identity)"')
for n in 0 1 2 3 4 5; do head -c 400K /dev/urandom >photo; put a "photo$n" --file photo; rounds 2 a b $G; done
as_of() { "$K" keys "$J" "$I" "${RELAYS[@]}" 2>/dev/null | jq .as_of; }
BEFORE=$(as_of); [ "${BEFORE:-null}" != null ] || die "no quorum has spoken"
[ "$CONTROL" = 1 ] || rm -rf b/data
k b sync --at-most 5s >/dev/null 2>&1
[ "$CONTROL" = 1 ] || [ "$(code b get photo0 --settled)" != 0 ] || die "the relays had kept the photo"
want "as_of" "$(as_of)" "$BEFORE"; exit $BAD
