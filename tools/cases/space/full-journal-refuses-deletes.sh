#!/bin/bash
# A journal that two devices have filled between them must still take deletes, so that its space comes back.
# Default settings. 214 MiB are saved; then each device saves a video of 32 MiB before it hears of the other's.
source "$(dirname "$(realpath "$0")")/space.bash"
G="g1 g2 g3 g4 g5"; phone ann tablet $G; found ann $G; add_device ann tablet; rounds 3 ann tablet $G; deal ann $G; wake tablet
G="g1 g2 g3"                                                     # a quorum is enough, and saves disk
head -c 107M /dev/urandom > album; head -c 32M /dev/urandom > video
k ann put album1 --file album >/dev/null && k ann put album2 --file album >/dev/null || exit 2
rounds 2 ann $G tablet
k ann put video1 --file video >/dev/null || exit 2
[ -n "${CONTROL:-}" ] && wake ann tablet                         # control: the tablet has heard, and is told `full`
k tablet put video2 --file video >/dev/null || [ -n "${CONTROL:-}" ] || exit 2
rounds 2 ann tablet $G; wake ann tablet; show ann space
show ann delete album1; show tablet delete album1
export DAY
for DAY in 1 8 9 100 101 130 131; do rounds 2 ann tablet $G; use ann tablet; done; wake ann
show ann space; show ann delete album1; show ann put note hello
want "the deleted album, 131 days on" "$(state ann album1)" not_found
want "a small save, 131 days on" "$(k ann put note hello >/dev/null 2>&1; echo $?)" 0
exit $BAD
