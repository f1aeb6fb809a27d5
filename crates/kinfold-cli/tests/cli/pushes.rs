//! Phones that run only when a push wakes them, and a relay that delivers to providers on loopback.

mod providers;

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::{BufRead, BufReader};
use std::process::{Child, Stdio};

use kinfold_cli::Kind;
use kinfold_cli::cluster::{GUARDIANS, OWNER, text};
use serde_json::{Value, json};

use self::providers::Provider::{self, Apns, Fcm, WebPush};
use self::providers::{Providers, Push, Refusal};
use crate::support::{World, str};

const RELAY: &str = "relay-1";

/// The owner and five guardians, all asleep.
struct Sleepers {
    relay: Option<Child>,
    providers: Providers,
    world: World,
}

impl Sleepers {
    /// `changes` go under `[urgent_mail]`.
    fn new(changes: &str) -> Self {
        let mut world = World::founded(1);
        world.ok(OWNER, &["put", "first", "one", "--wait"]);
        world.kill_each(&[&GUARDIANS[..], &[OWNER]].concat());
        GUARDIANS.iter().for_each(|name| drop(world.ok(name, &["sync"])));
        world.kill(RELAY).unwrap();
        let (providers, mut settings) = Providers::start(world.dir.path(), "https");
        settings["urgent_mail"]
            .as_table_mut()
            .unwrap()
            .extend(changes.parse::<toml::Table>().unwrap());
        let config = world.home(RELAY).join("relay.toml");
        fs::write(&config, fs::read_to_string(&config).unwrap() + &settings.to_string()).unwrap();
        let mut sleepers = Self { relay: None, providers, world };
        sleepers.start_relay();
        sleepers
    }

    fn start_relay(&mut self) {
        let (mut command, home) = (self.world.command(RELAY), self.world.home(RELAY));
        command.args(["relay", "--until-stdin-ends", "--config"]).arg(home.join("relay.toml"));
        command.env("SSL_CERT_FILE", self.world.home("authority.pem")).env("KINFOLD_LOG", "debug");
        command.stderr(File::options().create(true).append(true).open(home.join("log")).unwrap());
        let relay = self
            .relay
            .insert(command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap());
        assert!(
            BufReader::new(relay.stdout.take().unwrap()).lines().next().is_some(),
            "{}",
            self.log()
        );
    }

    fn kill_relay(&mut self) {
        self.relay.take().map(|mut relay| relay.kill().and_then(|()| relay.wait()));
    }

    fn log(&self) -> String {
        fs::read_to_string(self.world.home(RELAY).join("log")).unwrap()
    }

    /// A relay that was down is out of date until a quorum has woken, which fails a wake.
    fn wake(&self, name: &str) {
        self.world.run(name, &["sync"]).ok();
    }

    /// Returns the relay's refusal.
    fn register(&self, name: &str, token: &str) -> Value {
        self.world.ok(name, &["push-token", "set", token]);
        self.answer(name)
    }

    fn answer(&self, name: &str) -> Value {
        let ask = |_| {
            self.wake(name);
            self.world.ok(name, &["push-token"])["relays"].get(0).cloned()
        };
        (0..20).find_map(ask).unwrap()["refusal"].take()
    }

    fn register_each(&self, names: &[&str], providers: &[Provider]) {
        for (name, provider) in names.iter().zip(providers.iter().cycle()) {
            assert_eq!(self.register(name, &self.providers.token(*provider, name)), Value::Null);
        }
    }

    fn save(&self) {
        self.world.ok(OWNER, &["put", "note", "hello"]);
        self.wake(OWNER);
    }

    fn kinds(&self, count: usize) -> Vec<String> {
        self.pushes(count).iter().map(|push| format!("{} {}", push.to, push.kind)).collect()
    }

    fn pushes(&self, count: usize) -> Vec<Push> {
        let mut pushes = Vec::from_iter((0..count).map(|_| self.providers.next()));
        pushes.sort();
        pushes
    }
}

impl Drop for Sleepers {
    fn drop(&mut self) {
        self.kill_relay();
    }
}

/// Spares follow within a second, and no phone is pushed twice.
const ALL_AT_ONCE: &str = "period_s = 40\nphone_gap_s = 80";

