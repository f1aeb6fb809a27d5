#!/usr/bin/env bash
# A move to another bucket, as docs/bucket.md has it, loses no confirmed photo whose author has lost her data folder.
source "$(dirname "$0")/../../../known-issues/faults/json.bash"
G="g1 g2 g3 g4 g5"; mkdir old new
stop() { for i in 0 1; do kill ${RPID[$i]}; wait ${RPID[$i]}; done; }
for i in 0 1; do relay_down $i; rm -rf r$i/data; printf '[bucket]\nfolder = "../old"\n' >>r$i/relay.toml; relay_up $i; done; sleep 2
wake() { for h; do k $h sync --at-most 2s >/dev/null 2>&1; done; }
objects() { find $1 -path '*/objects/*' -type f ! -name '*#*' | wc -l; }
phone ann $G; found ann $G; k ann put note hello >/dev/null; rounds 2 ann $G
cp -an old/. new   # "Copy all objects with the markers,"
head -c 600000 /dev/urandom | k ann put photo >/dev/null; k ann sync --at-most 5s >/dev/null || exit 2
for _ in $(seq 60); do [ "$(objects old)" = 2 ] && break; sleep .5; done; sleep 2; [ "$(objects old)" = 2 ] || exit 2
rm -rf ann/data
stop; sed -i 's|"../old"|"../new"|' r?/relay.toml; relay_up 0; relay_up 1   # "change the setting on every relay,"
END=$((SECONDS + 15)); while [ $SECONDS -lt $END ]; do [ -n "${CONTROL:-}" ] || wake ann; sleep 1; done
cp -an old/. new   # "and copy once more."
END=$((SECONDS + 40)); while [ $SECONDS -lt $END ] && [ "$(state ann photo)" != acknowledged ]; do wake ann $G; sleep 1; done
WIDE=20 show ann sync --at-most 2s; echo "     objects in the new bucket: $(objects new)"; k ann status | grep -o '"[a-z_]*lost[a-z_]*":[^,]*' | sort -u
want "the photo, after the move" "$(state ann photo)" acknowledged
exit $BAD
