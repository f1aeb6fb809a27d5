//! More guardians than one core can serve, who come whether or not the last ones have been served.
//!
//! Each has a wake of 60 s. Meanwhile other people save, and their guardians fetch those saves.

use std::time::{Duration, Instant};

use kinfold::puppets::{Band, GUARDIANS};
use tokio::task::JoinSet;
use tokio::time::timeout;

use super::load::{below, in_parallel, make};
use super::{Bench, Server};
use crate::size::size;

const BACKLOG_BANDS: usize = size(300, 2);
const SAVING_BANDS: usize = size(240, 8);
const WAKE: Duration = Duration::from_secs(60);
/// The wake of one who saves, or who has no backlog.
const SHORT_WAKE: Duration = Duration::from_secs(20);
/// Guardians come for this long. Only the second half counts, when the waiting crowd is largest.
const TRIAL: Duration = Duration::from_secs(size(80, 2));
const OVERLOADS: [f64; 4] = [0.8, 1.5, 3.0, 10.0];
const SAVES_PER_S: f64 = 20.0;
/// Every this many saves, a guardian wakes to the few new facts of its 30 journals.
const SAVES_PER_WAKE: usize = 10;

#[derive(Clone, Copy, PartialEq)]
enum Who {
    Returner,
    Saver,
    Waker,
}

impl Bench {
    /// Tries up to four `rates`, or else multiples of what the relay serves to eight guardians at a time.
    pub fn overload(&self, rates: impl Iterator<Item = usize>) {
        let mut bands = self.fill(BACKLOG_BANDS + SAVING_BANDS, BACKLOG_BANDS);
        let (behind, saving) = bands.split_at_mut(BACKLOG_BANDS);
        let mut server = self.start(true, 1);
        self.load.make_all(&server.contact, in_parallel(saving, |band| band.save(|_| 1)), 8);
        let mut round = 0;
        let calls = Vec::from_iter(
            (0..GUARDIANS * BACKLOG_BANDS)
                .map(|turn| behind[turn % BACKLOG_BANDS].rehearse(turn / BACKLOG_BANDS, round)),
        );
        let (count, start) = (calls.len(), Instant::now());
        self.load.make_all(&server.contact, calls, 8);
        let best = count as f64 / start.elapsed().as_secs_f64();
        println!("eight at a time, and nobody else: {best:.0} guardians a second");

        let mut rates = Vec::from_iter(rates.map(|rate| rate as f64));
        if rates.is_empty() {
            rates.extend(OVERLOADS.map(|it| it * best));
        }
        println!(
            "coming/s  caught up/s  within 10 s  relay ms  saves p50  p99 ms  wakes p50  done %  \
             links  peak MiB"
        );
        // No journal has two saves, since the first may never arrive.
        let share = SAVING_BANDS / OVERLOADS.len();
        for (rate, saving) in rates.into_iter().zip(saving.chunks_mut(share)) {
            drop(server);
            server = self.start(true, 1);
            self.crowd(&mut server, rate, (behind, saving), &mut round);
        }
    }

    fn crowd(
        &self,
        server: &mut Server,
        rate: f64,
        (behind, saving): (&[Band], &mut [Band]),
        round: &mut u64,
    ) {
        let (start, mut calls, mut halfway) = (Instant::now(), JoinSet::new(), None);
        let (mut returners, mut saves) = (0, 0);
        let mut begin = |server: &Server, who, call| {
            let (relay, began) = (server.contact.clone(), start.elapsed());
            let call = async move {
                let patience = if who == Who::Returner {
                    WAKE.min(TRIAL.saturating_sub(began))
                } else {
                    SHORT_WAKE
                };
                let is_done = timeout(patience, make(&relay, call)).await.is_ok();
                (who, began, is_done.then(|| start.elapsed()))
            };
            calls.spawn_on(call, self.load.runtime.handle());
        };
        while start.elapsed() < TRIAL {
            let seconds = start.elapsed().as_secs_f64();
            while f64::from(returners) < seconds * rate {
                (returners, *round) = (returners + 1, *round + 1);
                let band = &behind[below(behind.len() as u64) as usize];
                begin(
                    server,
                    Who::Returner,
                    band.rehearse(below(GUARDIANS as u64) as usize, *round),
                );
            }
            while (saves as f64) < seconds * SAVES_PER_S {
                let (band, turn) = (saves % saving.len(), saves / saving.len());
                if band % SAVES_PER_WAKE == 0 {
                    *round += 1;
                    begin(server, Who::Waker, saving[band].rehearse(turn % GUARDIANS, *round));
                } else {
                    begin(server, Who::Saver, saving[band].save(|it| (it == turn).into()));
                }
                saves += 1;
            }
            if start.elapsed() >= TRIAL / 2 && halfway.is_none() {
                halfway = Some(server.process.read().cpu);
            }
            std::thread::sleep(Duration::from_millis(1));
        }
        let reading = server.process.read();
        let calls = self.load.runtime.block_on(calls.join_all());

        let counted = TRIAL / 2..TRIAL;
        let served = calls.iter().filter(|(who, ..)| *who == Who::Returner);
        let served = served.filter_map(|(_, began, end)| {
            end.filter(|it| counted.contains(it)).map(|it| it - *began)
        });
        let served = Vec::from_iter(served);
        let per_s = |count: usize| count as f64 / (TRIAL / 2).as_secs_f64();
        let times_ms = |of| {
            let calls =
                calls.iter().filter(|(who, began, _)| *who == of && counted.contains(began));
            let mut times = Vec::from_iter(
                calls.map(|(_, began, end)| end.map_or(SHORT_WAKE, |it| it - *began)),
            );
            times.sort();
            let done = times.iter().filter(|it| **it < SHORT_WAKE).count() * 100 / times.len();
            ([50, 99].map(|share| times[times.len() * share / 100].as_millis()), done)
        };
        let (([save_p50, save_p99], _), ([wake_p50, _], wakes_done)) =
            (times_ms(Who::Saver), times_ms(Who::Waker));
        println!(
            "{rate:8.0} {:12.0} {:12.0} {:9.2} {save_p50:10} {save_p99:7} {wake_p50:10} {wakes_done:7} {:6} {:9}",
            per_s(served.len()),
            per_s(served.iter().filter(|took| took.as_secs() < 10).count()),
            (reading.cpu - halfway.unwrap()).as_secs_f64() * 1e3 / served.len() as f64,
            reading.counters.links,
            reading.peak_bytes >> 20,
        );
    }
}
