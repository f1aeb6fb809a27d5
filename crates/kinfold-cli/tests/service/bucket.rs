//! Relays on real S3 servers, which hang, die or lose objects.

#[path = "../../../kinfold/tests/sockets/bucket/story.rs"]
mod story;

use std::fs;
use std::net::{SocketAddr, TcpListener};
use std::process::{Child, Command};
use std::sync::Arc;

use kinfold::{BucketOptions, JournalId, Relay, RelayOptions};
use kinfold_cli::cluster::GUARDIANS;
use kinfold_fleet::sites::{Plan, Server, State};
use tokio_rustls::rustls::{ServerConfig, ServerConnection, crypto};

use self::story::{Family, Folder, Hands, Objects, folder_of};
use crate::cluster::Cluster;
use crate::drill::Drill;
use crate::support::{PROGRAM, Rig, output, until};
use crate::witness::{PHOTO_BYTES, Witness};

fn cell() -> Rig {
    Rig::start(Plan { bucket: true, ..Plan::of_twins(1, 3) })
}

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
        self.total("held_bytes")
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
#[ignore = "needs ./test-buckets"]
fn a_cell_outlasts_the_loss_of_all_objects_and_erases_those_of_a_deleted_identity() {
    let rig = cell();
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let mut cluster = Cluster::start(0).await;
        cluster.contacts = vec![rig.contact().unwrap()];
        let family = Family::found(&cluster).await;
        family.upload(0, PHOTO_BYTES as usize).await;
        story::await_move(&rig).await;
        let lost = rig.objects(family.journal);
        // Chunks that came too slowly went through the disks, and each twin has then hauled its own.
        assert!((PHOTO_BYTES..4 * PHOTO_BYTES).contains(&lost.values().sum()), "{lost:?}");
        lost.keys().for_each(|object| rig.lose(family.journal, object));
        family.catch_up(1, &[0]).await;
        story::await_move(&rig).await;
        assert!(rig.objects(family.journal).values().sum::<u64>() >= PHOTO_BYTES);
        family.delete(&cluster, &rig).await;
    });
}

#[test]
#[ignore = "needs ./test-buckets"]
fn a_photo_goes_up_once_and_notes_go_on_while_the_bucket_fails() {
    let rig = cell();
    let (mut drill, mut witness) = (Drill::start(&rig), Witness::through(&rig, &[0, 1, 2]));
    let sent_bytes = witness.upload("photo", PHOTO_BYTES);
    assert!((PHOTO_BYTES..PHOTO_BYTES * 11 / 10).contains(&sent_bytes), "{sent_bytes} went up");
    for guardian in GUARDIANS {
        let wake = witness.wake(guardian);
        assert!(wake["caught_up"] == true && wake["traffic"]["connections"] == 1, "{wake}");
        assert!(wake["traffic"]["sent_bytes"].as_u64().unwrap() < PHOTO_BYTES / 10, "{wake}");
    }
    for state in [State::Silent, State::Down] {
        drill.survive(&format!("the bucket is {state:?}"), |crowd| {
            rig.set(&[Server::Bucket], state).unwrap();
            crowd.save_photos();
            crowd.await_notes_and_votes();
            crowd.await_notes_and_votes();
            rig.set(&[Server::Bucket], State::Up).unwrap();
        });
    }
    drill.finish();
}

#[test]
#[ignore = "needs ./test-buckets"]
fn a_bucket_that_keeps_versions_is_given_no_value() {
    let rig = cell();
    let (s3, script) = (rig.layout().bucket, rig.dir.path().join("versioning"));
    fs::write(&script, "s3.bucket.versioning -name kinfold -enable\n").unwrap();
    let master = format!("-master={}:{}.{}", s3.ip(), s3.port() + 4, s3.port() + 5);
    let said = output(
        Command::new("weed").args(["shell", &master]).stdin(fs::File::open(script).unwrap()),
    );
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let mut cluster = Cluster::start(0).await;
        cluster.contacts = vec![rig.contact_through(&[0]).unwrap()];
        let family = Family::found(&cluster).await;
        family.upload(0, 1_000_000).await;
        until("the refusal", || {
            assert!(rig.objects(family.journal).is_empty(), "{said}");
            let log = fs::read_to_string(rig.folder(Server::Relay(0)).join("log")).unwrap();
            log.contains("Turn its versioning off").then_some(())
        });
        assert!(rig.ask_relay(0, "metrics").unwrap().contains("kinfold_bucket_up 0"));
        family.catch_up(1, &[]).await;
    });
}

#[test]
#[ignore = "needs ./test-buckets"]
fn a_twin_names_a_wrong_bucket_and_marks_none() {
    let rig = cell();
    Witness::through(&rig, &[0]).upload("photo", PHOTO_BYTES);
    rig.stop_relay(0).unwrap();
    let mut options = RelayOptions::load(&rig.relay_settings(0)).unwrap();
    let unmounted = rig.dir.path().join("unmounted");
    options.bucket = Some(BucketOptions { folder: Some(unmounted.clone()), ..Default::default() });
    let started = tokio::runtime::Runtime::new().unwrap().block_on(Relay::start(options)).map(drop);
    assert!(started.as_ref().is_err_and(|it| it.to_string().contains("no marker")), "{started:?}");
    assert_eq!(fs::read_dir(unmounted).unwrap().count(), 0);

    let (sound, folder) = (rig.relay_settings(0), rig.folder(Server::Relay(0)));
    fs::write(folder.join("wrong"), "AWS_ACCESS_KEY_ID=kinfold\nAWS_SECRET_ACCESS_KEY=hunter2")
        .unwrap();
    let untrusted = serve_untrusted_tls();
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

/// Shows each caller a certificate that no authority has signed.
#[expect(deprecated, reason = "the relay uses this provider too")]
fn serve_untrusted_tls() -> SocketAddr {
    let made = rcgen::generate_simple_self_signed(["127.0.0.1".into()]).unwrap();
    let config = ServerConfig::builder_with_provider(crypto::ring::default_provider().into());
    let config = config.with_safe_default_protocol_versions().unwrap().with_no_client_auth();
    let config = config.with_single_cert(vec![made.cert.into()], made.signing_key.into());
    let (config, listener) = (Arc::new(config.unwrap()), TcpListener::bind("127.0.0.1:0").unwrap());
    let address = listener.local_addr().unwrap();
    std::thread::spawn(move || {
        for mut caller in listener.incoming().flatten() {
            ServerConnection::new(config.clone()).unwrap().complete_io(&mut caller).ok();
        }
    });
    address
}

/// A second real server, which shares no code with SeaweedFS. It ends with this value.
struct Rclone(Child);

impl Drop for Rclone {
    fn drop(&mut self) {
        self.0.kill().and_then(|()| self.0.wait()).ok();
    }
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs ./test-buckets"]
async fn photos_go_through_rclone_and_outlast_an_outage_and_a_loss() {
    let mut cluster = Cluster::start(0).await;
    let [served, keys, log] = ["served", "keys", "rclone.log"].map(|it| cluster.home(it));
    fs::create_dir_all(served.join("photos")).unwrap();
    fs::write(&keys, "AWS_ACCESS_KEY_ID=relay\nAWS_SECRET_ACCESS_KEY=secret").unwrap();
    let mut rclone = Command::new("rclone");
    rclone.args(["serve", "s3", "--addr=127.0.0.1:0", "--auth-key=relay,secret", "--config="]);
    // The test changes the folder behind its back. With 0, its cache is cleaned without a pause, and requests starve.
    rclone.arg("--dir-cache-time=10ms").arg(&served).stderr(fs::File::create(&log).unwrap());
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
