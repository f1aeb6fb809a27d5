//! Long journals over TLS on loopback, with real crypto and fsyncs.
//!
//!     cargo bench -p kinfold --bench history [-- catch-up [FACTS] | uneven | single-saves | keys | guardian FRIENDS]

#![allow(clippy::unwrap_used)]

mod catch_up;
#[allow(dead_code)]
#[path = "../../tests/sockets/cluster.rs"]
mod cluster;
mod guardian;
mod keys;
mod process;
#[path = "../size/mod.rs"]
mod size;

use std::time::Duration;

use kinfold::crypto::Rng;
use kinfold::{Key, Phone, SyncReport};
use tokio::runtime::Builder;

use self::size::size;

const FACTS: usize = size(100_000, 3000);

fn main() {
    let arguments: Vec<_> = std::env::args().skip(1).filter(|word| word != "--bench").collect();
    let arguments: Vec<_> = arguments.iter().map(String::as_str).collect();
    let pool = || Builder::new_multi_thread().worker_threads(4).enable_all().build().unwrap();
    match arguments[..] {
        [] | ["catch-up"] => pool().block_on(catch_up::run(FACTS, 2000, random_key)),
        ["catch-up", facts] => {
            pool().block_on(catch_up::run(facts.parse().unwrap(), 2000, random_key))
        }
        ["uneven"] => pool().block_on(catch_up::run(FACTS, 2000, keys::uneven_key)),
        ["single-saves"] => pool().block_on(catch_up::run(size(20_000, 50), 1, random_key)),
        ["keys"] => keys::run(),
        ["guardian", friends] => pool().block_on(guardian::run(friends.parse().unwrap())),
        [process::COMMAND, home, relay] => {
            let runtime = Builder::new_current_thread().enable_all().build().unwrap();
            runtime.block_on(process::run(home, relay));
        }
        _ => eprintln!(
            "the arguments are: catch-up [FACTS] | uneven | single-saves | keys | guardian FRIENDS"
        ),
    }
}

/// Names in no order, which is the harder case for a device's index.
fn random_key(rng: &mut Rng) -> Key {
    Key::new("", format!("note/{:016x}", rng.u64()))
}

/// One wake that lasts until nothing is left to do.
async fn wake(phone: &Phone) -> SyncReport {
    let report = phone.sync(Duration::from_secs(3600)).await.unwrap();
    assert!(report.idle && report.caught_up, "{report:?}");
    report
}

fn median<T: Ord>(values: impl IntoIterator<Item = T>) -> T {
    let mut values: Vec<_> = values.into_iter().collect();
    values.sort();
    values.swap_remove(values.len() / 2)
}
