#!/bin/bash
# A ward's small saves that do not fit on a guardian's disk must not fail that phone's own reads and small saves under `serve`. Needs root and unshare.
[ -n "${INSIDE:-}" ] || INSIDE=1 exec unshare -m "$0" "$@"
F=$(dirname "$(realpath "$0")")/../../../known-issues/faults; source "$F/json.bash"
trap 'exec 2>/dev/null; jobs -rp | xargs -r kill -9; wait; umount "$D/disk"; rm -rf "$D"' EXIT
mkdir disk; mount -t tmpfs -o size=20m none disk || exit 2
mkdir disk/ann; ln -s disk/ann ann
G="g1 g2 g3 g4"; phone ann tim $G g5; found ann $G g5; found tim ann $G
k ann put note hello >/dev/null; rounds 2 ann $G; [ "$(state ann note)" = acknowledged ] || exit 2
mkdir many; for i in $(seq "$([ "${CONTROL:-}" = 1 ] && echo 100 || echo 1000)"); do head -c 30000 /dev/urandom > many/$i; done
k tim import many >/dev/null || exit 2; wake tim
"$K" --home ann serve >/dev/null 2>log &
sleep 12
reads=0 saves=0
for i in $(seq 40); do
  k ann get note >/dev/null 2>err && reads=$((reads + 1))
  k ann put "n$i" short >/dev/null 2>&1 && saves=$((saves + 1))
  sleep 0.4
done
echo "     free: $(df -k --output=avail disk | tail -1) KiB; reopenings: $(grep -c reopening log); $(cat err)"
want "at least 36 of 40 reads of her own acknowledged note work ($reads did, and $saves saves)" $((reads >= 36)) 1
kill $!; wait $!; echo "     with serve stopped:"; export WIDE=60; show ann get note; show ann put last short
exit $BAD
