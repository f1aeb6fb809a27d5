//! What each kind of wake has cost the relays and the phones.

use std::array::from_fn;
use std::time::Duration;

use nix::time::clock_getcpuclockid;
use nix::unistd::Pid;

use crate::people::{DEVICES, GUARDIANS, WAKES};

/// The first four are of all relays together.
const METERS: [&str; 6] = ["relay ms", "written KB", "reads", "read KB", "phone ms", "flash KB"];

#[derive(Clone, Copy)]
pub enum Kind {
    Device,
    Guardian,
    Returning,
}

pub struct Costs {
    relays: Vec<u32>,
    /// By kind: how many wakes, and the sum of each meter.
    sums: [(usize, [f64; METERS.len()]); 3],
}

impl Costs {
    pub fn new(relays: Vec<u32>) -> Self {
        Self { relays, sums: Default::default() }
    }

    /// Charges all that is used during `work` to `count` wakes.
    pub async fn charge(&mut self, kind: Kind, count: usize, work: impl Future<Output = ()>) {
        let before = self.read();
        work.await;
        let after = self.read();
        let (wakes, sums) = &mut self.sums[kind as usize];
        (*wakes, *sums) = (*wakes + count, from_fn(|at| sums[at] + after[at] - before[at]));
    }

    pub fn print(&self, age_days: u32, wards: usize) {
        let [device, guardian, returning] =
            self.sums.map(|(wakes, sums)| sums.map(|sum| sum / wakes as f64));
        let guardians = GUARDIANS as f64 / wards as f64;
        let day = from_fn(|at| {
            f64::from(WAKES) * (DEVICES as f64 * device[at] + guardians * guardian[at])
        });
        println!("{:20}{}", "", String::from_iter(METERS.map(|name| format!("{name:>12}"))));
        for (name, meters) in [
            ("a device's wake", device),
            ("a guardian's wake", guardian),
            ("a returning guardian", returning),
            ("a person's day", day),
        ] {
            println!("{name:20}{}", String::from_iter(meters.map(|it| format!("{it:12.2}"))));
        }
        println!(
            "age_days={age_days} day_ms={:.2} written_mb={:.3} read_mb={:.3} returning_ms={:.2} guardian_ms={:.2} phones_ms={:.1}",
            day[0],
            day[1] / 1e3,
            day[3] / 1e3,
            returning[0],
            guardian[0],
            day[4],
        );
    }

    fn read(&self) -> [f64; METERS.len()] {
        let (relays, phones) =
            (Vec::from_iter(self.relays.iter().copied().map(used)), used(std::process::id()));
        let sum = |at: usize| relays.iter().map(|it| it[at]).sum();
        [sum(0), sum(1), sum(2), sum(3), phones[0], phones[1]]
    }
}

/// A process's CPU ms, the KB that it has sent to the disk, and its reads of files with their KB.
fn used(process: u32) -> [f64; 4] {
    let clock = clock_getcpuclockid(Pid::from_raw(process as i32)).unwrap();
    let counts = std::fs::read_to_string(format!("/proc/{process}/io")).unwrap();
    let count = |name| counts.lines().find_map(|it| it.strip_prefix(name)?.parse::<f64>().ok());
    [
        Duration::from(clock.now().unwrap()).as_secs_f64() * 1e3,
        count("write_bytes: ").unwrap() / 1e3,
        count("syscr: ").unwrap(),
        count("rchar: ").unwrap() / 1e3,
    ]
}
