//! Tokens, planned pushes and the budget are the service's, and not any one relay's.

#[allow(dead_code)]
#[path = "../cli/pushes/providers.rs"]
pub mod providers;

use std::collections::BTreeSet;
use std::path::Path;

use kinfold_cli::cluster::{Cluster, GUARDIANS, Lifetime, OWNER};
use kinfold_fleet::sites::{Plan, State};

use self::providers::{Provider, Providers};
use crate::support::{PROGRAM, Rig, until};

#[test]
fn two_cells_push_each_phone_once_and_within_its_budget_though_sites_die() {
    let dir = tempfile::tempdir().unwrap();
    let (providers, mut relay_settings) = Providers::start(dir.path(), "http");
    relay_settings["urgent_mail"].as_table_mut().unwrap().extend(toml::toml! {
        period_s = 600
        phone_gap_s = 8
    });
    let relay_settings = relay_settings.to_string().parse().unwrap();
    let rig = Rig::start(Plan { relay_settings, ..Plan::of_twins(2, 6) });
    let mut phones = Cluster::open(Path::new(PROGRAM), dir.path(), Lifetime::Attached).unwrap();
    phones.use_service(rig.contact().unwrap());
    phones.found(0, &[]).unwrap();
    let kinds = [Provider::Apns, Provider::Fcm, Provider::WebPush].into_iter().cycle();
    for (name, kind) in GUARDIANS.iter().chain(&[OWNER]).zip(kinds) {
        phones.run(name, &["push-token", "set", &providers.token(kind, name)]).unwrap();
        phones.until(name, &["push-token"], |status| status["relays"][0].is_object()).unwrap();
    }
    phones.kill_all().unwrap();
    let next = |count| {
        let each = (0..count).map(|_| providers.next()).map(|it| format!("{} {}", it.to, it.kind));
        BTreeSet::from_iter(each)
    };
    let each_gets = |kinds: &[&str]| {
        let each = GUARDIANS.iter().flat_map(|to| kinds.iter().map(move |it| format!("{to} {it}")));
        BTreeSet::from_iter(each)
    };

    rig.set_site(0, State::Down).unwrap();
    phones.run(OWNER, &["guardians", "change", "--recovery-wait", "2days"]).unwrap();
    until("the owner's wake", || phones.run(OWNER, &["sync"]).ok());
    assert_eq!(next(10), each_gets(&["question", "sync"]));

    // The site that has missed those pushes makes a pair with one that has not.
    rig.set_site(0, State::Up).unwrap();
    (0..6).for_each(|relay| rig.await_relay(relay).unwrap());
    assert_eq!(next(5), each_gets(&["sync"]));
    rig.set_site(1, State::Down).unwrap();

    // Four guardians are still wanted, but get no third while the owner gets its two.
    let request = phones.ask_to_recover("new", GUARDIANS[0]).unwrap();
    phones.approve(GUARDIANS[0], &request).unwrap();
    until("the guardian's wake", || phones.run(GUARDIANS[0], &["sync"]).ok());
    let mut silent = std::iter::repeat_with(|| providers.next()).filter(|it| it.kind == "sync");
    assert_eq!([(); 2].map(|()| silent.next().unwrap().to), [OWNER; 2]);
}
