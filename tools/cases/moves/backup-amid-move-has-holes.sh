#!/bin/bash
# A guardian's data folder, backed up during an interrupted `move in` and put back later, must be fetched again before the guardian is counted on.
source "$(dirname "$0")/moves.bash"
G="g1 g2 g3 g4 g5"; phone ann moved new $G; found ann $G
head -c 5000000 /dev/urandom > photo; k ann put photo --file photo >/dev/null
rounds 2 ann g1 g2 g3; wake ann; [ "$(state ann photo)" = acknowledged ] || exit 2    # g4 and g5 are asleep
Q=$(k moved move request); k g1 move out "$(jq -r .request <<<"$Q")" --code "$(jq -r .code <<<"$Q")" --parcel parcel >/dev/null || exit 2
head -c 3000000 parcel | k moved move in - 2>/dev/null && exit 2  # the transfer breaks off
cp -a moved/data backup                                           # that night's backup
[ -z "${CONTROL:-}" ] || { rm -rf backup; mkdir backup; }         # control: an empty backup
k moved move in parcel >/dev/null && hand_over g1 moved || exit 2; rm -rf g1; mv moved g1; wake g1
rm -rf g1/data; cp -a backup g1/data
show g1 sync; show g1 sync; show g1 scrub; "$K" --home g1 status | tail -1; echo "     g1's data folder: $(du -sk g1/data | cut -f1) KiB"
rm -rf ann g2 g3; wipe_relays                                     # every device and two guardians
R=$(ask new g1 ann); yes_to "$R" g1 g4 g5
for _ in 1 2 3 4 5 6; do for h in g1 g4 g5 new; do k $h sync --at-most 3s >/dev/null 2>&1; done; done; show new recover
want "the recovered photo" "$(val new photo | cksum)" "$(cksum < photo)"
exit $BAD
