//! A service whose S3 server hangs or loses an object, and whose relays die between an object and its head.

#[path = "../../../kinfold/tests/sockets/bucket/story.rs"]
mod story;

use std::fs;
use std::process::{Child, Command};

use kinfold::{BucketOptions, Import, JournalId, Relay, RelayOptions};
use kinfold_fleet::sites::{Plan, Server, State};

use self::story::{Family, Folder, Hands, Objects, folder_of};
use crate::cluster::Cluster;
use crate::crowd::Crowd;
use crate::support::{PROGRAM, Rig, output, until};

/// Leaves out the crowd's rows.
const OF_FAMILY: &str = "WHERE substr(name, 1, 32) IN (TABLE family)";

/// Where SeaweedFS's own file server shows a folder.
fn folder_url(rig: &Rig, folder: &str) -> String {
    let (s3, key) = (rig.layout().bucket, rig.contact().unwrap().key);
    format!("http://{}:{}/buckets/kinfold/{key}/{folder}/", s3.ip(), s3.port() + 2)
}

fn http() -> ureq::Agent {
    ureq::Agent::config_builder().proxy(None).http_status_as_error(false).build().into()
}

impl Hands for Rig {
    fn files(&self, folder: &str) -> Objects {
        let listing = http().get(folder_url(self, folder)).header("Accept", "application/json");
        let listing = listing.call().unwrap().body_mut().read_to_vec().unwrap();
        let listing: serde_json::Value = serde_json::from_slice(&listing).unwrap_or_default();
        let sized = |it: &serde_json::Value| {
            Some((it["FullPath"].as_str()?.rsplit('/').next()?.into(), it["FileSize"].as_u64()?))
        };
        listing["Entries"].as_array().into_iter().flatten().map(|it| sized(it).unwrap()).collect()
    }

    async fn held_bytes(&self) -> u64 {
        let sql = format!("SELECT sum(held_bytes) FROM kinfold.heads {OF_FAMILY}");
        self.sql(0, &sql).unwrap().parse().unwrap()
    }

    fn lose(&self, journal: JournalId, object: &str) {
        assert!(
            http()
                .delete(folder_url(self, &folder_of(journal)) + object)
                .call()
                .unwrap()
                .status()
                .is_success()
        );
    }

    fn set_reachable(&self, is_reachable: bool) {
        self.set(&[Server::Bucket], if is_reachable { State::Up } else { State::Silent }).unwrap();
    }
}

#[test]
#[ignore = "needs ./test-service"]
fn a_service_outlasts_a_crash_after_a_write_a_bucket_that_hangs_and_a_lost_object() {
    let rig = Rig::start(Plan::new(1, 3));
    wrong_settings_are_named(&rig);
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let mut cluster = runtime.block_on(Cluster::start(0));
    cluster.contacts = vec![rig.contact().unwrap()];
    let family = runtime.block_on(Family::found(&cluster));
    rig.sql(0, "CREATE TABLE family AS SELECT name FROM kinfold.heads").unwrap();
    let crowd = Crowd::start(&rig.dir.path().join("crowd"), rig.contact().unwrap());
    runtime.block_on(async {
        // The swap that names an object is the first to delete a leaf.
        refuse(&rig, "DELETE ON kinfold.leaves");
        family.upload(0, 200_000).await;
        let written = || Some(rig.objects(family.journal)).filter(|it| !it.is_empty());
        let stray = until("an object", written);
        rig.set(&rig.servers(|it| matches!(it, Server::Relay(_))), State::Down).unwrap();
        rig.sql(0, "DROP FUNCTION refuse CASCADE").unwrap();
        rig.set_relays(3).unwrap();
        until("another in its place", || {
            written().filter(|it| it.len() == 1 && stray.keys().all(|name| !it.contains_key(name)))
        });
        story::await_move(&rig).await;
        family.catch_up(5, &[]).await;

        family.outlast_an_outage_and_a_loss(&rig).await;
        let sql = format!("SELECT count(*) < 4 FROM kinfold.leaves {OF_FAMILY}");
        until("the photos to leave the cell", || (rig.sql(0, &sql).unwrap() == "t").then_some(()));
        family.delete(&cluster, &rig).await;
    });
    crowd.finish(rig.dir.path());
}

#[test]
#[ignore = "needs ./test-service"]
fn a_bucket_that_keeps_versions_is_given_no_value() {
    let rig = Rig::start(Plan::new(1, 1));
    let (s3, script) = (rig.layout().bucket, rig.dir.path().join("versioning"));
    fs::write(&script, "s3.bucket.versioning -name kinfold -enable\n").unwrap();
    let master = format!("-master={}:{}.{}", s3.ip(), s3.port() + 4, s3.port() + 5);
    let said = output(
        Command::new("weed").args(["shell", &master]).stdin(fs::File::open(script).unwrap()),
    );
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let mut cluster = Cluster::start(0).await;
        cluster.contacts = vec![rig.contact().unwrap()];
        let family = Family::found(&cluster).await;
        family.upload(0, 1_000_000).await;
        until("the refusal", || {
            assert!(rig.objects(family.journal).is_empty(), "{said}");
            let log = fs::read_to_string(rig.folder(Server::Relay(0)).join("log")).unwrap();
            log.contains("Turn its versioning off").then_some(())
        });
        assert_eq!(rig.total("bucket_up"), 0);
        family.catch_up(1, &[]).await;
    });
}

