//! Tokens, planned pushes and the budget are the service's, and not any one relay's.

#[allow(dead_code)]
#[path = "../cli/pushes/providers.rs"]
mod providers;

use std::path::Path;

use kinfold_cli::cluster::{Cluster, GUARDIANS, Lifetime, OWNER};
use kinfold_fleet::sites::{Plan, Server, State};

use self::providers::{Provider, Providers};
use crate::support::{PROGRAM, Rig, until};

const PERIOD_S: u64 = 20;

#[test]
#[ignore = "needs ./test-service"]
fn pushes_outlast_their_relays_and_keep_one_budget() {
    let dir = tempfile::tempdir().unwrap();
    let (providers, mut relay_settings) = Providers::start(dir.path(), "http");
    let period_s = PERIOD_S as i64;
    relay_settings["urgent_mail"].as_table_mut().unwrap().extend(toml::toml! {
        period_s = period_s
        phone_gap_s = 2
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
    phones.run(OWNER, &["put", "note", "hello"]).unwrap();
    phones.run(OWNER, &["sync"]).unwrap();

    // The guardians sleep on while each relay in turn is the only one, and has just started.
    let mut pushes = Vec::from_iter((0..3).map(|_| providers.next()));
    let relays = rig.servers(|it| matches!(it, Server::Relay(_)));
    for relay in &relays {
        rig.set(&relays, State::Down).unwrap();
        rig.set(&[*relay], State::Up).unwrap();
        pushes.extend((0..4).map(|_| providers.next()));
    }
    let is_pending =
        || phones.run(OWNER, &["list", "note"]).unwrap().to_string().contains("pending");
    assert!(is_pending());
    until("the acknowledgement", || {
        phones.run(&pushes.push_mut(providers.next()).to, &["sync"]).unwrap();
        (!is_pending()).then_some(())
    });
    for name in &GUARDIANS[..3] {
        let times = Vec::from_iter(pushes.iter().filter(|it| it.to == *name).map(|it| it.at));
        let is_spread = times.windows(3).all(|three| (three[2] - three[0]).as_secs() >= PERIOD_S);
        assert!(times.len() >= 3 && is_spread, "{pushes:#?}");
    }
}
