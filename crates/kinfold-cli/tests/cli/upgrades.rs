//! The program opens what each release has written.

use std::fs;

use kinfold::{Relay, RelayOptions};
use kinfold_cli::cluster::text;
use serde_json::Value;

use crate::releases::{RELEASES, assert_refills, install, unpack};

#[tokio::test(flavor = "multi_thread")]
async fn a_relay_with_its_bucket_serves_the_journal_whose_chain_and_pass_were_written_down() {
    for release in RELEASES {
        let (folder, mut phones) = unpack(release);
        let path = |name| folder.path().join(name).display().to_string();
        let mut options = RelayOptions::load(path("relay/relay.toml").as_ref()).unwrap();
        options.listen.set_port(0);
        let relay = Relay::start(options).await.unwrap();
        assert_refills(&mut phones, &relay.address().to_string());

        let ids: Value = serde_json::from_slice(&fs::read(path("ids.json")).unwrap()).unwrap();
        let (journal, identity) = (text(&ids["journal"]), text(&ids["identity"]));
        let run = |words: &[&str]| phones.run("ann", words).unwrap();
        assert_eq!(run(&["verify", &path("chain.json"), "--identity", &identity])["epoch"], 1);
        let (contact, state) = (relay.contact().to_string(), path("keys.state"));
        let state_before = fs::read(&state).unwrap();
        // The mailbox is a copy, so the look-up ends as `busy`.
        let keys = ["keys", &journal, &identity, "--relay", &contact, "--state", &state];
        let keys = phones.command("server").args(keys).output().unwrap().stdout;
        assert_eq!(serde_json::from_slice::<Value>(&keys).unwrap()["epoch"], 1);
        assert_ne!(fs::read(&state).unwrap(), state_before);

        run(&["pass", "use", &path("pass")]);
        let operator = fs::read_to_string(path("operator")).unwrap();
        let list =
            run(&["relay-list", "show", &path("relays.toml"), "--operator", operator.trim()]);
        assert_eq!(list["version"], 1);
        relay.close().await.unwrap();
    }
}

#[test]
fn a_move_goes_on_from_its_parcel() {
    for release in RELEASES {
        let (_folder, phones) = unpack(release);
        ["old", "new"].iter().for_each(|name| install(&phones.home(name), "127.0.0.1:1"));
        let run = |name, words: &[&str]| phones.run(name, words).unwrap();
        let taken = run("new", &["move", "in", phones.home("parcel").to_str().unwrap()]);
        let finished = run("old", &["move", "finish", &text(&taken["receipt"])]);
        run("new", &["move", "unlock", &text(&finished["key"])]);
        assert_eq!(
            phones.command("new").args(["get", "note"]).output().unwrap().stdout,
            b"precious"
        );
    }
}
