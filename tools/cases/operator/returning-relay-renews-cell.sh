#!/bin/bash
# A relay that comes back after 31 days away does not take a sound cell for one that was put back.
HERE=$(realpath "$(dirname "$0")"); source "$HERE/../../../known-issues/faults/json.bash"; source "$HERE/service.bash"
# PostgreSQL's clock is 31 days on once the file `later` exists.
cc -shared -fPIC -o later.so -DFILE="\"$D/later\"" -x c - -ldl <<'C' || exit 2
#define _GNU_SOURCE
#include <sys/time.h>
#include <time.h>
#include <unistd.h>
#include <errno.h>
int gettimeofday(struct timeval *t, void *z) { struct timespec s; int e = errno; clock_gettime(CLOCK_REALTIME, &s);
  t->tv_sec = s.tv_sec + (access(FILE, F_OK) ? 0 : 31 * 86400); t->tv_usec = s.tv_nsec / 1000; errno = e; return 0; }
C
mkdir bin; printf '#!/bin/bash\nLD_PRELOAD=%s exec %s "$@"\n' "$D/later.so" "$(command -v postgres)" >bin/postgres; chmod 755 bin/postgres
PATH=$D/bin:$PATH; export SITES=; service 1; serve
G=(g1 g2 g3 g4 g5); phone ann "${G[@]}"; found ann "${G[@]}"
mkdir r8; sed "s/^listen.*/listen = \"127.0.0.1:$(port)\"/; s/^site = .*/site = \"c\"/" rs/relay.toml >r8/relay.toml; relay_up 8; sleep 2
kill -STOP ${RPID[8]}; sleep 7; [ -n "${CONTROL:-}" ] || touch later; sleep 10
relay_stop 9; relay_up 9; need "Ann's sync while that relay is away" "$(syncs ann 40s)" 0
kill -CONT ${RPID[8]}; sleep 6
want "renewals of the cell" "$(cat r8/log rs/log | grep -c 'put back')" 0
want "Ann's sync" "$(syncs ann)" 0; tail -1 sync.out | cut -c1-200
exit $BAD
