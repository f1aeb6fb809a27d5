#!/bin/bash
# A copy of the vault must be noticed, also if it lacks only saves and comes back after a power cut. Needs root, unshare, a loop device and mkfs.ext4.
[ -n "${INSIDE:-}" ] || INSIDE=1 exec unshare -m "$0" "$@"
source "$(dirname "$0")/../../../known-issues/faults/json.bash"
trap 'exec 2>/dev/null; jobs -rp | xargs -r kill -9; wait; umount "$D/disk"; rm -rf "$D"' EXIT
mkdir disk; truncate -s 64M image; mkfs.ext4 -q -b 4096 image && mount -o loop,commit=60 image disk || exit 2
mkdir disk/ann; ln -s disk/ann ann
G="g1 g2 g3 g4 g5"; phone ann $G; found ann $G
# Saves, until one of them has stored the whole vault. So those that follow are entries of its log.
start() { head -c 24 ann/vault/vault.* | cksum; }
before=$(start); for i in $(seq 40); do k ann put early $i >/dev/null || exit 2; [ "$(start)" = "$before" ] || break; done
cp -a disk/ann backup
for i in 1 2 3; do k ann put note$i text >/dev/null || exit 2; done
[ -z "${CONTROL:-}" ] || sync ann/vault
# The power cut: ext4 stops at once, and writes neither its data nor its journal.
python3 -c 'import fcntl, os, struct; fcntl.ioctl(os.open("disk", os.O_RDONLY), 0x8004587d, struct.pack("I", 2)) if os.path.ismount("disk") else exit(1)' || exit 2
umount disk && mount -o loop image disk || exit 2
cp -a backup/. disk/ann/
want "the copy" "$(k ann status | jq -r .own.phase)" seat_lost
exit $BAD
