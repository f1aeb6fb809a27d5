//! A relay that keeps large values in a folder, and one whose settings for S3 are wrong.

mod story;

use std::fs;
use std::io::{BufRead, BufReader, Write};
use std::net::TcpListener;

use kinfold::{BucketOptions, Relay, RelayOptions};

use self::story::{Family, Folder, folder_of};
use crate::cluster::*;

#[tokio::test(flavor = "multi_thread")]
async fn a_relay_that_is_given_a_folder_outlasts_its_outage_and_a_loss_and_empties_it_at_a_deletion()
 {
    let cluster = Cluster::start(1).await;
    let family = Family::found(&cluster).await;
    cluster.relays[0].close().await.unwrap();

    let bucket = BucketOptions { folder: Some(cluster.home("bucket")), ..BucketOptions::default() };
    let options = RelayOptions { bucket: Some(bucket), ..cluster.relay_options(0) };
    let error = Relay::start(options.clone()).await.err().unwrap().to_string();
    assert!(error.contains("--mark-bucket"), "{error}");
    tokio::task::block_in_place(|| options.mark_bucket()).unwrap();
    let folder = Folder(cluster.home("bucket"), Relay::start(options).await.unwrap());

    family.outlast_an_outage_and_a_loss(&folder).await;
    let half_written = folder.path(&folder_of(family.journal)).join("0123456789abcdef#1");
    fs::write(&half_written, "left by a crash").unwrap();
    family.delete(&cluster, &folder).await;
    assert!(!half_written.exists());
    folder.1.close().await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_wrong_setting_for_s3_is_named_and_no_secret_is() {
    let (cluster, server) = (Cluster::start(0).await, TcpListener::bind("127.0.0.1:0").unwrap());
    let (url, file) =
        (format!("http://{}/photos", server.local_addr().unwrap()), cluster.home("keys"));
    let bucket = BucketOptions {
        url: Some(url),
        credentials_file: Some(file.clone()),
        ..BucketOptions::default()
    };
    let options = RelayOptions { bucket: Some(bucket), ..cluster.relay_options(0) };
    let assert_names = async |cause: &str| {
        let error = Relay::start(options.clone()).await.err().unwrap().to_string();
        assert!(error.contains(cause) && !error.contains("hunter2"), "{error}");
    };
    fs::write(&file, "AWS_SECRET_ACCESS_KEY=hunter2\nAWS_SESSION_TOKEN=hunter2\n").unwrap();
    assert_names("must set AWS_ACCESS_KEY_ID").await;
    fs::write(&file, fs::read_to_string(&file).unwrap() + "AWS_ACCESS_KEY_ID=id").unwrap();
    // As S3 does, it repeats the request's headers.
    let refuses = std::thread::spawn(move || {
        let stream = server.accept().unwrap().0;
        let lines = BufReader::new(&stream).lines().map(Result::unwrap);
        let request = String::from_iter(lines.take_while(|line| !line.is_empty()));
        assert!(request.contains("hunter2"));
        write!(&stream, "HTTP/1.0 403 Forbidden\r\n\r\n<Code>SignatureDoesNotMatch</Code>{request}")
    });
    assert_names("SignatureDoesNotMatch. Check the access key").await;
    refuses.join().unwrap().unwrap();
    assert_names("out of reach").await;
}
