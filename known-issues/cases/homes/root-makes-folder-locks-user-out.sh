#!/bin/bash
# A command that root runs on a user's home that lacks data/ or run/ must not lock the user out. Needs root and setpriv.
H=$(dirname "$(realpath "$0")"); source "$H/../../faults/json.bash"
command -v setpriv >/dev/null && [ "$EUID" = 0 ] || exit 2
G="g1 g2 g3 g4 g5"; phone ann $G; found ann $G; k ann put note precious >/dev/null; rounds 2 ann $G; wake ann
cp "$K" program; chmod 755 . program; chown -R 65534:65534 ann; rm -rf "ann/${HOW:-run}"
user() { setpriv --reuid=65534 --regid=65534 --clear-groups ./program --home ann --quiet "$@" 2>&1; }
[ -n "${CONTROL:-}" ] || k ann status >/dev/null
user sync >/dev/null; want "the user's read" "$(user get note)" precious
exit $BAD
