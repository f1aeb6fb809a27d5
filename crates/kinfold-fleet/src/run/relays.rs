//! The relays of a run: the process of each, and the runner's hold on them.

use std::net::{Ipv4Addr, SocketAddr};
use std::path::PathBuf;

use anyhow::Context;
use kinfold::{Contact, PeerKey, Relay, RelayOptions, UrgentMail};
use rustix::process::{Signal, getpid, kill_process};
use serde::{Deserialize, Serialize};
use tokio::net::TcpSocket;

use super::child::{self, Child};
use super::folder::{self, Folder};
use super::servers::Servers;
use super::snapshot::Snapshot;
use super::usage::{Meter, Usage};
use crate::history::Event;
use crate::relaying::{SITES, site_of};
use crate::script::{RelayState, SiteState};
use crate::sites::network::{Dialler, Network};
use crate::sites::{Server, State, family};

/// All relays of a run.
pub struct Relays {
    slots: Vec<Slot>,
    contacts: Vec<Contact>,
    mail: Option<UrgentMail>,
    /// With one, phones reach each relay through a gate, which can lose their packets.
    network: Option<Network>,
    silent: [bool; SITES],
}

/// One relay, through all its deaths.
struct Slot {
    home: PathBuf,
    /// Bound and never listening. While the relay is down, it refuses dials and keeps the port.
    port: TcpSocket,
    process: Option<(Child, Box<dyn Iterator<Item = Usage> + Send>)>,
    used: Usage,
    snapshot: Snapshot,
}

/// What the runner tells a relay's process, which answers each with its [`Usage`].
#[derive(Serialize, Deserialize)]
enum Order {
    Serve { home: PathBuf, listen: SocketAddr, relays: Vec<Contact>, mail: Box<Option<UrgentMail>> },
    StartMeter,
    ReadMeter,
}

/// The body of a relay's process.
pub fn serve() -> anyhow::Result<()> {
    // A frozen one would not see its input close.
    #[cfg(target_os = "linux")]
    rustix::process::set_parent_process_death_signal(Some(Signal::KILL))?;
    let runtime = tokio::runtime::Runtime::new()?;
    let (mut meter, mut _relay) = (Meter::default(), None);
    for order in child::orders() {
        match order {
            Order::Serve { home, listen, relays, mail } => {
                let options =
                    RelayOptions { listen, relays, urgent_mail: *mail, ..RelayOptions::new(home) };
                _relay = Some(runtime.block_on(Relay::start(options))?);
            }
            Order::StartMeter => meter = Meter::start()?,
            Order::ReadMeter => {}
        }
        child::report(&meter.read()?);
    }
    std::process::exit(0)
}

impl Relays {
    /// Starts `count` relays on loopback.
    pub fn start(
        folder: &Folder,
        count: usize,
        mail: Option<UrgentMail>,
        network: Option<Network>,
    ) -> anyhow::Result<Self> {
        let (slots, contacts, silent) = Default::default();
        let mut relays = Self { slots, contacts, mail, network, silent };
        for index in 0..count {
            let (home, port) = (folder.relay(index), TcpSocket::new_v4()?);
            let any = (Ipv4Addr::LOCALHOST, 0).into();
            port.set_reuseaddr(true)?;
            port.bind(any)?;
            let mut address = port.local_addr()?;
            if let Some(network) = &relays.network {
                let gate = network.open(any, Dialler::Phones)?;
                network.add(Server::Relay(index), getpid());
                network.lead(gate, Server::Relay(index), address);
                address = gate;
            }
            std::fs::create_dir_all(&home)?;
            let key = PeerKey(kinfold::open_key_file(&RelayOptions::new(&home).key_file)?.public());
            relays.contacts.push(Contact { key, address: Some(address.to_string()) });
            let snapshot = Snapshot::of(home.clone());
            relays.slots.push(Slot { home, port, process: None, used: Usage::default(), snapshot });
        }
        relays.set_relays(RelayState::Up, None)?;
        Ok(relays)
    }

    /// Freezes or thaws a relay, as its site is.
    fn follow_site(&self, index: usize) -> anyhow::Result<()> {
        let state = if self.silent[site_of(index)] { State::Silent } else { State::Up };
        self.network.iter().try_for_each(|it| it.set(&[Server::Relay(index)], state))?;
        if state == State::Up {
            return self.slots[index].thaw();
        }
        self.slots[index].freeze();
        Ok(())
    }
}

