#!/bin/bash
# A guardian whose disk is full must still be able to drop a journal, and to erase a deleted identity. Needs root, unshare, a loop device and mkfs.ext4.
[ -n "${INSIDE:-}" ] || INSIDE=1 exec unshare -m "$0" "$@"
H=$(dirname "$(realpath "$0")")/../../../known-issues/faults; source "$H/json.bash"; source "$H/days.bash"; source "$H/lists.bash"
trap 'exec 2>/dev/null; kill -9 $(jobs -rp); wait; umount "$D"/disk?; rm -rf "$D"' EXIT
for i in 1 2; do
  mkdir disk$i; truncate -s 32M image$i; mkfs.ext4 -q -b 4096 -m 0 image$i && mount -o loop image$i disk$i || exit 2
  mkdir disk$i/g$i; ln -s disk$i/g$i .
done
G="g1 g2 g3 g4 g5"; phone ann $G; found ann $G
head -c 3M /dev/urandom > photo; k ann put photo --file photo >/dev/null || exit 2; rounds 2 ann $G
k ann delete-account --final >/dev/null || exit 2; wake ann $G
for g in $G; do k $g approve "$(k $g requests | jq -r '.requests[0].id')" >/dev/null || exit 2; done; rounds 3 $G ann
# Other apps fill both disks.
[ -n "${CONTROL:-}" ] || for i in 1 2 1 2; do dd if=/dev/zero bs=4k >> disk$i/fill 2>/dev/null; sync -f disk$i; done
is_erased() { [ "$(du -sk $1/data/ | cut -f1)" -lt 1000 ] && echo yes || echo no; }
for _ in 1 2; do show g1 resign ann --drop; show g1 sync; done
want "g1 has dropped the journal" "$(is_erased g1)" yes
export DAY=31; rounds 4 g3 g4 g5; [ "$(is_erased g3)" = yes ] || exit 2
for _ in 1 2 3; do show g2 sync; done
want "g2 has erased the deleted identity" "$(is_erased g2)" yes
exit $BAD
