# Three sites on one machine

## The problem

The service's promises rest on Patroni, etcd and PostgreSQL, so its tests must run them, and must lose a site as life does. The
hard case is the silent one. A connection that is reset fails at once, but one whose packets vanish hangs until a timer ends
it, and those timers are what we need to test. All of this must work without root, and leave no process behind.

## Losing packets

| Option | Why not, or why |
| --- | --- |
| Firewall rules | They need root, and change the machine for everyone. Not tried. |
| A network namespace for each site | Without root it needs user namespaces, which some systems and most containers forbid. Phones outside it would need a bridge. Not tried. |
| A proxy that stops forwarding | The kernel still acknowledges bytes and answers keepalives, so `tcp_user_timeout` never fires. Not tried. |
| **A proxy whose sockets set `IP_MINTTL` to 255** | Loopback packets have a time to live of 64, so the kernel drops them unanswered. It is an ordinary option of the proxy's own sockets. |

`a_cut_loses_packets_between_sites_until_it_heals` shows that the sender's kernel times out, that a dial hangs, and that bytes sent
during a cut arrive after it.

A proxy must know which site dials. Each relay gets ports of its own. etcd and Patroni publish one address to all their
peers, so there the proxy looks up which process holds the dialling socket. Such a dial is therefore accepted before it goes
silent, where a real one would hang.

The first version read `/proc/net/tcp` for that, under the lock that all connections share. With 20,000 sockets on a busy machine,
it stalled the two healthy sites just as their Patronis compared positions. etcd held a needless election, and the failover
took 28.5 s. Asking `sock_diag` for the one socket, and searching on another thread, ended that.

The proxy is not free. In the run below it took 25 CPU seconds beside the relays' 35. It is counted as the runner's, but it adds
to every wait, so measure a cell's full load without it.

## Ending processes

Patroni makes PostgreSQL an orphan in a session of its own, so neither a process group nor a parent's death signal reaches it. A
pid file can name a stranger. So each server has a warden, a small process that adopts orphans. It also does what Patroni needs
of PID 1, counts the CPU time of the dead, and ends everything when its input closes. Only a SIGKILL of the warden itself leaves
its server running.

PostgreSQL refuses root, and `nobody` cannot enter root's home or a folder from `mktemp -d`. So under root the servers run as
`nobody` with `CAP_DAC_READ_SEARCH`, and the service's folder stays closed to all other users.

## Wrong guesses

- **"Two standbys in `pg_stat_replication` mean that a cell is ready."** Patroni lists them in etcd about a second later. A cut in that
  second left no copy that it would promote, for as long as the cut lasted. The launcher now waits for Patroni's `/quorum` too.
- **"A certificate for the three sites' addresses is enough."** etcd also checks the address that a peer dials from, which is 127.0.0.1.
- **"A note that goes up twice was lost."** A device sends its small pending saves on every wake, before it asks, as 0.7.0 did. So the
  tests have another device find the note first, and judge second uploads by a photo.
- **"Any site may have the first primary."** Then a script's `site` line would cause a failover in only one run of three.

## The load

A script of fixed length would make a test fail on a slow machine. So the tests write their script as they play it, go on until
saves are acknowledged again, and give script and history to the usual checker.

local-service.md has the waits. They depend on spare CPU. With eight tests at once
and a load average of 80 on 32 cores, the slowest note waited 32 to 37 s through a site's loss, and up to 39 s while it came back.

## The service against separate relays

One site is lost, and no phone listens. `worst_fault_on_time` is the share of notes that were on time through the worst outage. No
history had a violation. Each figure is of one run.

| | Service, 12 relays | 12 separate relays | 3 separate relays |
| --- | --- | --- | --- |
| Simulated outages of an hour: `worst_fault_on_time` | 100% | 97.3% | Not run |
| A real outage of 3 minutes: `worst_fault_on_time` | 90.6% | 85.0% | 99.9% |
| In that run: MB that phones sent | 47 | 90 | 90 |
| CPU seconds of relays | 35 | 12 | 10 |
| Of PostgreSQL with Patroni; etcd; SeaweedFS | 54; 43; 10 | | |

The first row is `fleet sim` of `scenarios/site-lost.toml`, checked with `--links`. The others are `fleet run` of a development build
on a busy machine, checked with `--slack 1`, of:

```sh
kinfold fleet generate scenarios/ten-second-wakes.toml --set identities=60 --set photos=0.4 \
    --set 'faults.sites=[{index=0,down_day=0.15,up_day=0.9}]'
```

A wake of 10 s that falls within the failover is lost, and the failover fills an eighth of so short an outage. Three separate relays
have no such pause. At 15 saves a second they are also far cheaper.
