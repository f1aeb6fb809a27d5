#!/usr/bin/env bash
# A delete, or a get of a missing key, must not read the whole of a successor whose copy is done and acknowledged.
source "$(dirname "$(realpath "$0")")/../../../tools/cases/family.bash"
fill() { python3 -c 'import os,sys; os.mkdir(sys.argv[1]); [open(f"{sys.argv[1]}/{i}", "w").close() for i in range(int(sys.argv[2]))]' "$@"; k a import "$1" --prefix "$1/" >/dev/null || die import; }
cpu_ms() { local TIMEFORMAT=%3U; { time k "$@" >/dev/null 2>&1; } 2>&1 | awk '{ print int($1 * 1000) }'; }
phone a $G; found a $G; fill notes 40000; rounds 2 a $G; wake a
before=$(cpu_ms a delete notes/1)
k a succeed >/dev/null || die succeed
refound a; rounds 3 a $NEW; k a --timeout 60s wait >/dev/null || die "the copies are not acknowledged"
if [ "$CONTROL" = 1 ]; then k a abandon --former >/dev/null || die abandon; wake a; fi
for words in "delete notes/2" "get missing" status; do
  after=$(cpu_ms a $words)
  want "$words takes $after ms of CPU, and a delete took $before before. That is too long" "$((after > 5 * before + 150))" 0
done
exit "$BAD"
