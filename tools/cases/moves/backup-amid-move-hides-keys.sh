#!/bin/bash
# A device's data folder, backed up during an interrupted `move in` and put back later, must answer busy or in full, never "no such key".
source "$(dirname "$0")/moves.bash"
G="g1 g2 g3 g4 g5"; phone ann new $G; found ann $G
head -c 5000000 /dev/urandom > photo; k ann put note precious >/dev/null; k ann put photo --file photo >/dev/null; rounds 2 ann $G; wake ann
Q=$(k new move request); k ann move out "$(jq -r .request <<<"$Q")" --code "$(jq -r .code <<<"$Q")" --parcel parcel >/dev/null || exit 2
head -c 3000000 parcel | k new move in - 2>/dev/null && exit 2    # the transfer breaks off
cp -a new/data backup
k new move in parcel >/dev/null && hand_over ann new && [ "$(val new note --settled)" = precious ] || exit 2
[ -z "${CONTROL:-}" ] || { rm -rf backup; cp -a new/data backup; }   # control: a backup from after the move
rm -rf new/data; cp -a backup new/data
for when in "put back" "after a sync"; do
  echo "     $when: phase $(k new status 2>&1 | jq -r .own.phase)"; show new export "out $when"
  want "'no such key' $when" "$(state new note | grep -c not_found)" 0
  show new sync
done
exit $BAD
