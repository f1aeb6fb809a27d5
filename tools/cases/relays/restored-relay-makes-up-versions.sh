#!/bin/bash
# A phone that has seen a later version notices a relay's disk that was put back, even if others have raised the version again.
source "$(dirname "$0")/../../../known-issues/faults/json.bash"
# shellcheck disable=SC2034 # json.bash reads RPID.
restart() { for i in 0 1; do relay_down $i; "$@" $i; : >r$i/out; "$K" relay --config r$i/relay.toml >r$i/out 2>>r$i/log & RPID[$i]=$!
  for _ in $(seq 600); do [ -s r$i/out ] && break; sleep 0.1; done; done; }
snapshot() { cp -a r$1/data r$1/snapshot; }
# A disk's snapshot keeps each file's inode, so the relay takes the folder for its own.
put_back() { rm r$1/snapshot/mailboxes/origin; find r$1/data -type f ! -name origin -delete; cp -a r$1/snapshot/. r$1/data; }
G=(g1 g2 g3 g4 g5); phone ann tablet pad "${G[@]}"; found ann "${G[@]}"
for device in tablet pad; do add_device ann $device; rounds 4 ann "${G[@]}" $device; done
k ann put note old >/dev/null; rounds 2 ann "${G[@]}" tablet pad; [ "$(val tablet note)" = old ] || exit 2
restart snapshot
# The tablet stores a later stamp with this note, but learns of no acknowledged save.
k ann put other pending >/dev/null; wake ann tablet; [ "$(val tablet other)" = pending ] || exit 2
k ann put note new >/dev/null; rounds 2 ann g1 g2 g3; [ "$(state ann note)" = acknowledged ] || exit 2
restart put_back
[ -n "${CONTROL:-}" ] || for n in $(seq 12); do k pad put "key$n" pending >/dev/null; wake pad; done
k tablet sync --at-most 10s >/dev/null 2>&1; code=$?
want "sync exits with 0 and the note is old" "$([ $code = 0 ] && [ "$(val tablet note)" = old ] && echo yes || echo no)" no
exit $BAD
