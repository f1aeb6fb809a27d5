//! The network between the servers of one machine, which can lose their packets.
//!
//! Each connection that could cross between sites passes a **gate**, which forwards its bytes. To
//! part two servers, the gate's sockets demand a time to live that no packet has. The kernel then
//! drops whatever comes for them, unanswered, so keepalives and retransmissions fail as on a cut
//! cable. That needs no right, and touches no socket but the gate's own.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::net::{Shutdown, SocketAddr};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, OnceLock, Weak};
use std::time::Duration;

use anyhow::Context;
use itertools::Itertools;
use parking_lot::Mutex;
use rustix::process::Pid;
use socket2::{SockRef, TcpKeepalive};
use tokio::io::Interest;
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::runtime::{Builder, Runtime};

use super::{Server, State, family};

const THREADS: usize = 2;
const BACKLOG: u32 = 4096;
const BUFFER_BYTES: usize = 64 << 10;
/// How long a connection is idle before its ends are asked whether they still have it.
const PROBE: Duration = Duration::from_secs(5);
/// How often a connection that came during a cut looks at whether that is over, and how many times.
const HEAL_POLL: (Duration, usize) = (Duration::from_millis(500), 240);

/// Who dials a gate.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Dialler {
    Phones,
    Server(Server),
    /// Any relay. Which one is looked up for each connection.
    Peers,
}

/// What has passed between phones and a service.
#[derive(Clone, Copy, Debug)]
#[allow(missing_docs)]
pub struct PhoneTraffic {
    pub connections: u64,
    pub uploaded_bytes: u64,
}

pub struct Network {
    shared: Arc<Shared>,
    runtime: Runtime,
}

#[derive(Default)]
struct Shared {
    map: Mutex<Map>,
    phone_connections: AtomicU64,
    phone_bytes: Arc<AtomicU64>,
}

#[derive(Default)]
struct Map {
    servers: BTreeMap<Server, Place>,
    /// The packets that the first sends to the second are lost.
    parted: BTreeSet<(Server, Server)>,
    gates: Vec<Arc<Gate>>,
    flows: Vec<Weak<Flow>>,
}

struct Place {
    state: State,
    warden: Pid,
    sent_bytes: Arc<AtomicU64>,
}

struct Gate {
    listener: TcpListener,
    dialler: Dialler,
    /// With several, it is a load balancer.
    targets: Mutex<Vec<(Server, SocketAddr)>>,
}

/// One connection through a gate.
struct Flow {
    dialler: Dialler,
    near: TcpStream,
    target: Server,
    far: OnceLock<TcpStream>,
}

impl Network {
    pub fn new() -> io::Result<Self> {
        let runtime = Builder::new_multi_thread().worker_threads(THREADS).enable_all().build()?;
        Ok(Self { shared: Arc::default(), runtime })
    }

    /// Opens a gate that leads nowhere yet, and returns its address.
    pub fn open(&self, address: SocketAddr, dialler: Dialler) -> anyhow::Result<SocketAddr> {
        let _entered = self.runtime.enter();
        let socket = TcpSocket::new_v4()?;
        socket.set_reuseaddr(true)?;
        let listener = socket.bind(address).and_then(|()| socket.listen(BACKLOG));
        let listener = listener.with_context(|| format!("cannot listen on {address}"))?;
        let address = listener.local_addr()?;
        let gate = Arc::new(Gate { listener, dialler, targets: Mutex::default() });
        self.shared.map.lock().gates.push(gate.clone());
        self.runtime.spawn(self.shared.clone().admit(gate));
        Ok(address)
    }

    /// Lets the gate at `address` lead to `server`, which listens on `inner`.
    pub fn lead(&self, address: SocketAddr, server: Server, inner: SocketAddr) {
        let map = self.shared.map.lock();
        let gates = map.gates.iter().filter(|it| it.listener.local_addr().ok() == Some(address));
        gates.for_each(|gate| gate.targets.lock().push((server, inner)));
    }

    /// Makes a server known, as one that is down.
    pub fn add(&self, server: Server, warden: Pid) {
        let place = Place { state: State::Down, warden, sent_bytes: Arc::default() };
        self.shared.map.lock().servers.insert(server, place);
    }

    pub fn state(&self, server: Server) -> State {
        self.shared.map.lock().state(server)
    }

    /// By the time that this returns, packets are lost or carried as `state` says.
    pub fn set(&self, servers: &[Server], state: State) -> io::Result<()> {
        let mut map = self.shared.map.lock();
        let places = map.servers.iter_mut().filter(|(server, _)| servers.contains(server));
        places.for_each(|(_, place)| place.state = state);
        for gate in &map.gates {
            let targets = gate.targets.lock();
            let parted = targets.iter().all(|(target, _)| map.parts(gate.dialler, *target));
            deafen(SockRef::from(&gate.listener), parted && !targets.is_empty())?;
        }
        let mut flows = map.flows.iter().filter_map(Weak::upgrade);
        flows.try_for_each(|flow| map.apply(&flow).map(drop))
    }

