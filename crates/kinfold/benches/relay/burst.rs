//! Whether a cell goes on confirming saves when a site fails, and a crowd dials the other two at once.
//!
//! Each relay of the cell has one core, and three more only forward. The guardians hold all facts, so each of their
//! questions costs a round and little else. They come again for as long as the trial lasts.

use std::path::Path;
use std::time::{Duration, Instant};

use itertools::Itertools;
use kinfold::puppets::{Band, Call, GUARDIANS, JOURNALS};
use kinfold::{Contact, Counters};
use kinfold_fleet::relaying::SITES;
use tokio::time::{sleep, timeout_at};

use super::Bench;
use super::load::{below, in_parallel, make};
use super::sites::Sites;

/// Each wakes, asks, saves, and begins again after this pause.
const DEVICES: usize = 50;
const PACE: Duration = Duration::from_millis(500);
const LEAD_IN: Duration = Duration::from_secs(5);
const TRIAL: Duration = Duration::from_secs(40);
/// The mean time for which a guardian stays away after it has been served.
const AWAY_MS: u64 = 10_000;
const ROW: Duration = Duration::from_secs(5);

/// When a call began, when it ended if it did, and how often it heard `busy`.
struct Made {
    start: Instant,
    end: Option<Instant>,
    busy: u64,
}

impl Bench {
    pub fn burst(&self, guardians: usize, program: &Path) {
        let service = Sites::start(program, self.home.join("service"), 1, 2 * SITES);
        let first = service.contact_through(0);
        let (mut bands, foundings) = in_parallel(
            &mut (0..(DEVICES + guardians / GUARDIANS) as u64).collect_vec(),
            |number| Band::found(*number, JOURNALS),
        )
        .into_iter()
        .unzip::<_, _, Vec<_>, _>();
        self.load.make_all(&first, foundings, 16);
        self.load.make_all(&first, in_parallel(&mut bands, |band| band.save(|_| 1)), 16);
        let mut guarded = bands.split_off(DEVICES);
        in_parallel(&mut guarded, |band| (0..GUARDIANS).for_each(|it| band.note_held(it)));
        (0..SITES).for_each(|relay| service.pin(relay, self.cores[relay]));

        // The first site fails.
        let contacts = [1, 2].map(|site| service.contact_of(SITES + site));
        let contact = |phone: usize| contacts[phone % 2].clone();
        let (struck, runtime) = (Instant::now() + LEAD_IN, &self.load.runtime);
        let devices = bands.into_iter().enumerate().map(|(phone, mut band)| {
            let wake = move |turn| band.wake(turn % JOURNALS, 1);
            runtime.spawn(call_again(contact(phone), wake, PACE.as_millis() as u64, struck + TRIAL))
        });
        let devices = devices.collect_vec();
        std::thread::sleep(LEAD_IN);
        service.set_site(0, "silent");
        let guardians = (0..GUARDIANS).cartesian_product(&guarded).enumerate();
        let guardians = guardians.map(|(phone, (guardian, band))| {
            let band = band.clone();
            let wake = move |_| band.compare(guardian);
            runtime.spawn(call_again(contact(phone), wake, AWAY_MS, struck + TRIAL))
        });
        let [saves, wakes] = [devices, guardians.collect_vec()]
            .map(|phones| phones.into_iter().map(|it| runtime.block_on(it).unwrap()).concat());
        service.set_site(0, "up");
        print(struck, &saves, &wakes);
    }
}

async fn call_again(
    relay: Contact,
    mut next: impl FnMut(usize) -> Call,
    pause_ms: u64,
    end: Instant,
) -> Vec<Made> {
    let mut all = Vec::new();
    while Instant::now() < end {
        let (mut call, start) = (next(all.len()), Instant::now());
        call.dials_again = true;
        let made = timeout_at(end.into(), make(&relay, call)).await.ok();
        let busy = made.map_or(0, |(_, Counters { busy_received, .. })| busy_received);
        all.push(Made { start, end: made.map(|(took, _)| start + took), busy });
        let pause = Duration::from_millis(below(2 * pause_ms));
        sleep(pause.min(end.saturating_duration_since(Instant::now()))).await;
    }
    all
}

fn print(struck: Instant, saves: &[Made], wakes: &[Made]) {
    println!("from s  saves/s  guardians/s");
    for row in 0..(LEAD_IN + TRIAL).as_secs() / ROW.as_secs() {
        let from = struck - LEAD_IN + ROW * row as u32;
        let [saves, wakes] = [saves, wakes].map(|made| {
            let ends = made.iter().filter_map(|it| it.end);
            ends.filter(|end| (from..from + ROW).contains(end)).count() as u64 / ROW.as_secs()
        });
        let from_s = (row * ROW.as_secs()) as i64 - LEAD_IN.as_secs() as i64;
        println!("{from_s:6} {saves:8} {wakes:12}");
    }
    // A save that is still open counts with its wait so far.
    let end_of = |it: &Made| it.end.unwrap_or(struck + TRIAL);
    let saves = saves.iter().filter(|it| end_of(it) >= struck).collect_vec();
    let ends = saves.iter().map(|it| end_of(it)).chain([struck]).sorted();
    let pause = ends.tuple_windows().map(|(last, next)| next - last).max().unwrap().as_millis();
    let waits = saves.iter().map(|it| end_of(it) - it.start).sorted().collect_vec();
    let [p50, p99] = [50, 99].map(|share| waits[waits.len() * share / 100].as_millis());
    let confirmed = saves.iter().filter(|it| it.end.is_some()).count();
    let served = wakes.iter().filter(|it| it.end.is_some()).count();
    let busy = wakes.iter().map(|it| it.busy).sum::<u64>();
    println!(
        "saves={confirmed} pause_ms={pause} p50_ms={p50} p99_ms={p99} guardians={served} their_busy={busy}"
    );
}
