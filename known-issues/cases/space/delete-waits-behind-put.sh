#!/bin/bash
# A delete made before the device knew that its journal was full must be acknowledged, though its earlier puts do not fit (P50, P51).
H=$(dirname "$(realpath "$0")"); source "$H/../../faults/json.bash"
G="g1 g2 g3 g4 g5"; phone ann tablet $G; found ann $G; add_device ann tablet; rounds 3 ann tablet $G
G="g1 g2 g3"                                                     # a quorum is enough, and saves disk
head -c 90M /dev/urandom > album; head -c 72M /dev/urandom > video
k ann put album1 --file album >/dev/null && k ann put album2 --file album >/dev/null || exit 2
rounds 2 ann $G tablet
[ -n "${CONTROL:-}" ] || k ann put video1 --file video >/dev/null || exit 2   # the trigger: this takes the last room
rounds 2 ann $G
k tablet put video2 --file video >/dev/null || exit 2            # the tablet has not heard
k tablet put video2 "see the album" >/dev/null || exit 2         # a small save that descends from the large one
k tablet delete album1 >/dev/null || exit 2
rounds 4 tablet $G ann; show tablet sync --at-most 20s; show tablet status; show ann space
want "the deleted album, on the other device" "$(state ann album1)" not_found
exit $BAD
