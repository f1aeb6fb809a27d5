//! Everyone online: the time from a save to its acknowledgement, against its floor.
//!
//! The floor is the same journey with nothing but what R13 demands: the origin syncs its data and
//! then its vault, five guardians do the same at once, and the third answer ends it. Threads pass
//! 256 bytes over plain TCP and overwrite one block for each sync. Saves and floor alternate.

use std::fs::File;
use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::mpsc;
use std::thread;
use std::time::{Duration, Instant};

use kinfold::Key;

use crate::cluster::{Cluster, acknowledged};

const SAVES: usize = 1000;
/// Lets the two slower guardians finish before the next measurement.
const REST: Duration = Duration::from_millis(8);

type Message = [u8; 256];

pub async fn run() {
    println!("save to acknowledged, {SAVES} saves of 256 B, ms");
    println!(
        "relays  save p50    p99  floor p50    p99  ratio p50    p99  syncs a save: owner guardian"
    );
    for relays in [2, 5, 0] {
        let cluster = Cluster::start(relays).await;
        let (ann, guardians, _) = cluster.family().await;
        let mut floor = Floor::start(&cluster.home(""), relays > 0);
        let syncs = async |phone: &kinfold::Phone| {
            let counters = phone.counters().await.unwrap();
            (counters.store_commits + counters.vault_writes) as f64 / SAVES as f64
        };
        let before = (syncs(&ann).await, syncs(&guardians[0]).await);
        let (mut saves, mut floors) = (Vec::new(), Vec::new());
        for index in 0..SAVES {
            let start = Instant::now();
            let save = ann.put(&Key::new("", index.to_string()), &[0; 256]).await.unwrap();
            acknowledged(&ann, save).await;
            saves.push(start.elapsed());
            tokio::time::sleep(REST).await;
            floors.push(floor.journey());
            tokio::time::sleep(REST).await;
        }
        let ([p50, p99], [floor_p50, floor_p99]) = (percentiles(saves), percentiles(floors));
        println!(
            "{relays:6} {p50:9.2} {p99:6.2} {floor_p50:10.2} {floor_p99:6.2} {:10.1} {:6.1} {:20.1} {:8.1}",
            p50 / floor_p50,
            p99 / floor_p99,
            syncs(&ann).await - before.0,
            syncs(&guardians[0]).await - before.1,
        );
    }
}

fn percentiles(mut times: Vec<Duration>) -> [f64; 2] {
    times.sort();
    [50, 99].map(|percent| times[times.len() * percent / 100].as_secs_f64() * 1e3)
}

struct Floor {
    disk: Disk,
    guardians: Vec<TcpStream>,
    answers: mpsc::Receiver<()>,
}

impl Floor {
    fn start(folder: &Path, relayed: bool) -> Self {
        let (answer, answers) = mpsc::channel();
        let start_guardian = |index| {
            let (mut near, far) = pair();
            let disk = Disk::new(folder, index);
            pass(&far, &far, move || disk.sync());
            if relayed {
                let (owner, relay) = pair();
                pass(&relay, &near, || {});
                pass(&near, &relay, || {});
                near = owner;
            }
            let (mut input, answer) = (near.try_clone().unwrap(), answer.clone());
            thread::spawn(move || {
                while input.read_exact(&mut [0; size_of::<Message>()]).is_ok() {
                    answer.send(()).ok();
                }
            });
            near
        };
        Self {
            guardians: (1..=5).map(start_guardian).collect(),
            disk: Disk::new(folder, 0),
            answers,
        }
    }

    fn journey(&mut self) -> Duration {
        let start = Instant::now();
        self.disk.sync();
        for guardian in &mut self.guardians {
            guardian.write_all(&[0; size_of::<Message>()]).unwrap();
        }
        self.answers.iter().take(3).count();
        let elapsed = start.elapsed();
        self.answers.iter().take(2).count();
        elapsed
    }
}

/// A data file and a vault file.
struct Disk([File; 2]);

impl Disk {
    fn new(folder: &Path, index: usize) -> Self {
        let file = |name| File::create(folder.join(format!("floor-{name}-{index}"))).unwrap();
        let disk = Self(["data", "vault"].map(file));
        disk.sync();
        disk
    }

    fn sync(&self) {
        for file in &self.0 {
            file.write_all_at(&[1; 4096], 0).unwrap();
            file.sync_data().unwrap();
        }
    }
}

fn pair() -> (TcpStream, TcpStream) {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let near = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
    let far = listener.accept().unwrap().0;
    near.set_nodelay(true).and(far.set_nodelay(true)).unwrap();
    (near, far)
}

/// Passes each message on after doing `work`.
fn pass(from: &TcpStream, to: &TcpStream, work: impl Fn() + Send + 'static) {
    let (mut from, mut to) = (from.try_clone().unwrap(), to.try_clone().unwrap());
    thread::spawn(move || {
        let mut message: Message = [0; _];
        while from.read_exact(&mut message).is_ok() {
            work();
            to.write_all(&message).unwrap();
        }
    });
}
