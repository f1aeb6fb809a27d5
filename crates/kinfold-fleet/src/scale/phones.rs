//! Opens a phone while something needs it, and closes it after. A sleeping phone is only files.

use std::collections::HashMap;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::ensure;
use kinfold::{Cause, Config, Event, Hook, Listener, Notice, Phone, PhoneOptions};
use parking_lot::Mutex;
use tokio::sync::Semaphore;

use super::host::Host;
use super::layout::Place;
use super::ledger::Note;
use super::records::{self, Column};
use super::{PHONES_PORT_STEP, address};

/// The most phones that are open at once. Further ones wait, which shows as lag.
const OPEN_MAX: usize = 2048;
/// How long one sync may take.
const SYNC_MAX: Duration = Duration::from_secs(60);

/// The phones of one host.
pub struct Phones {
    slots: Mutex<HashMap<Place, Slot>>,
    room: Semaphore,
    /// The port that they share, if there are no relays.
    listener: Option<Listener>,
}

/// Whether a phone is needed with its network.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Need {
    /// For local calls only.
    Offline,
    /// Connected. It is cut off without a goodbye once nothing needs that.
    Online,
}

type Slot = Arc<tokio::sync::Mutex<Option<Open>>>;

struct Open {
    phone: Phone,
    users: usize,
    online_users: usize,
}

impl Phones {
    /// No phone is open yet.
    pub fn new(listener: Option<Listener>) -> Self {
        Self { slots: Mutex::default(), room: Semaphore::new(OPEN_MAX), listener }
    }
}

/// Syncs until nothing is left to send or fetch.
pub async fn sync(phone: &Phone) -> anyhow::Result<()> {
    let report = phone.sync(SYNC_MAX).await?;
    ensure!(report.idle, "a sync ran out of time");
    ensure!(report.caught_up, "a sync ended before it had caught up");
    Ok(())
}

/// A wake on mailboxes that may still wait for other guardians.
pub async fn fill(phone: &Phone) -> anyhow::Result<()> {
    let report = phone.sync(SYNC_MAX).await?;
    ensure!(report.idle, "a sync ran out of time");
    let cause = report.shortfalls.iter().map(|it| it.cause).find(|it| *it != Cause::Refilling);
    ensure!(cause.is_none(), "a sync left a mailbox unfilled: {cause:?}");
    Ok(())
}

impl Host {
    /// Runs `work` with the phone in a seat. While that is online, its app watches it.
    /// The future must be run to its end.
    pub async fn with<T, F>(
        self: &Arc<Self>,
        place: Place,
        need: Need,
        work: impl FnOnce(Phone) -> F,
    ) -> anyhow::Result<T>
    where
        F: Future<Output = anyhow::Result<T>>,
    {
        let place = self.layout.phone(place);
        let _room = self.phones.room.acquire().await?;
        let slot = self.phones.slots.lock().entry(place).or_default().clone();
        let phone = self.take(place, &slot, need).await?;
        let result = match need {
            Need::Offline => work(phone.clone()).await,
            Need::Online => tokio::select! {
                biased;
                Err(failure) = self.watch(place, &phone) => Err(failure),
                result = work(phone.clone()) => result,
            },
        };
        let given_back = self.give_back(place, &slot, need).await;
        result.and_then(|result| given_back.map(|()| result))
    }

    /// The folder of a phone on this host.
    pub fn home(&self, phone: Place) -> PathBuf {
        self.machine.data.join("phones").join(self.name(phone))
    }

    /// The settings of a phone of this group.
    pub fn config(&self, phone: Place) -> Config {
        let rescuing = self.post.ledger().rescuers.get(&phone).copied();
        let at = self.partner(rescuing.unwrap_or(self.layout.host(phone)));
        Config {
            name: self.name(phone),
            address: self.phones.listener.as_ref().map(|_| address(at, PHONES_PORT_STEP)),
            relays: self.machine.relays.clone(),
            ..Config::default()
        }
    }