#[test]
#[ignore = "needs ./test-service"]
fn only_the_first_relay_of_a_service_marks_a_bucket() {
    let rig = Rig::start(Plan::new(1, 1));
    let mut options = RelayOptions::load(&rig.relay_settings(0).unwrap()).unwrap();
    let unmounted = rig.dir.path().join("unmounted");
    options.bucket = Some(BucketOptions { folder: Some(unmounted.clone()), ..Default::default() });
    (options.listen, options.metrics) = (([127, 0, 0, 1], 0).into(), None);
    let (started, old) = tokio::runtime::Runtime::new().unwrap().block_on(async {
        let old = Cluster::start(1).await;
        old.relays[0].close().await.unwrap();
        (Relay::start(options.clone()).await.map(drop), old)
    });
    let import =
        Import { from: old.relay_options(0), relays: old.contacts.clone(), is_final_copy: None };
    for outcome in [started, import.run(&options, |_, _| {}).map(drop)] {
        assert!(
            outcome.as_ref().is_err_and(|it| it.to_string().contains("no marker")),
            "{outcome:?}"
        );
    }
    assert_eq!(fs::read_dir(unmounted).unwrap().count(), 0);
}

fn wrong_settings_are_named(rig: &Rig) {
    let (sound, folder) = (rig.relay_settings(0).unwrap(), rig.folder(Server::Relay(0)));
    fs::write(folder.join("wrong"), "AWS_ACCESS_KEY_ID=kinfold\nAWS_SECRET_ACCESS_KEY=hunter2")
        .unwrap();
    let untrusted = rig.layout().etcd_clients(0);
    for (setting, value, cause) in [
        ("credentials_file", "wrong".into(), "Check the access key"),
        ("url", format!("http://{}/another", rig.layout().bucket), "/another: it answers 40"),
        ("url", format!("https://{untrusted}/kinfold"), "Check `url` and `ca_file`"),
    ] {
        let mut settings: toml::Table = fs::read_to_string(&sound).unwrap().parse().unwrap();
        settings["bucket"][setting] = toml::Value::String(value);
        settings.remove("metrics");
        fs::write(folder.join("wrong.toml"), settings.to_string()).unwrap();
        let mut relay = Command::new(PROGRAM);
        relay.args(["relay", "--listen=127.0.0.1:0", "--until-stdin-ends", "--config=wrong.toml"]);
        let output = relay.env("KINFOLD_LOG", "debug").current_dir(&folder).output().unwrap();
        let said = String::from_utf8_lossy(&output.stderr);
        assert!(
            !output.status.success() && said.contains(cause) && !said.contains("hunter2"),
            "{said}"
        );
    }
}

/// Fails each commit that would make this change to a row, until the function `refuse` is dropped.
pub fn refuse(rig: &Rig, change: &str) {
    let sql = format!(
        "CREATE FUNCTION refuse() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RAISE lock_not_available; END';
         CREATE TRIGGER refuse BEFORE {change} FOR EACH ROW EXECUTE FUNCTION refuse()"
    );
    rig.sql(0, &sql).unwrap();
}

/// A second real server, which shares no code with SeaweedFS. It ends with this value.
struct Rclone(Child);

impl Drop for Rclone {
    fn drop(&mut self) {
        self.0.kill().and_then(|()| self.0.wait()).ok();
    }
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs ./test-service"]
async fn photos_go_through_rclone_and_outlast_an_outage_and_a_loss() {
    let mut cluster = Cluster::start(0).await;
    let [served, keys, log] = ["served", "keys", "rclone.log"].map(|it| cluster.home(it));
    fs::create_dir_all(served.join("photos")).unwrap();
    fs::write(&keys, "AWS_ACCESS_KEY_ID=relay\nAWS_SECRET_ACCESS_KEY=secret").unwrap();
    let mut rclone = Command::new("rclone");
    rclone.args(["serve", "s3", "--addr=127.0.0.1:0", "--auth-key=relay,secret", "--config="]);
    // The test changes the folder behind its back.
    rclone.arg("--dir-cache-time=0").arg(&served).stderr(fs::File::create(&log).unwrap());
    let _rclone = Rclone(rclone.spawn().unwrap());
    let address = until("rclone to listen", || {
        let said = fs::read_to_string(&log).unwrap();
        Some(said.split_once("http://")?.1.split_once('/')?.0.to_owned())
    });
    let bucket = BucketOptions {
        url: Some(format!("http://{address}/photos")),
        credentials_file: Some(keys),
        ..BucketOptions::default()
    };
    let options = RelayOptions { bucket: Some(bucket), ..cluster.relay_options(0) };
    let folder = Folder(served.join("photos"), Relay::start(options).await.unwrap());
    cluster.contacts = vec![folder.1.contact()];

    let family = Family::found(&cluster).await;
    family.outlast_an_outage_and_a_loss(&folder).await;
    family.delete(&cluster, &folder).await;
    folder.1.close().await.unwrap();
}
