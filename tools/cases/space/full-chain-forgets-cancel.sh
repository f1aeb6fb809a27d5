#!/bin/bash
# A cancel that is made while a deletion waits, and before its device's consent, must keep the identity unless guardians say yes again (R18).
export DAY
source "$(dirname "$(realpath "$0")")/space.bash"
G="g1 g2 g3 g4 g5"; phone ann tab $G
for h in ann tab $G; do printf '\n[limits]\nchain_bytes_max = 300000\n' >> $h/phone.toml; done   # so that 30 rotations do for thousands
k ann create >/dev/null; for g in $G; do enlist ann $g; done
a=$(k tab accept "$(k ann invite device | jq -r .invitation)"); k ann admit "$(jq -r .acceptance <<<"$a")" --code "$(jq -r .code <<<"$a")" >/dev/null || exit 2
k ann found >/dev/null; rounds 3 ann $G tab; k ann put note precious >/dev/null; rounds 2 ann $G tab
[ "$(state ann note)" = acknowledged ] || exit 2
[ -n "${CONTROL:-}" ] || for _ in $(seq 80); do k ann rotate >/dev/null 2>&1 || break; rounds 2 ann $G; done   # the thief has ann
for o in $(k ann operations | jq '.operations[] | select(.state != "done" and .state != "refused").operation'); do k ann operations cancel $o >/dev/null; done
rounds 2 tab $G
start_deletion ann $G; [ "$(k ann status | jq .own.deleting_s)" != null ] || exit 2   # tab sleeps through this
show tab delete-account --cancel                                                    # a guardian has told the owner
wipe_relays; k tab sync --at-most 20s >/dev/null 2>&1; echo "     sync exited with $?"; show tab operations
for DAY in 1 15 31 32; do rounds 3 $G ann tab; done                                  # nobody says yes again
want "the note" "$(fate tab note)" kept
exit $BAD
