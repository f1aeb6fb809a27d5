//! A service on loopback, with a gate before each relay's port for other relays.

use std::net::SocketAddr;
use std::path::PathBuf;

use kinfold::cells::{CellState, Description, LocalRelay, Operator, PeerStatus, RelayStatus};
use kinfold::{Contact, Relay, RelayOptions};
use kinfold_fleet::ports::Ports;
use tokio::io::copy_bidirectional;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;

use crate::cluster::{Cluster, eventually};

pub struct Service {
    pub phones: Cluster,
    pub description: Description,
    pub relays: Vec<Relay>,
    pub gates: Vec<Gate>,
    ports: Vec<LocalRelay>,
}

/// Passes on the connections that other relays dial.
pub struct Gate(watch::Sender<Flow>);

#[derive(Clone, Copy, PartialEq)]
pub enum Flow {
    Open,
    /// The connections that there are, or that come meanwhile, stay open and never pass a byte again.
    Stopped,
}

impl Service {
    pub async fn start(cells: usize, relays: usize) -> Self {
        let (mut ports, mut gates) = (Vec::new(), Vec::new());
        for _ in 0..relays {
            let (own, gate) = gated_ports().await;
            ports.push(own);
            gates.push(gate);
        }
        let (phones, description) =
            (Cluster::start(0).await, Description::local(cells, ports.clone()));
        let mut service = Self {
            phones: phones.without_listener(),
            description,
            relays: Vec::new(),
            gates,
            ports,
        };
        service.description.init(&service.folder()).unwrap();
        for index in 0..relays {
            service.relays.push(service.start_relay(index).await);
        }
        service.whole().await;
        service
    }

    pub fn folder(&self) -> PathBuf {
        self.phones.home("service")
    }

    pub fn settings(&self, index: usize) -> PathBuf {
        self.folder().join(&self.description.relays[index].name).join("relay.toml")
    }

    /// Describes a new relay on ports of its own, in place of relay `index` or after the last.
    pub async fn describe(&mut self, index: usize, name: &str, cell: Option<u16>) {
        let (ports, gate) = gated_ports().await;
        let mut relay = Description::local(0, [ports]).relays.remove(0);
        (relay.name, relay.site, relay.cell) =
            (name.into(), self.description.sites[index % 3].clone(), cell);
        let place = index..self.ports.len().min(index + 1);
        self.description.relays.splice(place.clone(), [relay]);
        self.ports.splice(place.clone(), [ports]);
        self.gates.splice(place, [gate]);
    }

    pub fn operator(&self) -> Operator {
        let path = self.folder().join("service.toml");
        self.description.save(&path).unwrap();
        Operator::load(&path).unwrap().unwrap()
    }

    pub fn metrics(&self, index: usize) -> SocketAddr {
        self.ports[index].metrics.unwrap()
    }

    /// The service, for a phone that reaches only these relays.
    pub fn contact(&self, relays: &[usize]) -> Contact {
        let addresses = Vec::from_iter(relays.iter().map(|it| self.ports[*it].listen.to_string()));
        Contact { key: self.relays[0].contact().key, address: Some(addresses.join("+")) }
    }

    pub async fn start_relay(&self, index: usize) -> Relay {
        Relay::start(RelayOptions::load(&self.settings(index)).unwrap()).await.unwrap()
    }

    /// What a relay that runs says of its twins.
    pub async fn twins(&self, index: usize) -> Vec<PeerStatus> {
        self.status(index).await.twins
    }

    pub async fn status(&self, index: usize) -> RelayStatus {
        let operator = Operator::load(&self.settings(index)).unwrap().unwrap();
        let ask = async || operator.status().await.swap_remove(index).status;
        eventually("a relay to answer", ask).await
    }

    /// Waits until a relay gives this cause for not working with a twin.
    pub async fn fault(&self, index: usize, twin: &str, cause: &str) {
        let is_given = |it: &PeerStatus| {
            it.name == twin && it.fault.as_ref().is_some_and(|fault| fault.contains(cause))
        };
        eventually(cause, async || self.twins(index).await.into_iter().find(is_given)).await;
    }

    /// Waits until every relay works with all that it needs, and has caught up.
    pub async fn whole(&self) {
        for index in 0..self.relays.len() {
            let works = async || {
                let RelayStatus { twins, trunks, .. } = self.status(index).await;
                twins.iter().chain(&trunks).all(|it| it.fault.is_none())
            };
            eventually("the cells to be whole", async || works().await.then_some(())).await;
        }
        let operator = Operator::load(&self.settings(0)).unwrap().unwrap();
        let are_level = async || {
            let (layout, reports) = (operator.layout(), operator.status().await);
            let mut states =
                layout.cells().into_iter().map(|it| CellState::of(it, layout, &reports));
            states.all(|state| state == CellState::Whole).then_some(())
        };
        eventually("the cells to catch up", are_level).await;
    }
}

impl Gate {
    fn open(listener: TcpListener, to: SocketAddr) -> Self {
        let (gate, flow) = watch::channel(Flow::Open);
        tokio::spawn(async move {
            while let Ok((mut near, _)) = listener.accept().await {
                let mut flow = flow.clone();
                tokio::spawn(async move {
                    let Ok(mut far) = TcpStream::connect(to).await else { return };
                    [&near, &far].iter().for_each(|it| drop(it.set_nodelay(true)));
                    tokio::select! {
                        biased;
                        _ = flow.wait_for(|it| *it == Flow::Stopped) => {}
                        _ = copy_bidirectional(&mut near, &mut far) => return,
                    }
                    std::future::pending().await
                });
            }
        });
        Self(gate)
    }

    pub fn set(&self, flow: Flow) {
        self.0.send_replace(flow);
    }
}

async fn gated_ports() -> (LocalRelay, Gate) {
    let [listen, metrics, relays_listen] = [(); 3].map(|()| own_address());
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap();
    let ports = LocalRelay { listen, metrics: Some(metrics), relays_listen, address };
    (ports, Gate::open(listener, relays_listen))
}

/// It stays free while its relay is down.
pub fn own_address() -> SocketAddr {
    Ports::claim_for_good().unwrap()
}
