#!/bin/bash
# One `compact --cancel` on a device that then sleeps must not stop all space from coming back for good.
source "$(dirname "$(realpath "$0")")/space.bash"
G="g1 g2 g3 g4 g5"; phone ann tablet $G
printf '\n[limits]\njournal_bytes_max = 8000000\n' >>ann/phone.toml   # so that the video takes over three fifths
found ann $G; add_device ann tablet; rounds 3 ann tablet $G
head -c 5M /dev/urandom > video; k ann put video --file video >/dev/null && k ann delete video >/dev/null || exit 2
export DAY
for DAY in 0 8 9; do rounds 3 ann $G; done; wake tablet                  # a compaction waits
[ -n "${CONTROL:-}" ] || { k ann rotate >/dev/null; wake ann g1 g2 g3; } # any other commit is under way
k tablet compact --cancel >/dev/null && k tablet sync >/dev/null || exit 2   # and then the tablet goes in a drawer
for DAY in 10 18 19 110 111 210 211 400 401; do rounds 3 ann $G; say_yes ann $G; done; show ann space
want "under 1 MB used on day 401" "$(k ann space | jq '.used_bytes < 1000000')" true
exit $BAD