    /// Has the packets that one server sends to another lost, or ends that.
    pub fn set_parted(&self, from: Server, to: Server, is_parted: bool) -> io::Result<()> {
        let mut map = self.shared.map.lock();
        map.parted.remove(&(from, to));
        map.parted.extend(is_parted.then_some((from, to)));
        drop(map);
        self.set(&[], State::Up)
    }

    /// The bytes that a server has sent.
    pub fn sent_bytes(&self, server: Server) -> u64 {
        self.shared.map.lock().meter(server).load(Relaxed)
    }

    pub fn phone_traffic(&self) -> PhoneTraffic {
        PhoneTraffic {
            connections: self.shared.phone_connections.load(Relaxed),
            uploaded_bytes: self.shared.phone_bytes.load(Relaxed),
        }
    }

    /// Sets all counts back to 0.
    pub fn start_meters(&self) {
        let Shared { map, phone_connections, phone_bytes } = &*self.shared;
        map.lock().servers.values().for_each(|place| place.sent_bytes.store(0, Relaxed));
        phone_connections.store(0, Relaxed);
        phone_bytes.store(0, Relaxed);
    }
}

impl Shared {
    async fn admit(self: Arc<Self>, gate: Arc<Gate>) {
        for turn in 0.. {
            match gate.listener.accept().await {
                Ok((near, _)) => drop(tokio::spawn(self.clone().pass(gate.clone(), near, turn))),
                Err(_) => tokio::time::sleep(HEAL_POLL.0).await,
            }
        }
    }

    /// Carries a connection to its end. If anything fails, both of its ends are reset.
    async fn pass(self: Arc<Self>, gate: Arc<Gate>, near: TcpStream, turn: usize) {
        let dialler = match gate.dialler {
            Dialler::Peers => self.trace(&near).await.map_or(Dialler::Peers, Dialler::Server),
            known => known,
        };
        let Some((flow, address)) = self.map.lock().enter(&gate, dialler, near, turn) else {
            return;
        };
        if self.carry(&flow, address).await.is_err() {
            flow.sockets().for_each(|socket| drop(socket.set_linger(Some(Duration::ZERO))));
        }
    }

    /// The server that has dialled. Other connections must not wait for this search.
    async fn trace(&self, near: &TcpStream) -> Option<Server> {
        let (SocketAddr::V4(from), SocketAddr::V4(to)) =
            (near.peer_addr().ok()?, near.local_addr().ok()?)
        else {
            return None;
        };
        let inode = family::socket_inode(from, to).ok()?;
        let wardens =
            self.map.lock().servers.iter().map(|(it, place)| (*it, place.warden)).collect_vec();
        let search =
            move || Some(wardens.into_iter().find(|it| family::holds_socket(it.1, inode))?.0);
        tokio::task::spawn_blocking(search).await.ok()?
    }

    async fn carry(&self, flow: &Flow, address: SocketAddr) -> io::Result<()> {
        let is_parted = || self.map.lock().apply(flow);
        let mut polls = 0..HEAL_POLL.1;
        while is_parted()? {
            polls.next().ok_or(io::ErrorKind::TimedOut)?;
            tokio::time::sleep(HEAL_POLL.0).await;
        }
        let far = TcpStream::connect(address).await?;
        let far = flow.far.get_or_init(|| far);
        // A cut may have begun meanwhile.
        is_parted()?;
        flow.sockets().try_for_each(|socket| socket.set_tcp_nodelay(true))?;
        let sent = match flow.dialler {
            Dialler::Phones => {
                self.phone_connections.fetch_add(1, Relaxed);
                self.phone_bytes.clone()
            }
            Dialler::Server(relay) => self.map.lock().meter(relay),
            _ => Arc::default(),
        };
        let answered = self.map.lock().meter(flow.target);
        tokio::try_join!(pump(&flow.near, far, &sent), pump(far, &flow.near, &answered)).map(drop)
    }
}

impl Map {
    fn state(&self, server: Server) -> State {
        self.servers.get(&server).map_or(State::Down, |place| place.state)
    }

    fn meter(&self, server: Server) -> Arc<AtomicU64> {
        self.servers.get(&server).map(|place| place.sent_bytes.clone()).unwrap_or_default()
    }

    /// Whether packets between these two are lost.
    fn parts(&self, dialler: Dialler, target: Server) -> bool {
        let Dialler::Server(dialler) = dialler else { return self.state(target) == State::Silent };
        let states = [dialler, target].map(|server| self.state(server));
        let crosses = dialler.site().zip(target.site()).is_some_and(|(from, to)| from != to);
        states.contains(&State::Silent) || crosses && states.contains(&State::Cut)
    }

