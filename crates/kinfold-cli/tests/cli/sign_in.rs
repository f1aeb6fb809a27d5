//! `sign` and `keys`.

use base64::Engine;
use base64::prelude::BASE64_URL_SAFE_NO_PAD;
use kinfold_cli::Kind;
use kinfold_cli::cluster::{OWNER, text};
use serde_json::{Value, json};

use crate::support::{World, str};

const SIGN: [&str; 5] = ["sign", "--aud", "app", "--nonce", "-1"];

#[test]
fn an_error_about_a_proxy_leaves_out_its_password() {
    let words = ["keys", "--proxy", "http://ann:hunter2@127.0.0.1"];
    let said = String::from_utf8(World::draft().plain("server", &words, b"").stderr).unwrap();
    assert!(said.contains("a proxy is written") && !said.contains("hunter2"), "{said}");
}

#[test]
fn a_server_with_no_home_finds_the_key_of_a_token() {
    World::draft().fails(Kind::Refused, OWNER, &SIGN);
    let mut world = World::founded(1);
    let token = text(&world.ok(OWNER, &SIGN)["token"]);
    let part = |index| -> Value {
        let part: &str = token.split('.').nth(index).unwrap();
        serde_json::from_slice(&BASE64_URL_SAFE_NO_PAD.decode(part).unwrap()).unwrap()
    };
    let own = world.ok(OWNER, &["status"])["own"].take();
    assert_eq!(part(1), json!({ "iss": own["identity"], "aud": "app", "nonce": "-1" }));
    world.fails(Kind::Invalid, OWNER, &["sign", "--aud", "app", "--nonce", ""]);

    let settings: Value = kinfold::read_toml(&world.home(OWNER).join("phone.toml")).unwrap();
    let (journal, identity) = (text(&own["journal"]), text(&own["identity"]));
    let (relay, state) = (text(&settings["relays"][0]), world.home("state"));
    let keys = ["keys", &journal, &identity, "--relay", &relay, "--state", str(&state)];
    world.fails(Kind::NotFound, "server", &["keys", &journal, &journal, "--relay", &relay]);
    let set = world.ok("server", &keys);
    assert_eq!(set["keys"][0]["kid"], part(0)["kid"]);
    assert!(set["as_of"].is_u64() && !world.home("server").exists());

    std::thread::sleep(std::time::Duration::from_secs(1));
    let output = world.plain("server", &[&keys[..], &["--max-age", "0s"]].concat(), b"");
    assert_eq!(output.status.code(), Some(Kind::Busy as i32));
    assert!(String::from_utf8_lossy(&output.stderr).contains("last spoke"));

    let link = world.home("link");
    std::os::unix::fs::symlink(&state, &link).unwrap();
    world.ok("server", &[&keys[..6], &[str(&link)]].concat());
    assert!(link.is_symlink());

    let other_run = std::fs::File::create(world.home("state.lock")).unwrap();
    other_run.lock().unwrap();
    let why = world.fails(Kind::Busy, "server", &[&keys[..], &["--timeout", "1s"]].concat());
    assert!(why.contains("another run"), "{why}");
    other_run.unlock().unwrap();

    let relay = world.relays().remove(0);
    world.kill(&relay).unwrap();
    let output = world.plain("server", &keys, b"");
    let stale: Value = serde_json::from_slice(&output.stdout).unwrap();
    assert_eq!((&stale["keys"], &stale["as_of"]), (&set["keys"], &Value::Null));
    assert_eq!(output.status.code(), Some(Kind::Busy as i32));
    std::fs::write(&state, "damaged").unwrap();
    world.fails(Kind::Invalid, "server", &keys);
}
