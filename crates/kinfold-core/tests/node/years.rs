//! The short form of `benches/ten_years.rs`: 300 days of the same operations, with less data.

use crate::life::{Costs, Life, Workload};

const LARGE_BYTES: usize = 70_000;
const DAYS: usize = 150;

#[test]
fn later_months_cost_what_the_first_did_and_a_recovery_restores_it_all() {
    let mut life = Life::new(Workload {
        live_bytes: 10 * LARGE_BYTES,
        large_bytes: LARGE_BYTES,
        small_bytes: 100,
        saves_a_wake: 2,
        wakes_a_day: 2,
        newcomers: 1,
        // As many large values as the default quota takes of the benchmark's.
        quota_bytes: 268 * LARGE_BYTES as u64,
        has_one_device: false,
    });
    let [first, second] = [(); 2].map(|()| {
        (0..DAYS).for_each(|_| life.live_a_day());
        life.take_figures()
    });
    let bytes = |costs: &Costs| {
        // Half of all wakes carry a large value, so the median may be of either kind.
        let wakes = &costs.wake_bytes;
        [wakes.percentile(25), wakes.percentile(75), wakes.mean(), costs.vault_bytes.max()]
    };
    let [young, old] = [&first, &second].map(|figures| {
        [&bytes(&figures.guardian)[..], &bytes(&figures.device), &[figures.epoch_bytes]].concat()
    });
    assert!(young.iter().zip(&old).all(|(young, old)| 4 * old <= 5 * young), "{young:?}, {old:?}");
    // All that was saved would take 310 of them.
    assert!(second.disk_bytes < 220 * LARGE_BYTES as u64, "{}", second.disk_bytes);
    assert!(life.operations() >= 140, "{}", life.operations());
    assert!(life.recover_and_compare() > 2 * DAYS);
}
