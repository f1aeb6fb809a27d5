#!/bin/bash
# `succeed` can be run again as saves arrive, and the device can still save afterwards.
source "$(dirname "$0")/../family.bash"
two_devices; put a k 0; rounds 2 a $G b; k a succeed >/dev/null || die succeed; refound a; rounds 3 a $NEW
head -c 100k /dev/urandom >photo; runs=0
for i in $(seq 20); do
  [ $CONTROL = 1 ] || put a k a$i                      # the trigger: the key is also written in the successor
  put b k b$i; wake b a                                # b has not joined yet
  k a succeed >/dev/null || break
  runs=$i; wake a $NEW
done
want "runs of succeed that worked" $runs 20
show a put note text; want "a large save" "$(code a put photo --file photo)" 0
exit $BAD
