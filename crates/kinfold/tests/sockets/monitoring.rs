//! The metrics that a relay serves, against all that names them.

use std::collections::BTreeSet;

use kinfold::{Relay, RelayOptions};

use crate::cells::service::Service;
use crate::cluster::Cluster;
use crate::relays::get;

const ALERTS: &str = include_str!("../../../../packaging/monitoring/alerts.yml");
const ALERT_TESTS: &str = include_str!("../../../../packaging/monitoring/alerts.test.yml");
const DASHBOARD: &str = include_str!("../../../../packaging/monitoring/dashboard.json");
const MANUAL: &str = include_str!("../../../../docs/monitoring.md");
const RELEASED: &str = include_str!("monitoring/0.7.0.txt");

/// Those of a relay with a bucket and pushes, and of a twin.
async fn all_metrics() -> String {
    let cluster = Cluster::start(0).await;
    let (path, rest) =
        (cluster.home("relay.toml"), "bucket.folder = '.'\nurgent_mail.command = ['true']");
    std::fs::write(&path, format!("listen = '127.0.0.1:0'\nmetrics = '127.0.0.1:0'\n{rest}"))
        .unwrap();
    let relay = Relay::start(RelayOptions::load(&path).unwrap()).await.unwrap();
    let all = get(relay.metrics_address().unwrap(), "/metrics").await;
    relay.close().await.unwrap();
    let service = Service::start(1, 3).await;
    all + &get(service.metrics(0), "/metrics").await
}

fn words<'a>(text: &'a str, prefix: &str) -> BTreeSet<&'a str> {
    let words = text.split(|it: char| !it.is_ascii_alphanumeric() && it != '_');
    words.filter(|word| word.starts_with(prefix) && *word != prefix).collect()
}

#[tokio::test]
async fn every_metric_that_is_named_or_was_released_is_served() {
    let metrics = all_metrics().await;
    let samples = metrics.lines().filter_map(|line| line.split([' ', '{']).next());
    let served = BTreeSet::from_iter(samples);
    for named in [ALERTS, DASHBOARD].map(|text| words(text, "kinfold_")) {
        assert!(named.len() > 10 && named.is_subset(&served), "{:?}", &named - &served);
    }
    assert_eq!(&words(MANUAL, "kinfold_") - &words(&metrics, "kinfold_"), [].into());
    assert_eq!(RELEASED.lines().find(|line| !metrics.contains(line)), None);
}

#[test]
fn every_alert_has_a_test_and_advice() {
    for text in [ALERT_TESTS, MANUAL] {
        assert_eq!(words(text, "Kinfold"), words(ALERTS, "Kinfold"));
    }
}