impl Servers for Relays {
    fn contacts(&self) -> anyhow::Result<Vec<Contact>> {
        Ok(self.contacts.clone())
    }

    fn start_meters(&mut self) -> anyhow::Result<()> {
        self.slots.iter_mut().try_for_each(|slot| slot.ask(&Order::StartMeter).map(drop))
    }

    fn set_relays(&mut self, state: RelayState, only: Option<usize>) -> anyhow::Result<()> {
        for index in (0..self.slots.len()).filter(|index| only.is_none_or(|only| only == *index)) {
            let slot = &mut self.slots[index];
            if state != RelayState::Up {
                slot.kill()?;
            }
            if state == RelayState::Wipe {
                folder::remove(&RelayOptions::new(&slot.home).data)?;
            }
            if state != RelayState::Down && slot.process.is_none() {
                slot.spawn(index, self.contacts.clone(), self.mail.clone())?;
            }
            self.follow_site(index)?;
        }
        Ok(())
    }

    /// Separate relays never talk to each other, so a cut changes nothing.
    fn set_site(&mut self, site: usize, state: SiteState) -> anyhow::Result<()> {
        match state {
            SiteState::Silent => self.silent[site] = true,
            SiteState::Up | SiteState::Empty | SiteState::PutBack => self.silent[site] = false,
            SiteState::Down | SiteState::Cut | SiteState::Snapshot => {}
        }
        for index in (0..self.slots.len()).filter(|relay| site_of(*relay) == site) {
            let slot = &mut self.slots[index];
            match state {
                SiteState::Down => slot.kill()?,
                SiteState::Cut | SiteState::Silent => {}
                SiteState::Up => self.set_relays(RelayState::Up, Some(index))?,
                SiteState::Empty => self.set_relays(RelayState::Wipe, Some(index))?,
                SiteState::Snapshot => {
                    slot.freeze();
                    slot.snapshot.take()?;
                }
                SiteState::PutBack => {
                    slot.kill()?;
                    slot.snapshot.put_back()?;
                    self.set_relays(RelayState::Up, Some(index))?;
                }
            }
            self.follow_site(index)?;
        }
        Ok(())
    }

    fn finish(&mut self) -> anyhow::Result<Vec<Event>> {
        self.set_relays(RelayState::Down, None)?;
        let stats = |(index, slot): (usize, &Slot)| slot.used.event(format!("relay-{index}"));
        Ok(self.slots.iter().enumerate().map(stats).collect())
    }
}

impl Slot {
    fn spawn(
        &mut self,
        index: usize,
        relays: Vec<Contact>,
        mail: Option<UrgentMail>,
    ) -> anyhow::Result<()> {
        let (child, answers) = Child::spawn("relay", index, &[])?;
        self.process = Some((child, Box::new(answers)));
        let (home, listen) = (self.home.clone(), self.port.local_addr()?);
        self.ask(&Order::Serve { home, listen, relays, mail: mail.into() }).map(drop)
    }

    /// Sends SIGKILL, so that the relay neither commits nor says goodbye.
    fn kill(&mut self) -> anyhow::Result<()> {
        self.thaw()?;
        let life = self.ask(&Order::ReadMeter)?;
        self.process = None;
        self.used.peak_rss_bytes = self.used.peak_rss_bytes.max(life.peak_rss_bytes);
        self.used.cpu_seconds += life.cpu_seconds;
        self.used.sent_bytes += life.sent_bytes;
        Ok(())
    }

    fn freeze(&self) {
        self.process.iter().for_each(|(child, _)| family::freeze(child.id()));
    }

    fn thaw(&self) -> anyhow::Result<()> {
        Ok(self.process.iter().try_for_each(|(child, _)| kill_process(child.id(), Signal::CONT))?)
    }

    fn ask(&mut self, order: &Order) -> anyhow::Result<Usage> {
        let Some((child, answers)) = &mut self.process else { return Ok(Usage::default()) };
        child.send(order)?;
        answers.next().with_context(|| format!("{} has stopped", child.name()))
    }
}