#[test]
fn a_save_wakes_three_guardians_through_each_provider_and_needs_no_other_wake() {
    let story = |provider| {
        let mut sleepers = Sleepers::new("");
        sleepers.register_each(&[&GUARDIANS[..], &[OWNER]].concat(), &[provider]);
        sleepers.kill_relay();
        sleepers.start_relay();
        sleepers.save();
        let state = || sleepers.world.ok(OWNER, &["list", "note"]).to_string();
        assert!(state().contains("pending"), "{}", state());
        for is_last in [false, false, false, true] {
            let push = sleepers.providers.next();
            assert_eq!((push.to == OWNER, push.provider, &*push.kind), (is_last, provider, "sync"));
            sleepers.wake(&push.to);
        }
        assert!(state().contains("acknowledged"), "{}", state());
    };
    std::thread::scope(|scope| [Apns, Fcm, WebPush].map(|it| drop(scope.spawn(move || story(it)))));
}

#[test]
fn a_refused_push_is_sent_again_when_the_provider_allows_and_with_new_credentials() {
    let sleepers = Sleepers::new(ALL_AT_ONCE);
    sleepers.register_each(&GUARDIANS[..3], &[Apns, Fcm, WebPush]);
    let expired =
        [(403, json!({ "reason": "ExpiredProviderToken" })), (401, json!({})), (503, json!({}))];
    for (name, (status, body)) in GUARDIANS.iter().zip(expired) {
        sleepers
            .providers
            .refuse(name, Refusal { status: 429, body: json!({}), retry_after_s: Some(4) });
        sleepers.providers.refuse(name, Refusal { status, body, retry_after_s: None });
    }
    sleepers.world.ok(OWNER, &["rotate"]);
    sleepers.wake(OWNER);
    let statuses = Vec::from_iter(sleepers.pushes(9).iter().map(|push| push.status));
    assert_eq!(statuses, [200, 403, 429, 200, 401, 429, 201, 429, 503]);
    let log = sleepers.log();
    assert!(log.contains("status 429"), "{log}");
    assert!(!["20202020", "eyJ", "ya29"].iter().any(|secret| log.contains(secret)), "{log}");
}

#[test]
fn a_dead_token_is_dropped_and_its_phone_is_told() {
    let mut sleepers = Sleepers::new(ALL_AT_ONCE);
    sleepers.register_each(&GUARDIANS[..3], &[Apns, Fcm, WebPush]);
    let unregistered = json!({ "error": { "details": [{ "errorCode": "UNREGISTERED" }] } });
    let deaths =
        [(410, json!({ "reason": "Unregistered" })), (404, unregistered), (410, json!({}))];
    for (name, (status, body)) in GUARDIANS.iter().zip(deaths) {
        sleepers.providers.refuse(name, Refusal { status, body, retry_after_s: None });
    }
    sleepers.save();
    sleepers.pushes(3);
    // This answer leaves once all that the relay has noted before is stored.
    sleepers.register_each(&[OWNER], &[Fcm]);
    assert_eq!(sleepers.answer(GUARDIANS[0]), "dead");
    sleepers.kill_relay();
    sleepers.start_relay();
    GUARDIANS[..3].iter().for_each(|name| assert_eq!(sleepers.answer(name), "dead"));
}

#[test]
fn a_phone_hears_that_its_token_is_rejected_until_it_has_a_new_one() {
    let sleepers = Sleepers::new(ALL_AT_ONCE);
    let [bob, cy, di, ..] = GUARDIANS;
    sleepers.register_each(&[bob, cy, di], &[Apns, Fcm, WebPush]);
    let mismatch = json!({ "error": { "details": [{ "errorCode": "SENDER_ID_MISMATCH" }] } });
    let refusals = [
        (bob, 400, json!({ "reason": "BadDeviceToken" })),
        (cy, 403, mismatch),
        (di, 403, json!({ "reason": "VapidPkHashMismatch" })),
    ];
    for (name, status, body) in refusals {
        for _ in 0..20 {
            let body = body.clone();
            sleepers.providers.refuse(name, Refusal { status, body, retry_after_s: None });
        }
    }
    sleepers.save();
    let mut tried = BTreeSet::new();
    while tried.len() < 3 {
        tried.insert(sleepers.providers.next().to);
    }
    // This answer leaves once all that the relay has noted before is stored.
    sleepers.register_each(&[OWNER], &[Fcm]);
    for name in [bob, cy, di] {
        assert_eq!(sleepers.answer(name), "rejected");
    }
    assert!(sleepers.log().contains("VapidPkHashMismatch"), "{}", sleepers.log());
    assert_eq!(sleepers.register(di, &sleepers.providers.token(WebPush, "new")), Value::Null);
}

