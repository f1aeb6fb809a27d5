//! What a relay does not start with, and how it says so.

use std::process::Command;
use std::thread;

use kinfold::service::Postgres;
use kinfold::{Cells, PeerKey, RelayOptions, ServiceOptions};
use kinfold_fleet::sites::Plan;

use super::{await_cells, connect};
use crate::support::{PROGRAM, Rig, until};

#[test]
#[ignore = "needs ./test-service"]
fn each_mistake_is_named_and_no_password_is_shown() {
    let rig = Rig::start(Plan { bucket: false, ..Plan::new(1, 0) });
    let relay = RelayOptions::load(&rig.relay_settings(0).unwrap()).unwrap();
    let options = relay.service.unwrap();
    let password = std::fs::read_to_string(options.password_file.as_ref().unwrap()).unwrap();
    let refuses = |options: &ServiceOptions, key, culprit: &str| {
        let error = until(culprit, || Postgres::connect(options, key, 0).err()).to_string();
        assert!(error.contains(culprit) && !error.contains(&password), "{error}");
    };
    // They all make the tables at once.
    thread::scope(|scope| {
        (0..6).for_each(|_| {
            _ = scope.spawn(|| refuses(&options, PeerKey([0; 32]), "kinfold service init"))
        });
    });
    rig.operate(&["init"]).unwrap();
    let key = PeerKey(kinfold::open_key_file(&relay.key_file).unwrap().public());
    refuses(&options, PeerKey([0; 32]), "give every relay the same key");

    let file = |text: &str| {
        let path = rig.dir.path().join("file");
        std::fs::write(&path, text).map(|()| path).ok()
    };
    let with_password =
        |text: &str| ServiceOptions { password_file: file(text), ..options.clone() };
    let replacing = |from: &str, to: &str| -> ServiceOptions {
        let cells = serde_json::to_string(&options.cells).unwrap().replace(from, to);
        ServiceOptions { cells: serde_json::from_str(&cells).unwrap(), ..options.clone() }
    };
    await_cells(
        &Postgres::connect(&with_password(&format!("\u{feff}{password}\r\n")), key, 0).unwrap(),
    );
    refuses(&with_password(&format!("{password}x")), key, "password authentication failed");
    refuses(&ServiceOptions { password_file: None, ..options.clone() }, key, "password missing");
    refuses(
        &ServiceOptions { password_file: Some("nowhere".into()), ..options.clone() },
        key,
        "nowhere",
    );
    refuses(
        &ServiceOptions { root_certificate: file("x"), ..options.clone() },
        key,
        "root_certificate",
    );
    refuses(&ServiceOptions { root_certificate: None, ..options.clone() }, key, "certificate");
    refuses(&replacing("/kinfold\"", "/other\""), key, "database \"other\" does not exist");
    refuses(&replacing("cell0", "east"), key, "this database is cell cell0");
    refuses(&replacing("\":\"post", "x\":\"post"), key, "application_name");

    // The program ends with the reason, also if the password is in a line that is no TOML.
    let settings = rig.relay_settings(0).unwrap();
    let text = std::fs::read_to_string(&settings).unwrap();
    for (ending, culprit) in [("x", "password authentication failed"), ("\"", "relay.toml, line")] {
        std::fs::write(
            &settings,
            text.replace("kinfold@", &format!("kinfold:{password}{ending}@")),
        )
        .unwrap();
        let output = Command::new(PROGRAM)
            .args(["relay", "--config"])
            .arg(&settings)
            .env("KINFOLD_LOG", "trace")
            .output()
            .unwrap();
        let said = String::from_utf8(output.stderr).unwrap();
        assert!(
            !output.status.success() && said.contains(culprit) && !said.contains(&password[..8]),
            "{said}"
        );
    }

    // It may be an outage, so the relay starts and keeps trying.
    let closed = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let (mut lost, address) = (options.clone(), closed.local_addr().unwrap().to_string());
    lost.cells
        .values_mut()
        .flatten()
        .for_each(|(_, text)| *text = format!("postgresql://kinfold@{address}"));
    let health = Postgres::connect(&lost, key, 0).unwrap().health().next().unwrap().1;
    assert!(health.unwrap_err().to_string().contains(&address));

    let running = connect(&rig, 0);
    rig.sql(0, "insert into kinfold.migrations values (98, false)").unwrap();
    connect(&rig, 0);
    let setting = |name: &'static str, value: &str| {
        let alter = |how: String| format!("alter system {how}; select pg_reload_conf()");
        (alter(format!("set {name} = '{value}'")), alter(format!("reset {name}")), name)
    };
    for (spoil, mend, culprit) in [
        setting("fsync", "off"),
        setting("full_page_writes", "off"),
        setting("max_slot_wal_keep_size", "-1"),
        setting("autovacuum", "off"),
        (
            "revoke pg_monitor from kinfold".into(),
            "grant pg_monitor to kinfold".into(),
            "pg_monitor",
        ),
        (
            "insert into kinfold.migrations values (99)".into(),
            "delete from kinfold.migrations where version = 99".into(),
            "schema is version 99",
        ),
        setting("synchronous_standby_names", ""),
    ] {
        rig.sql(0, &spoil).unwrap();
        refuses(&options, key, culprit);
        until("a running relay to stop", || running.commit(0, Vec::new()).err());
        rig.sql(0, &mend).unwrap();
        until("it to go on", || running.commit(0, Vec::new()).ok());
    }
}
