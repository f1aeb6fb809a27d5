# The copy of cell `one` in site `a`, on a machine with 64 GB of memory. docs/deploying.md explains the set-up.
# For another copy, swap `one-a` with its name, and change `etcd-a`. For another cell, change `scope` and `/service/one` too.
scope: one
# Relays tell a standby's site by the end of this name.
name: one-a

restapi:
  listen: 0.0.0.0:8008
  connect_address: one-a.internal:8008
  certfile: /etc/patroni/server.pem
  keyfile: /etc/patroni/server.key
  cafile: /etc/patroni/ca.pem
  authentication: { username: patroni, password: CHANGE-ME }

etcd3:
  # Only its own site's, so that it never waits for a site that is silent.
  hosts: [etcd-a.internal:2379]
  use_proxies: true
  protocol: https
  cacert: /etc/patroni/ca.pem
  cert: /etc/patroni/server.pem
  key: /etc/patroni/server.key

# Patroni reads this part only when the cell is made. Later, use `patronictl edit-config`.
bootstrap:
  initdb: [data-checksums, { encoding: UTF8 }]
  dcs:
    # The quickest failover that Patroni allows.
    ttl: 20
    loop_wait: 2
    retry_timeout: 9
    # Without these two, a failover can lose confirmed writes.
    synchronous_mode: quorum
    synchronous_mode_strict: true
    # What a standby lacks was never confirmed. By default, lacking 1 MB of it would keep every standby from taking over.
    maximum_lag_on_failover: 1000000000000000
    # A primary that has stopped may return with an old disk, so a standby takes over.
    primary_start_timeout: 0
    postgresql:
      use_pg_rewind: true
      remove_data_directory_on_rewind_failure: true
      remove_data_directory_on_diverged_timelines: true
      parameters:
        # 8 for each relay, and 20 more.
        max_connections: 600
        # The most log that is kept for a site that is away.
        max_slot_wal_keep_size: 1TB
        max_wal_size: 32GB
        # A quarter of the memory.
        shared_buffers: 16GB
        autovacuum_naptime: 10s

postgresql:
  listen: 0.0.0.0:5432
  connect_address: one-a.internal:5432
  data_dir: /var/lib/postgresql/kinfold
  bin_dir: /usr/lib/postgresql/18/bin
  authentication:
    superuser: { username: postgres, password: CHANGE-ME, sslmode: verify-ca, sslrootcert: /etc/patroni/ca.pem }
    replication: { username: replicator, password: CHANGE-ME, sslmode: verify-ca, sslrootcert: /etc/patroni/ca.pem }
  # Without these two, a failover can lose confirmed writes.
  bin_name: { postgres: /etc/patroni/postgres.sh }
  # It takes a login, this site's etcd with the `scope`, this copy's `connect_address`, and then the others'.
  pre_promote: >-
    /etc/patroni/may_promote.py
    'user=postgres passfile=/etc/patroni/superuser.pgpass sslmode=verify-ca sslrootcert=/etc/patroni/ca.pem'
    'https://etcd-a.internal:2379/service/one /etc/patroni/ca.pem /etc/patroni/server.pem /etc/patroni/server.key'
    one-a.internal:5432 one-b.internal:5432 one-c.internal:5432
  basebackup: { checkpoint: fast }
  pg_hba: ["hostssl all,replication all all scram-sha-256"]
  parameters:
    ssl: "on"
    ssl_cert_file: /etc/patroni/server.pem
    ssl_key_file: /etc/patroni/server.key
