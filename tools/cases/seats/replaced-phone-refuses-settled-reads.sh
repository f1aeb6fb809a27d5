#!/usr/bin/env bash
# A phone that a recovery has replaced still shows the settled values that it showed before, though it has an orphan.
source "$(dirname "$0")/../../../known-issues/faults/json.bash"
G="g1 g2 g3 g4 g5"; sleep 1; phone a n $G; found a $G
k a put note one >/dev/null; rounds 2 a $G a; [ "$(val a note --settled)" = one ] || exit 2
yes_to "$(ask n g1 a)" $G; rounds 6 $G n; [ "$(val n note)" = one ] || exit 2
[ -n "${CONTROL:-}" ] || k a put note two >/dev/null
k n put other x >/dev/null; rounds 3 a n $G
[ "$(k a status | jq -r .own.phase)" = removed ] || exit 2
want "get --settled on the replaced phone" "$(val a note --settled)" one
k a list --settled >/dev/null 2>&1; want "list --settled exits with" $? 0
exit $BAD
