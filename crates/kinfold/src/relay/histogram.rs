//! Counts of durations, in Prometheus's form.

use std::fmt::Write;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

const BOUNDS_US: [u64; 11] =
    [100, 300, 1_000, 3_000, 10_000, 50_000, 100_000, 300_000, 1_000_000, 3_000_000, 10_000_000];

#[derive(Default)]
pub struct Histogram {
    /// The last is for what is above every bound.
    counts: [AtomicU64; BOUNDS_US.len() + 1],
    sum_us: AtomicU64,
}

impl Histogram {
    pub fn add(&self, took: Duration) {
        let took_us = took.as_micros() as u64;
        self.counts[BOUNDS_US.partition_point(|bound_us| *bound_us < took_us)]
            .fetch_add(1, Relaxed);
        self.sum_us.fetch_add(took_us, Relaxed);
    }

    pub fn write(&self, text: &mut String, name: &str) {
        let (name, mut count) = (format!("kinfold_{name}_seconds"), 0);
        writeln!(text, "# TYPE {name} histogram").ok();
        let bounds = BOUNDS_US.iter().map(|bound_us| (*bound_us as f64 / 1e6).to_string());
        for (bound, within) in bounds.chain(["+Inf".into()]).zip(&self.counts) {
            count += within.load(Relaxed);
            writeln!(text, "{name}_bucket{{le=\"{bound}\"}} {count}").ok();
        }
        let sum_s = self.sum_us.load(Relaxed) as f64 / 1e6;
        writeln!(text, "{name}_sum {sum_s}\n{name}_count {count}").ok();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_bucket_counts_all_that_is_within_its_bound() {
        let (histogram, mut text) = (Histogram::default(), String::new());
        [1, 2, 60_000].map(Duration::from_millis).into_iter().for_each(|it| histogram.add(it));
        histogram.write(&mut text, "a");
        for line in ["0.0003\"} 0", "0.001\"} 1", "10\"} 2", "+Inf\"} 3", "_sum 60.003", "_count 3"]
        {
            assert!(text.lines().any(|it| it.ends_with(line)), "{line} in {text}");
        }
    }
}
