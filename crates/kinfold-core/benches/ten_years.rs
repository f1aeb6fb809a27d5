//! Ten years of one identity on the production core, with one line of CSV for each year.
//!
//! `cargo bench -p kinfold-core --bench ten_years [-- YEARS [NEWCOMERS]] [one-device]`. A machine's
//! speed drifts, so the last line is a second identity's first year, which took turns with the last
//! year day by day. `tools/plot_years.py` draws the lines.

#![allow(clippy::unwrap_used)]

#[path = "../tests/node/life.rs"]
mod life;
#[path = "../../kinfold/benches/size/mod.rs"]
mod size;
#[allow(dead_code)]
#[path = "../tests/node/world.rs"]
mod world;

use kinfold_core::limits::Limits;

use self::life::{Costs, Figures, Life, Workload};
use self::size::size;

fn main() {
    let mut numbers = std::env::args().filter_map(|argument| argument.parse().ok());
    let years = numbers.next().unwrap_or(size(10, 1));
    let workload = Workload {
        live_bytes: size(50_000_000, 5_000_000),
        large_bytes: 1_000_000,
        small_bytes: 500,
        saves_a_wake: 10,
        wakes_a_day: 4,
        newcomers: numbers.next().unwrap_or(1),
        quota_bytes: Limits::phone().journal_bytes_max,
        has_one_device: std::env::args().any(|word| word == "one-device"),
    };
    let (mut life, mut young) = (Life::new(workload), Life::new(workload));
    for year in 1..=years {
        for _ in 0..size(365, 45) {
            life.live_a_day();
            if year == years {
                young.live_a_day();
            }
        }
        print_line(year, life.take_figures(), year == 1);
    }
    print_line(1, young.take_figures(), false);
    let (operations, values) = (life.operations(), life.recover_and_compare());
    eprintln!("After {operations} operations, a recovery restored all {values} live values.");
}

fn print_line(year: u64, figures: Figures, with_header: bool) {
    let (names, values): (Vec<_>, Vec<_>) = columns(&figures).into_iter().unzip();
    if with_header {
        println!("year,{}", names.join(","));
    }
    println!("{year},{}", Vec::from_iter(values.iter().map(u64::to_string)).join(","));
}

fn columns(figures: &Figures) -> Vec<(String, u64)> {
    let Figures { epochs, epoch_bytes, disk_bytes, recovery_bytes, recovery_ms, .. } = *figures;
    let whole = [
        ("epochs", epochs),
        ("epoch_bytes", epoch_bytes),
        ("disk_bytes", disk_bytes),
        ("recovery_bytes", recovery_bytes),
        ("recovery_ms", recovery_ms),
        ("times_told", figures.times_told),
        ("median_overwrite_us", figures.overwrite_us.percentile(50)),
    ];
    let mut columns = Vec::from(whole.map(|(name, value)| (name.to_owned(), value)));
    for (role, costs) in [("guardian", &figures.guardian), ("device", &figures.device)] {
        let Costs { wake_bytes, wake_us, vault_bytes } = costs;
        let of_role = [
            ("median_wake_bytes", wake_bytes.percentile(50)),
            ("mean_wake_bytes", wake_bytes.mean()),
            ("median_wake_us", wake_us.percentile(50)),
            ("mean_wake_us", wake_us.mean()),
            ("vault_bytes", vault_bytes.max()),
        ];
        columns.extend(of_role.map(|(name, value)| (format!("{role}_{name}"), value)));
    }
    columns
}
