//! Tokens, planned pushes and the budget are the service's, and not any one relay's.

#[allow(dead_code)]
#[path = "../cli/pushes/providers.rs"]
mod providers;

use std::path::Path;

use kinfold_cli::cluster::{Cluster, GUARDIANS, Lifetime, OWNER};
use kinfold_fleet::sites::{Plan, Server, State};

use self::providers::{Provider, Providers};
use crate::support::{PROGRAM, Rig, until};

#[test]
#[ignore = "needs ./test-service"]
fn pushes_outlast_their_relays_and_keep_one_budget() {
    let dir = tempfile::tempdir().unwrap();
    let (providers, mut relay_settings) = Providers::start(dir.path(), "http");
    relay_settings["urgent_mail"].as_table_mut().unwrap().extend(toml::toml! {
        period_s = 600
        phone_gap_s = 20
    });
    let relay_settings = relay_settings.to_string().parse().unwrap();
    let rig = Rig::start(Plan { bucket: false, relay_settings, ..Plan::new(1, 3) });
    let mut phones = Cluster::open(Path::new(PROGRAM), dir.path(), Lifetime::Attached).unwrap();
    phones.use_service(rig.contact().unwrap());
    phones.found(0, &[]).unwrap();
    let kinds = [Provider::Apns, Provider::Fcm, Provider::WebPush, Provider::Apns];
    for (name, kind) in GUARDIANS[..3].iter().chain(&[OWNER]).zip(kinds) {
        phones.run(name, &["push-token", "set", &providers.token(kind, name)]).unwrap();
        phones.until(name, &["push-token"], |status| status["relays"][0].is_object()).unwrap();
    }
    phones.kill_all().unwrap();
    phones.run(OWNER, &["rotate"]).unwrap();
    phones.run(OWNER, &["sync"]).unwrap();

    // The guardians sleep through both their pushes. After each, a relay that has just started is the only one.
    let relays = rig.servers(|it| matches!(it, Server::Relay(_)));
    for relay in &relays[..2] {
        let mut pushed = [(); 3].map(|()| providers.next().to);
        pushed.sort();
        assert_eq!(pushed, GUARDIANS[..3]);
        rig.set(&relays, State::Down).unwrap();
        rig.set(&[*relay], State::Up).unwrap();
    }
    // Two of them are still wanted, but get no third while the owner gets its two.
    for name in GUARDIANS[2..].iter().cycle().take(18) {
        until("a wake", || phones.run(name, &["sync"]).ok());
    }
    assert_eq!([(); 2].map(|()| providers.next().to), [OWNER; 2]);
}
