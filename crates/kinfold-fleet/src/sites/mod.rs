//! A service in three sites, on one machine and on its real programs.
//!
//! Each site has some relays behind one **door**, its load balancer. The S3 server is in no site. `fleet run` and the
//! tests start it here.
//!
//! | Part | Job |
//! | --- | --- |
//! | `layout` | Names the servers, and gives each its addresses. |
//! | `cells` | Lays the relays out, and empties, copies and puts back their disks. |
//! | `seaweed` | The `recipe` of the S3 server. |
//! | `warden` | Runs, freezes, kills and measures one server. |
//! | `network` | Carries or loses the packets between them. |
//! | `launch` | Starts them in order. |
//! | `lone` | Runs just one of them, for a fleet on many machines. |

mod cells;
pub(crate) mod command;
pub mod family;
mod folder;
mod launch;
mod layout;
mod layouts;
pub(crate) mod lone;
pub(crate) mod network;
mod programs;
mod recipe;
mod seaweed;
pub(crate) mod warden;

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::Context;
use itertools::Itertools;
use kinfold::{Contact, PeerKey};
use parking_lot::Mutex;

use self::folder::Folder;
pub use self::layout::{Layout, Port, Server};
pub use self::layouts::Balancing;
use self::network::Network;
pub use self::network::PhoneTraffic;
use self::recipe::Recipe;
use self::warden::{Order, Warden};
use crate::run::snapshot::Snapshot;
use crate::run::usage::Usage;

/// What a service consists of.
#[derive(Clone, Debug)]
pub struct Plan {
    /// How many cells it has.
    pub cells: usize,
    /// Its relays: three for each cell, and any that only forward.
    pub relays: usize,
    /// Whether it has an S3 server. Without one, large values stay in the cells.
    pub bucket: bool,
    /// Added to each relay's settings.
    pub relay_settings: toml::Table,
}

/// How a server is.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum State {
    /// It runs, and all can reach it.
    Up,
    /// It was killed, and keeps its disk. Connections to it are reset.
    Down,
    /// It runs, but its packets to and from other sites vanish. Phones and the bucket are in reach.
    Cut,
    /// It is frozen, and all packets to it vanish.
    Silent,
}

/// A running service. All its processes end when it is dropped, or when this process dies.
pub struct Service {
    kinfold: PathBuf,
    layout: Layout,
    slots: Mutex<BTreeMap<Server, Slot>>,
    network: Network,
    folder: Folder,
}

/// One server, through all its deaths.
struct Slot {
    warden: Warden,
    recipe: Recipe,
    snapshot: Snapshot,
}

impl Plan {
    /// With no bucket, and the relays' usual settings.
    pub fn of_twins(cells: usize, relays: usize) -> Self {
        Self { cells, relays, bucket: false, relay_settings: toml::Table::new() }
    }
}

impl State {
    fn is_running(self) -> bool {
        matches!(self, Self::Up | Self::Cut)
    }
}

impl Service {
    /// What phones are given: the service's key, and the door of each site that has a relay.
    pub fn contact(&self) -> anyhow::Result<Contact> {
        let relays = self.servers(|it| matches!(it, Server::Relay(_)));
        self.contact_through(&relays.into_iter().filter_map(Server::site).unique().collect_vec())
    }

    /// A contact that leads to these sites only.
    pub fn contact_through(&self, sites: &[usize]) -> anyhow::Result<Contact> {
        let key = PeerKey(kinfold::open_key_file(&self.folder.key_file())?.public());
        let address = sites.iter().map(|site| self.layout.door(*site)).join("+");
        Ok(Contact { key, address: Some(address) })
    }

    /// Where its servers listen.
    pub fn layout(&self) -> &Layout {
        &self.layout
    }

    /// A server's folder. What it prints is in the file `log` there.
    pub fn folder(&self, server: Server) -> PathBuf {
        self.folder.of(server)
    }

    /// The servers that pass `test`.
    pub fn servers(&self, test: impl Fn(Server) -> bool) -> Vec<Server> {
        self.slots.lock().keys().copied().filter(|server| test(*server)).collect()
    }

    /// How a server was last set.
    pub fn state(&self, server: Server) -> State {
        self.network.state(server)
    }

    /// Changes some servers at once. One that is started is not ready yet when this returns.
    pub fn set(&self, servers: &[Server], state: State) -> anyhow::Result<()> {
        self.network.set(servers, state).context("cannot change the network")?;
        if state.is_running() {
            return self.each(servers, |server, slot| {
                slot.recipe.write(&self.folder(server))?;
                slot.warden.ask(&Order::Run(slot.recipe.clone(), self.folder(server))).map(drop)
            });
        }
        self.tell(servers, &Order::Freeze)?;
        if state == State::Down { self.tell(servers, &Order::Kill) } else { Ok(()) }
    }

    /// Changes every relay of a site.
    pub fn set_site(&self, site: usize, state: State) -> anyhow::Result<()> {
        self.set(&self.servers(|server| server.site() == Some(site)), state)
    }

    /// What a relay answers at `path`, such as `metrics` or `health`.
    pub fn ask_relay(&self, index: usize, path: &str) -> anyhow::Result<String> {
        ask_relay(&self.layout, index, path)
    }

    /// Leaves all that was used so far out of [`Service::usage`] and [`Service::phone_traffic`].
    pub fn start_meters(&self) -> anyhow::Result<()> {
        self.network.start_meters();
        self.tell(&self.servers(|_| true), &Order::StartMeter)
    }

    /// What each server has used, over all its lives.
    pub fn usage(&self) -> anyhow::Result<Vec<(Server, Usage)>> {
        self.each(&self.servers(|_| true), |server, slot| {
            let usage = slot.warden.ask(&Order::Report)?.usage;
            Ok((server, Usage { sent_bytes: self.network.sent_bytes(server), ..usage }))
        })
    }

    /// What has come in through the doors.
    pub fn phone_traffic(&self) -> PhoneTraffic {
        self.network.phone_traffic()
    }

    fn tell(&self, servers: &[Server], order: &Order) -> anyhow::Result<()> {
        self.each(servers, |_, slot| slot.warden.ask(order).map(drop))
    }

    fn each<T, All: FromIterator<T>>(
        &self,
        servers: &[Server],
        act: impl Fn(Server, &mut Slot) -> anyhow::Result<T>,
    ) -> anyhow::Result<All> {
        let mut slots = self.slots.lock();
        let on_one = |&server: &Server| {
            let slot = slots.get_mut(&server).context("there is no such server");
            slot.and_then(|slot| act(server, slot)).context(server)
        };
        servers.iter().map(on_one).collect()
    }
}

impl Drop for Service {
    fn drop(&mut self) {
        self.slots.get_mut().values_mut().for_each(|slot| slot.warden.dismiss());
    }
}

fn ask_relay(layout: &Layout, index: usize, path: &str) -> anyhow::Result<String> {
    let url = format!("http://{}/{path}", layout.metrics(index));
    Ok(http().get(url).call()?.body_mut().read_to_string()?)
}

/// A client for the service's own ports.
fn http() -> ureq::Agent {
    let config = ureq::Agent::config_builder().proxy(None);
    config.timeout_global(Some(Duration::from_secs(10))).build().into()
}
