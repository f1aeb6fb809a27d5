//! A relay's pushes, against a push service on loopback and a command.

use std::io::{BufRead, BufReader, Read, Write};
use std::net::{Ipv4Addr, TcpListener};
use std::sync::{Arc, Mutex};

use kinfold::{Phone, UrgentMail};
use serde_json::Value;

use crate::cluster::{Cluster, eventually, found, save};
use crate::relays::get;

/// Each request's headers and body.
type Requests = Arc<Mutex<Vec<(String, Value)>>>;

/// A service that answers with these statuses in turn, and then reads on and never answers.
fn service(statuses: &'static [u16]) -> (String, Requests) {
    let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).unwrap();
    let (url, requests) =
        (format!("http://{}/wake", listener.local_addr().unwrap()), Requests::default());
    let (log, mut unanswered) = (requests.clone(), Vec::new());
    std::thread::spawn(move || {
        for (index, stream) in listener.incoming().enumerate() {
            let (mut stream, mut head) = (BufReader::new(stream.unwrap()), String::new());
            while stream.read_line(&mut head).unwrap() > 2 {}
            let length = head.lines().find_map(|line| line.strip_prefix("content-length: "));
            let mut body = vec![0; length.unwrap().parse().unwrap()];
            stream.read_exact(&mut body).unwrap();
            log.lock().unwrap().push((head, serde_json::from_slice(&body).unwrap()));
            match statuses.get(index) {
                Some(status) => write!(
                    stream.get_mut(),
                    "HTTP/1.1 {status} -\r\nconnection: close\r\ncontent-length: 0\r\n\r\n"
                )
                .unwrap(),
                None => unanswered.push(stream),
            }
        }
    });
    (url, requests)
}

/// An owner that is online, and guardians that have never been.
async fn waiting_save(mail: UrgentMail) -> (Cluster, Phone, Vec<Phone>) {
    let cluster = Cluster::start_with(1, |options| {
        options.urgent_mail = Some(mail.clone());
        options.metrics = Some((Ipv4Addr::LOCALHOST, 0).into());
    })
    .await;
    let (ann, guardians) = (cluster.phone("ann").await, cluster.guardians().await);
    for guardian in &guardians {
        guardian.disconnect().await.unwrap();
    }
    found(&ann, &guardians).await;
    ann.put(&"note".into(), b"hello").await.unwrap();
    ann.connect().await.unwrap();
    (cluster, ann, guardians)
}

#[tokio::test]
async fn a_batch_is_posted_with_its_token_and_again_under_the_same_id() {
    let (url, requests) = service(&[503, 200, 200, 200]);
    let token = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&token, "\u{feff}opensesame\r\n").unwrap();
    let mail = UrgentMail {
        url: Some(url),
        token_file: Some(token.path().into()),
        ..UrgentMail::default()
    };
    let (_cluster, _ann, guardians) = waiting_save(mail).await;
    // A batch is whatever waits when the sender is free, so the three may come in several.
    let taken = async || {
        let requests = requests.lock().unwrap();
        let batches = requests.iter().skip(1).flat_map(|(_, body)| body["pushes"].as_array());
        Some(Vec::from_iter(batches.flatten().cloned())).filter(|pushes| pushes.len() >= 3)
    };
    let pushes = eventually("three pushes", taken).await;
    let [(head, first), (_, second)] = requests.lock().unwrap().first_chunk().cloned().unwrap();
    assert!(head.starts_with("POST /wake ") && head.contains("Bearer opensesame\r\n"), "{head}");
    assert_eq!(first, second);
    let is_guardian =
        |push: &Value| guardians.iter().any(|it| push["phone"] == it.key().to_string());
    assert_eq!(pushes.len(), 3);
    assert!(
        pushes.iter().all(|push| is_guardian(push) && push["reason"] == "receipt"),
        "{pushes:?}"
    );
}

#[tokio::test]
async fn a_new_token_is_used_without_a_restart() {
    let (url, requests) = service(&[503; 9]);
    let token = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&token, "first").unwrap();
    let token_file = Some(token.path().into());
    let _running =
        waiting_save(UrgentMail { url: Some(url), token_file, ..UrgentMail::default() }).await;
    std::fs::write(&token, "second").unwrap();
    let has_it = |(head, _): &(String, Value)| head.contains("Bearer second\r\n");
    eventually("the new token", async || requests.lock().unwrap().pop().filter(has_it)).await;
}

#[tokio::test]
async fn a_service_that_hangs_holds_up_neither_saves_nor_the_relays_end() {
    let (url, requests) = service(&[]);
    let (cluster, ann, guardians) =
        waiting_save(UrgentMail { url: Some(url), ..UrgentMail::default() }).await;
    eventually("a request", async || requests.lock().unwrap().pop()).await;
    for guardian in &guardians {
        guardian.connect().await.unwrap();
    }
    save(&ann, "later", b"two").await;
    cluster.relays[0].close().await.unwrap();
}

#[tokio::test]
async fn the_command_runs_once_for_each_push() {
    let log = tempfile::NamedTempFile::new().unwrap();
    let command = ["sh", "-c", r#"echo "$1" >> "$0""#, log.path().to_str().unwrap()];
    let mail = UrgentMail { command: command.map(String::from).into(), ..UrgentMail::default() };
    let (_cluster, _ann, guardians) = waiting_save(mail).await;
    let three =
        async || std::fs::read_to_string(&log).ok().filter(|text| text.lines().count() >= 3);
    let logged = eventually("three runs", three).await;
    assert_eq!(guardians.iter().filter(|it| logged.contains(&it.key().to_string())).count(), 3);
}

#[tokio::test]
async fn a_push_that_takes_two_ways_is_not_counted_as_delivered_if_one_fails() {
    let (url, _requests) = service(&[400; 64]);
    let mail = UrgentMail { url: Some(url), command: vec!["true".into()], ..UrgentMail::default() };
    let (cluster, _ann, _guardians) = waiting_save(mail).await;
    let delivered = eventually("the pushes to end", async || {
        let page = get(cluster.relays[0].metrics_address().unwrap(), "/metrics").await;
        let [planned, delivered, dropped] = ["planned", "delivered", "dropped"].map(|name| {
            let name = format!("kinfold_pushes_{name}_total ");
            page.lines().find_map(|it| it.strip_prefix(&name)?.parse::<u32>().ok()).unwrap()
        });
        (dropped >= 3 && delivered + dropped >= planned).then_some(delivered)
    });
    assert_eq!(delivered.await, 0);
}
