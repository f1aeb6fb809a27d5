//! One copy of a cell: PostgreSQL, and the Patroni that runs it.

use std::path::Path;

use anyhow::ensure;
use itertools::Itertools;
use serde_json::json;

use super::layout::cell_name;
use super::recipe::Recipe;
use super::secrets::Secrets;
use super::{Layout, Server, http, programs};
use crate::relaying::SITES;

/// The name of the relays' role, and of their database.
pub const RELAYS: &str = "kinfold";
/// The name of the superuser, and of the database that is there from the start.
pub const ADMIN: &str = "postgres";

/// `extra` is added to PostgreSQL's settings when the cell first starts.
pub fn recipe(
    layout: &Layout,
    secrets: &Secrets,
    (cell, site): (usize, usize),
    folder: &Path,
    extra: &toml::Table,
) -> Recipe {
    let (postgres, patroni) = (layout.postgres(cell, site), layout.patroni(cell, site));
    let file = |name| folder.join(name).display().to_string();
    let user = |name, password| {
        let (mode, root) = ("verify-full", file("ca.pem"));
        json!({ "username": name, "password": password, "sslmode": mode, "sslrootcert": root })
    };
    let mut agreed = json!({
        // The quickest failover that Patroni allows.
        "ttl": 20,
        "loop_wait": 2,
        "retry_timeout": 9,
        "synchronous_mode": "quorum",
        "synchronous_mode_strict": true,
        // What a standby lacks was never confirmed.
        "maximum_lag_on_failover": 1_000_000_000_000_000u64,
        // A primary that has stopped may return with an old disk.
        "primary_start_timeout": 0,
        "postgresql": {
            "use_pg_rewind": true,
            "remove_data_directory_on_rewind_failure": true,
            "remove_data_directory_on_diverged_timelines": true,
            "parameters": {
                "max_connections": 600,
                // A site that stays away cannot fill the disks of the others.
                "max_slot_wal_keep_size": "1GB",
                "autovacuum_naptime": "10s",
                "autovacuum_vacuum_cost_limit": 2000,
                "autovacuum_vacuum_scale_factor": 0.05,
            },
        },
    });
    for (name, value) in extra {
        agreed["postgresql"]["parameters"][name] = json!(value);
    }
    let copies = (0..SITES).map(|it| layout.postgres(cell, (site + it) % SITES).outer).join(" ");
    let login =
        format!("user={ADMIN} passfile=superuser.pgpass sslmode=verify-full sslrootcert=ca.pem");
    let keys = format!("https://{}/service/{}", layout.etcd_clients(site), cell_name(cell));
    let mut settings = json!({
        "scope": cell_name(cell),
        "name": Server::Copy { cell, site }.to_string(),
        "restapi": {
            "listen": patroni.inner,
            "connect_address": patroni.outer,
            "authentication": { "username": ADMIN, "password": secrets.admin_password },
        },
        "etcd3": {
            // Only its own site's, as a site that is cut off has no other.
            "hosts": [layout.etcd_clients(site)],
            "use_proxies": true,
            "protocol": "https",
            "cacert": file("ca.pem"),
            "cert": file("server.pem"),
            "key": file("server.key"),
        },
        "postgresql": {
            "listen": postgres.inner,
            "connect_address": postgres.outer,
            "data_dir": file("data"),
            "pgpass": file("pgpass"),
            "authentication": {
                "superuser": user(ADMIN, &secrets.admin_password),
                "replication": user("replicator", &secrets.replication_password),
            },
            "bin_name": { "postgres": file("postgres.sh") },
            "pre_promote": format!("python3 may_promote.py '{login}' '{keys} ca.pem server.pem server.key' {copies}"),
            "basebackup": { "checkpoint": "fast" },
            "pg_hba": ["hostssl all,replication all all scram-sha-256"],
            "parameters": {
                "ssl": "on",
                "ssl_cert_file": file("server.pem"),
                "ssl_key_file": file("server.key"),
                // These two keep all its files in its folder.
                "unix_socket_directories": "",
                "dynamic_shared_memory_type": "mmap",
            },
        },
        // It would reset the whole machine.
        "watchdog": { "mode": "off" },
    });
    // The primaries start in known sites, so that a script's `site` line always does the same.
    if site == cell % SITES {
        let initdb = json!(["data-checksums", { "encoding": "UTF8" }]);
        settings["bootstrap"] = json!({ "dcs": agreed, "initdb": initdb });
    }
    let mut files = secrets.tls_files();
    files.push(("patroni.yml", format!("{settings:#}")));
    files.push(("may_promote.py", include_str!("may_promote.py").into()));
    files.push(("postgres.sh", include_str!("postgres.sh").into()));
    files.push(("superuser.pgpass", format!("*:*:*:{ADMIN}:{}", secrets.admin_password)));
    Recipe::new("patroni patroni.yml", files)
}

/// Runs one statement as the superuser, past all gates. Returns a line for each row, with `|`
/// between its values.
pub fn query(
    address: std::net::SocketAddr,
    secrets: &Secrets,
    authority: &Path,
    database: &str,
    statement: &str,
) -> anyhow::Result<String> {
    // Any user can read a program's arguments, and a statement may hold a password.
    let script = tempfile::NamedTempFile::new()?;
    std::fs::write(&script, statement)?;
    let mut psql = programs::command("psql");
    psql.env("PGHOST", address.ip().to_string()).env("PGPORT", address.port().to_string());
    psql.env("PGUSER", ADMIN).env("PGPASSWORD", &secrets.admin_password);
    psql.env("PGSSLMODE", "verify-full").env("PGSSLROOTCERT", authority);
    psql.env("PGDATABASE", database).env("PGCONNECT_TIMEOUT", "10");
    psql.args(["--no-psqlrc", "--quiet", "--no-align", "--tuples-only", "--set=ON_ERROR_STOP=1"]);
    programs::output(psql.args(["--set=VERBOSITY=terse", "--file"]).arg(script.path()))
}

/// Fails unless a cell has two standbys that could each replace its primary, which `ask` queries.
pub fn check_standbys(
    layout: &Layout,
    cell: usize,
    ask: impl Fn(&str) -> anyhow::Result<String>,
) -> anyhow::Result<()> {
    let standbys = ask("SELECT count(*) FROM pg_stat_replication WHERE sync_state = 'quorum'")?;
    ensure!(standbys == "2", "cell {cell} has {standbys} of its 2 standbys");
    // Patroni promotes only a standby that it has listed in etcd, which comes a little later.
    let url = |site| format!("http://{}/quorum", layout.patroni(cell, site).inner);
    let listed = (0..SITES).filter(|site| http().get(url(*site)).call().is_ok()).count();
    ensure!(listed == 2, "Patroni lists {listed} of the 2 standbys of cell {cell}");
    Ok(())
}

/// The statements that give the relays their role and database, unless they have them.
pub fn admit_relays(secrets: &Secrets) -> String {
    let password = &secrets.relay_password;
    format!(
        "SELECT 'CREATE ROLE {RELAYS} LOGIN IN ROLE pg_monitor PASSWORD ''{password}'''
         WHERE NOT EXISTS (SELECT FROM pg_roles WHERE rolname = '{RELAYS}') \\gexec
         SELECT 'CREATE DATABASE {RELAYS} OWNER {RELAYS}'
         WHERE NOT EXISTS (SELECT FROM pg_database WHERE datname = '{RELAYS}') \\gexec"
    )
}