    /// Gives a new connection to the gate's living targets in turn.
    fn enter(
        &mut self,
        gate: &Gate,
        dialler: Dialler,
        near: TcpStream,
        turn: usize,
    ) -> Option<(Arc<Flow>, SocketAddr)> {
        let targets = gate.targets.lock();
        let living: Vec<_> = targets.iter().filter(|it| self.state(it.0).is_running()).collect();
        let &(target, address) =
            turn.checked_rem(living.len()).map(|index| living[index]).or(targets.first())?;
        let flow = Arc::new(Flow { dialler, near, target, far: OnceLock::new() });
        if self.flows.len() == self.flows.capacity() {
            self.flows.retain(|flow| flow.strong_count() > 0);
        }
        self.flows.push(Arc::downgrade(&flow));
        Some((flow, address))
    }

    /// Makes a connection lose or carry its packets. Returns whether it loses them.
    fn apply(&self, flow: &Flow) -> io::Result<bool> {
        let one_way = match flow.dialler {
            Dialler::Server(dialler) => [(dialler, flow.target), (flow.target, dialler)]
                .map(|way| self.parted.contains(&way)),
            _ => [false; 2],
        };
        let both_ways = self.parts(flow.dialler, flow.target);
        let parted = both_ways || one_way.contains(&true);
        for (socket, is_lost) in flow.sockets().zip(one_way) {
            // An end that gave up during a cut is found out after it.
            match parted {
                true => socket.set_keepalive(false),
                false => socket.set_tcp_keepalive(&TcpKeepalive::new().with_time(PROBE)),
            }?;
            deafen(socket, both_ways || is_lost)?;
        }
        Ok(parted)
    }
}

impl Flow {
    fn sockets(&self) -> impl Iterator<Item = SockRef<'_>> {
        [&self.near].into_iter().chain(self.far.get()).map(SockRef::from)
    }
}

async fn pump(from: &TcpStream, to: &TcpStream, meter: &AtomicU64) -> io::Result<()> {
    let read = || {
        let mut bytes = Vec::with_capacity(BUFFER_BYTES);
        from.try_read_buf(&mut bytes).map(|_| bytes)
    };
    loop {
        let bytes = from.async_io(Interest::READABLE, read).await?;
        if bytes.is_empty() {
            return SockRef::from(to).shutdown(Shutdown::Write);
        }
        meter.fetch_add(bytes.len() as u64, Relaxed);
        let mut rest = &bytes[..];
        while !rest.is_empty() {
            rest = &rest[to.async_io(Interest::WRITABLE, || to.try_write(rest)).await?..];
        }
    }
}

#[cfg(target_os = "linux")]
fn deafen(socket: SockRef<'_>, deaf: bool) -> io::Result<()> {
    socket.set_min_ttl_v4(if deaf { 255 } else { 0 })
}

#[cfg(not(target_os = "linux"))]
fn deafen(_: SockRef<'_>, _: bool) -> io::Result<()> {
    Err(io::ErrorKind::Unsupported.into())
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use std::io::{Read, Write};
    use std::net::{Ipv4Addr, TcpListener, TcpStream};

    use super::*;

    #[test]
    fn a_cut_loses_packets_between_sites_until_it_heals() {
        let (network, twin) = (Network::new().unwrap(), Server::Relay(3));
        let any = SocketAddr::from((Ipv4Addr::LOCALHOST, 0));
        let server = TcpListener::bind(any).unwrap();
        network.add(twin, rustix::process::getpid());
        let [inside, outside, doomed] = [0, 1, 2].map(|relay| {
            let gate = network.open(any, Dialler::Server(Server::Relay(relay))).unwrap();
            network.lead(gate, twin, server.local_addr().unwrap());
            (TcpStream::connect(gate).unwrap(), server.accept().unwrap().0)
        });
        let send = |ends: &(TcpStream, TcpStream)| (&ends.0).write_all(b"x").unwrap();
        let receive = |ends: &(TcpStream, TcpStream)| (&ends.1).read_exact(&mut [0]).unwrap();

        network.set(&[twin], State::Cut).unwrap();
        let patience = Duration::from_millis(300);
        SockRef::from(&doomed.0).set_tcp_user_timeout(Some(patience)).unwrap();
        [&inside, &outside, &doomed].into_iter().for_each(send);
        receive(&inside);
        // Only the kernel's own timer ends a connection whose bytes nobody acknowledges.
        assert_eq!((&doomed.0).read(&mut [0]).unwrap_err().kind(), io::ErrorKind::TimedOut);
        let dial = TcpStream::connect_timeout(&outside.0.peer_addr().unwrap(), patience);
        assert_eq!(dial.unwrap_err().kind(), io::ErrorKind::TimedOut);

        network.set(&[twin], State::Up).unwrap();
        receive(&outside);
    }
}
