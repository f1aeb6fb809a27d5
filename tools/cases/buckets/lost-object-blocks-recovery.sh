#!/usr/bin/env bash
# Five guardians who hold an acknowledged photo must recover it, though the bucket has lost an object that also had a later, pending photo.
source "$(dirname "$0")/../../../known-issues/faults/json.bash"
G="g1 g2 g3 g4 g5"; mkdir bucket
for i in 0 1; do relay_down $i; rm -rf r$i/data; printf '[bucket]\nfolder = "../bucket"\n' >>r$i/relay.toml; relay_up $i; done; sleep 2
objects() { find bucket -path '*/objects/*' -type f ! -name '*#*' "$@"; }
wake() { for h; do k $h sync --at-most 2s >/dev/null 2>&1; done; }
phone ann new $G; found ann $G; head -c 100000 /dev/urandom >photo
# While the bucket is away both photos stay in the stores, so that one object gets both. Two photos within 3 s do the same.
mv bucket away; k ann put note hello >/dev/null; k ann put photo --file photo >/dev/null; rounds 2 ann $G
[ "$(state ann photo)" = acknowledged ] || exit 2
[ -n "${CONTROL:-}" ] || { head -c 100000 /dev/urandom | k ann put later >/dev/null; wake ann; }
rm -rf bucket ann; mv away bucket
for _ in $(seq 120); do [ "$(objects | wc -l)" = 2 ] && break; sleep .5; done; sleep 3; [ "$(objects | wc -l)" = 2 ] || exit 2
objects -delete
yes_to "$(ask new g1 ann)" $G; END=$((SECONDS + 75))
while [ $SECONDS -lt $END ] && [ "$(k new recover 2>&1 | jq -r .state)" != "done" ]; do wake new $G; sleep .5; done
WIDE=900 show new recover; show new get note --restored
want "the recovery" "$(k new recover 2>&1 | jq -r .state)" "done"
want "the acknowledged photo" "$(val new photo | cmp -s - photo && echo restored)" restored
exit $BAD