    fn name(&self, phone: Place) -> String {
        records::phone_name(&self.layout.name(phone.person), phone.seat)
    }

    async fn take(
        self: &Arc<Self>,
        place: Place,
        slot: &Slot,
        need: Need,
    ) -> anyhow::Result<Phone> {
        let mut slot = slot.lock().await;
        let open = match &mut *slot {
            Some(open) => open,
            None => {
                let phone = Phone::open(self.options(place)).await?;
                slot.insert(Open { phone, users: 0, online_users: 0 })
            }
        };
        if need == Need::Online {
            if open.online_users == 0 {
                open.phone.connect().await?;
                self.meter().add(Column::Wakes, 1);
            }
            open.online_users += 1;
        }
        open.users += 1;
        Ok(open.phone.clone())
    }

    async fn give_back(&self, place: Place, slot: &Slot, need: Need) -> anyhow::Result<()> {
        let mut slot = slot.lock().await;
        let Some(mut open) = slot.take() else { return Ok(()) };
        open.users -= 1;
        open.online_users -= usize::from(need == Need::Online);
        if need == Need::Online && open.online_users == 0 {
            self.tolerate(open.phone.disconnect().await.map_err(Into::into));
            self.tolerate(self.observe(place, &open.phone).await);
        }
        if open.users > 0 {
            *slot = Some(open);
            return Ok(());
        }
        let counters = open.phone.counters().await.unwrap_or_default();
        self.meter().add(Column::Stored, counters.facts_stored);
        self.meter().add(Column::Busy, counters.busy_received);
        Ok(open.phone.close().await?)
    }

    async fn watch(&self, place: Place, phone: &Phone) -> anyhow::Result<()> {
        let (mut events, own) = (phone.events(), self.journal(place.person)?);
        while let Some(notice) = events.next().await {
            let matters = match notice {
                Notice::Event(Event::Settled(journal)) => journal == own,
                Notice::Event(Event::Operation(..) | Event::Asked(_)) | Notice::Missed => true,
                Notice::Event(_) => false,
            };
            if matters {
                self.tolerate(self.observe(place, phone).await);
            }
        }
        Ok(())
    }

    fn options(self: &Arc<Self>, place: Place) -> PhoneOptions {
        let (mut options, wards) = (PhoneOptions::new(self.home(place)), self.layout.wards(place));
        (options.config, options.listener) = (self.config(place), self.phones.listener.clone());
        options.config.report_held = wards.iter().any(|ward| self.samples.has(ward.person));
        options.online = false;
        let host = self.clone();
        let hook = move |event: &Event| host.tolerate(host.record(place, &wards, event));
        options.on_event = Some(Hook::new(hook));
        options
    }

    /// Records the events that must not be missed, before anything that follows from them is sent.
    fn record(&self, phone: Place, wards: &[Place], event: &Event) -> anyhow::Result<()> {
        let seat_in = |journal| {
            let person = *self.post.ledger().people.get(journal)?;
            wards.iter().copied().chain([phone]).find(|place| place.person == person)
        };
        match event {
            Event::Held(journal, facts) => {
                seat_in(journal).map_or(Ok(()), |place| self.samples.held(place, facts))
            }
            Event::Committed { journal, prior, state } => {
                let Some(place) = seat_in(journal) else { return Ok(()) };
                let key = (place.person, *prior);
                if !self.post.ledger().commits.get(&key).is_some_and(|seen| seen.contains(state)) {
                    self.post.write(Note::Committed(place.person, *prior, *state))?;
                }
                self.samples.commit(place, *prior, *state)
            }
            Event::SeatLost(_) | Event::Halted(_) => {
                let name = self.layout.name(phone.person);
                self.meter().violation(format!("phone {name}-{} reported {event:?}", phone.seat));
                Ok(())
            }
            _ => Ok(()),
        }
    }
}
