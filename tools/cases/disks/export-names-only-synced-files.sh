#!/bin/bash
# An export must name a file only once it is on the disk, sync all names before it ends, and not sync for each file. Needs strace.
source "$(dirname "$0")/../../../known-issues/faults/json.bash"
phone ann; k ann create >/dev/null || exit 2
for count in 3 400; do
  mkdir -p "in$count/a/b"; for at in $(seq $count); do echo "$at" >"in$count/a/b/$at"; done
  k ann import "in$count" --prefix "$count/" >/dev/null || exit 2
  (ulimit -n 400; strace -fqqy -o trace -e trace=write,linkat,mkdirat,fsync,syncfs "$K" --home ann -q export "out$count" --prefix "$count/" >/dev/null) || exit 2
  want "$count files come back" "$(diff -r "in$count" "out$count")" ""
  # A power cut loses what was written to a file or a folder since its last sync.
  read -r early unsynced syncs < <(awk -F'[<>]' -v out="/out$count" '
    index($0, out) == 0 { next }
    /write\(|mkdirat\(/ { dirty[$2] = written[$2] = 1; split($1, call, "("); opened[call[2]] = $2 }
    /linkat\(/ { file = match($0, /self\/fd\/[0-9]+/) ? opened[substr($0, RSTART + 8, RLENGTH - 8)] : $2; early += !(file in written) || file in dirty; dirty[$(NF - 1)] = 1 }
    /fsync\(/ { delete dirty[$2]; syncs++ }
    /syncfs\(/ { split("", dirty); syncs++ }
    END { for (it in dirty) left++; print early + 0, left + 0, syncs + 0 }' trace)
  want "files named before they were synced" "$early" 0
  want "files and folders unsynced at the end" "$unsynced" 0
  want "at most 10 syncs" "$((syncs > 0 && syncs <= 10))" 1
done
exit $BAD
