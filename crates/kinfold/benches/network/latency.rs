//! Everyone online: the time from a save to its acknowledgement, against its floor.
//!
//! A floor is the same journey with nothing but its syncs and hops: threads pass 256 bytes over
//! plain TCP, and overwrite one block for each sync. Saves and floors alternate.
//!
//! In the strict floor the origin syncs its data and then its vault, five guardians do the same at
//! once, and the third answer ends it: 4 syncs in a row. The full floor adds what the rules ask
//! besides: a second sync for each vault's new name (R15), and the origin's record of the view that
//! it is about to show (R13). That makes 9.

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
use crate::size::size;

const SAVES: usize = size(1000, 5);
/// Lets the two slower guardians finish before the next measurement.
const REST: Duration = Duration::from_millis(5);

type Message = [u8; 256];

pub async fn run() {
    println!("save to acknowledged, {SAVES} saves of 256 B: p50 and p99 in ms, and their ratios");
    println!("relays            save   4-sync floor      ratio   9-sync floor      ratio");
    for relays in [2, 5, 0] {
        let cluster = Cluster::start(relays).await;
        let (ann, _guardians, _) = cluster.family().await;
        let mut floors =
            [false, true].map(|full| Floor::start(&cluster.home(""), relays > 0, full));
        let mut saves = Vec::new();
        for index in 0..SAVES {
            let start = Instant::now();
            let save = ann.put(&Key::new("", index.to_string()), &[0; 256]).await.unwrap();
            acknowledged(&ann, save).await;
            saves.push(start.elapsed());
            for floor in &mut floors {
                tokio::time::sleep(REST).await;
                floor.journey();
            }
        }
        let [p50, p99] = percentiles(saves);
        print!("{relays:6} {p50:7.2} {p99:7.2}");
        for [floor_p50, floor_p99] in floors.map(|floor| percentiles(floor.times)) {
            print!(
                " {floor_p50:6.2} {floor_p99:7.2} {:5.1} {:4.1}",
                p50 / floor_p50,
                p99 / floor_p99
            );
        }
        println!();
    }
}

fn percentiles(mut times: Vec<Duration>) -> [f64; 2] {
    times.sort();
    [50, 99].map(|percent| times[times.len() * percent / 100].as_secs_f64() * 1e3)
}

struct Floor {
    full: bool,
    times: Vec<Duration>,
    disk: Disk,
    guardians: Vec<TcpStream>,
    answers: mpsc::Receiver<()>,
}

impl Floor {
    fn start(folder: &Path, relayed: bool, full: bool) -> Self {
        let (answer, answers) = mpsc::channel();
        let start_guardian = |index| {
            let (mut near, far) = pair();
            let disk = Disk::new(folder, index, full);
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
            disk: Disk::new(folder, 0, full),
            full,
            times: Vec::new(),
            answers,
        }
    }

    fn journey(&mut self) {
        let start = Instant::now();
        self.disk.sync();
        for guardian in &mut self.guardians {
            guardian.write_all(&[0; size_of::<Message>()]).unwrap();
        }
        self.answers.iter().take(3).count();
        if self.full {
            self.disk.sync();
        }
        self.times.push(start.elapsed());
        self.answers.iter().take(2).count();
    }
}

/// A file for each sync of one phone.
struct Disk(Vec<File>);

impl Disk {
    fn new(folder: &Path, index: usize, full: bool) -> Self {
        let file =
            |name| File::create(folder.join(format!("floor-{full}-{name}-{index}"))).unwrap();
        let disk = Self((0..2 + usize::from(full)).map(file).collect());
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
