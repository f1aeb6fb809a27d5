//! What a wake with news writes to flash, checkpoints included. Linux only.
//!
//! The relays keep their mailboxes in memory, so that all of the process's writes are the phone's.

use std::time::Duration;

use kinfold::Phone;

use crate::cluster::{Cluster, PATIENCE, found};
use crate::process;

const JOURNALS: usize = 30;
const ROUNDS: usize = 100;

/// The bytes written, the store's commits, the vault's writes and the CPU of each wake.
#[derive(Default)]
struct Wakes(Vec<[f64; 4]>);

pub async fn run() {
    let memory = tempfile::tempdir_in("/dev/shm").unwrap();
    let in_memory = |options: &mut kinfold::RelayOptions| {
        options.data = memory.path().join(options.data.strip_prefix("/").unwrap());
    };
    let cluster = Cluster::start_with(2, in_memory).await;
    let (mut guardians, mut owners) = (cluster.guardians().await, Vec::new());
    for index in 0..JOURNALS {
        owners.push(cluster.phone(&format!("owner-{index}")).await);
        found(&owners[index], &guardians).await;
    }
    for phone in owners.iter().chain(&guardians).chain(&owners) {
        phone.sync(PATIENCE).await.unwrap();
    }
    owners.remove(0).close().await.unwrap();
    guardians.remove(0).close().await.unwrap();

    let [mut owner, mut later, mut alone, mut among] = [(); 4].map(|()| Wakes::default());
    for round in 0..2 * ROUNDS {
        let key = format!("note {round}").as_str().into();
        let save = async |phone: &Phone| phone.put(&key, &[7; 256]).await.map(drop).unwrap();
        for phone in &owners {
            save(phone).await;
            phone.sync(PATIENCE).await.unwrap();
        }
        owner.measure(&cluster, "owner-0", save).await;
        // At first the other guardians sleep.
        if round < ROUNDS {
            alone.measure(&cluster, "guardian-0", async |_| {}).await;
            continue;
        }
        among.measure(&cluster, "guardian-0", async |_| {}).await;
        for phone in &guardians {
            phone.sync(PATIENCE).await.unwrap();
        }
        later.measure(&cluster, "owner-0", async |_| {}).await;
    }
    println!("{:40} KB, median and mean  commits  vault writes  CPU ms, with the relays'", "");
    owner.print("an owner saves 256 B");
    later.print("it learns that this is acknowledged");
    alone.print("a guardian, 1 new fact in 30 journals");
    among.print("the same, and the others' 120 receipts");
}

impl Wakes {
    async fn measure(&mut self, cluster: &Cluster, name: &str, work: impl AsyncFn(&Phone)) {
        let (bytes, cpu) = (written_bytes(), process::cpu());
        let phone = cluster.phone(name).await;
        work(&phone).await;
        assert!(phone.sync(PATIENCE).await.unwrap().caught_up);
        let counters = phone.counters().await.unwrap();
        phone.close().await.unwrap();
        let cpu: Duration = process::cpu() - cpu;
        let [commits, writes] = [counters.store_commits, counters.vault_writes].map(|it| it as f64);
        self.0.push([(written_bytes() - bytes) / 1e3, commits, writes, cpu.as_secs_f64() * 1e3]);
    }

    fn print(mut self, name: &str) {
        let count = self.0.len();
        self.0.sort_by(|one, other| one[0].total_cmp(&other[0]));
        let mean = |index: usize| self.0.iter().map(|wake| wake[index]).sum::<f64>() / count as f64;
        let (median, [kb, commits, writes, cpu_ms]) =
            (self.0[count / 2][0], [0, 1, 2, 3].map(mean));
        println!("{name:40} {median:10.0} {kb:8.0} {commits:8.2} {writes:13.2} {cpu_ms:7.1}");
    }
}

fn written_bytes() -> f64 {
    let io = std::fs::read_to_string("/proc/self/io").unwrap();
    io.lines().find_map(|line| line.strip_prefix("write_bytes: ")).unwrap().parse().unwrap()
}