#[test]
fn tokens_are_replaced_removed_and_given_again_to_a_relay_that_lost_them() {
    let mut sleepers = Sleepers::new("period_s = 60\npushes = 60\nphone_gap_s = 1");
    let [kept, replaced, removed, unlisted, _] = GUARDIANS;
    sleepers.register_each(&GUARDIANS[..4], &[Apns]);
    sleepers.kill_relay();
    fs::remove_dir_all(sleepers.world.home(RELAY).join("data")).unwrap();
    sleepers.start_relay();
    GUARDIANS.iter().chain(&[OWNER]).chain(&GUARDIANS).for_each(|name| sleepers.wake(name));

    assert_eq!(sleepers.register(replaced, &sleepers.providers.token(Fcm, "new")), Value::Null);
    sleepers.world.ok(removed, &["push-token", "remove"]);
    assert_eq!(sleepers.answer(removed), Value::Null);
    let elsewhere = sleepers.providers.token(WebPush, unlisted).replace("127.0.0.1", "localhost");
    assert_eq!(sleepers.register(unlisted, &elsewhere), "unlisted_host");
    sleepers.world.ok(OWNER, &["rotate"]);
    // The refill may have caused some.
    while !sleepers.providers.is_quiet() {}
    sleepers.wake(OWNER);
    let pushed = BTreeSet::from_iter(sleepers.pushes(6).into_iter().map(|push| push.to));
    assert_eq!(Vec::from_iter(pushed), [kept, "new"]);
}

#[test]
fn a_redirect_is_not_followed() {
    let sleepers = Sleepers::new(ALL_AT_ONCE);
    sleepers.register_each(&GUARDIANS[..1], &[WebPush]);
    sleepers
        .providers
        .refuse(GUARDIANS[0], Refusal { status: 307, body: json!({}), retry_after_s: None });
    sleepers.save();
    assert_eq!(Vec::from_iter(sleepers.pushes(2).iter().map(|push| push.status)), [201, 307]);
}

#[test]
fn a_request_to_recover_is_shown_to_the_owner_and_to_the_guardians_that_have_not_answered() {
    let sleepers = Sleepers::new(ALL_AT_ONCE);
    let [bob, cy, di, ..] = GUARDIANS;
    sleepers.register_each(&[OWNER, cy, di, bob], &[Apns, Fcm, WebPush]);
    let request = sleepers.world.ask_to_recover("new", bob).unwrap();
    sleepers.world.approve(bob, &request).unwrap();
    sleepers.wake(bob);
    assert_eq!(
        sleepers.kinds(6),
        ["ann question", "ann sync", "cy question", "cy sync", "di question", "di sync"]
    );
}

#[test]
fn a_guardian_change_and_an_objection_to_it_are_shown_to_the_guardians() {
    let sleepers = Sleepers::new("pushes = 1\nphone_gap_s = 1");
    sleepers.register_each(&[OWNER, GUARDIANS[0]], &[Apns]);
    sleepers.world.ok(OWNER, &["guardians", "change", "--recovery-wait", "2days"]);
    sleepers.wake(OWNER);
    assert_eq!(sleepers.kinds(2), ["bob question", "bob sync"]);
    let code = text(&sleepers.world.ok(OWNER, &["requests"])["requests"][0]["code"]);
    sleepers.world.ok(OWNER, &["object", &code]);
    sleepers.wake(OWNER);
    assert_eq!(sleepers.kinds(1), ["bob question"]);
}

#[test]
fn a_bad_key_stops_the_relay_at_its_start_and_is_not_quoted() {
    let world = World::empty();
    let (_providers, settings) = Providers::start(world.dir.path(), "https");
    let config = world.home("relay.toml");
    fs::write(&config, format!("listen = '127.0.0.1:0'\n{settings}")).unwrap();
    for (file, culprit) in
        [("vapid.key", "P-256"), ("google.json", "`client_email`"), ("apple.p8", "P-256")]
    {
        fs::write(world.home(file), "opensesame").unwrap();
        let why = world.fails(Kind::Invalid, RELAY, &["relay", "--config", str(&config)]);
        assert!(
            why.contains(file) && why.contains(culprit) && !why.contains("opensesame"),
            "{why}"
        );
    }
}
