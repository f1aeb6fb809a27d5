#!/bin/bash
# `export --overwrite` needs room for one more file, and an export that the disk stops still has its index. Needs root and unshare.
[ -n "${INSIDE:-}" ] || INSIDE=1 exec unshare -m "$0" "$@"
source "$(dirname "$0")/../family.bash"
trap 'exec 2>/dev/null; jobs -rp | xargs -r kill -9; wait; cd /; umount "$D/stick"; rm -rf "$D"' EXIT
mkdir stick photos; mount -t tmpfs -o "size=$((CONTROL == 1 ? 9 : 3))m" tmpfs stick || exit 2
for i in $(seq 10); do head -c 200000 /dev/urandom > "photos/$i"; done
phone a; k a create >/dev/null && k a import photos >/dev/null || die import; put a /note milk
k a export stick/first >/dev/null || die export
want "a second export over it" "$(code a export stick/first --overwrite)" 0
want "its photos" "$(diff -rq -x kinfold-set-aside photos stick/first)" ""
want "an export beside it" "$(code a export stick/second)" $((CONTROL == 1 ? 0 : 1))
want "its index" "$(jq -r .key stick/second/kinfold-set-aside/index.jsonl)" /note
exit $BAD
