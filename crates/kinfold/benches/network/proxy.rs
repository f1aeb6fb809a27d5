//! A phone's slow link, as proxies in front of its relays.

use std::net::SocketAddr;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use kinfold::Contact;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{OwnedReadHalf, OwnedWriteHalf};
use tokio::net::{TcpListener, TcpStream};
use tokio::time::{Instant, sleep_until};

/// How much the link takes in ahead of what it has sent, like a router's queue.
const QUEUE: Duration = Duration::from_millis(50);

/// One link, which all its connections share. TCP's own handshake and headers cost nothing.
pub struct Link {
    /// From the phone.
    pub up: Arc<Direction>,
    pub down: Arc<Direction>,
}

pub struct Direction {
    pub bits_per_s: f64,
    delay: Duration,
    /// When all that it has taken will have been sent, and how many bytes that is.
    taken: Mutex<(Instant, u64)>,
}

impl Link {
    pub fn new(bits_per_s: f64, round_trip: Duration) -> Self {
        let direction = || {
            let taken = Mutex::new((Instant::now(), 0));
            Arc::new(Direction { bits_per_s, delay: round_trip / 2, taken })
        };
        Self { up: direction(), down: direction() }
    }

    /// The same relays, at addresses that lead over this link.
    pub async fn lead_to(&self, relays: &[Contact]) -> Vec<Contact> {
        let mut contacts = Vec::new();
        for relay in relays {
            let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
            let address = Some(listener.local_addr().unwrap().to_string());
            let target = relay.address.as_ref().unwrap().parse().unwrap();
            tokio::spawn(accept(listener, target, self.up.clone(), self.down.clone()));
            contacts.push(Contact { address, key: relay.key });
        }
        contacts
    }
}

impl Direction {
    pub fn bytes(&self) -> u64 {
        self.taken.lock().unwrap().1
    }

    /// Returns when the last of these bytes will have been sent.
    fn take(&self, bytes: usize) -> Instant {
        let (sent, total) = &mut *self.taken.lock().unwrap();
        let time = Duration::from_secs_f64(8.0 * bytes as f64 / self.bits_per_s);
        (*sent, *total) = (Instant::now().max(*sent) + time, *total + bytes as u64);
        *sent
    }

    async fn carry(self: Arc<Self>, mut from: OwnedReadHalf, mut to: OwnedWriteHalf) {
        let (sender, mut on_the_way) = tokio::sync::mpsc::unbounded_channel::<(Instant, Vec<u8>)>();
        tokio::spawn(async move {
            while let Some((due, bytes)) = on_the_way.recv().await {
                sleep_until(due).await;
                to.write_all(&bytes).await.ok();
            }
        });
        let mut buffer = vec![0; 16 << 10];
        while let Ok(bytes @ 1..) = from.read(&mut buffer).await {
            let sent = self.take(bytes);
            sender.send((sent + self.delay, buffer[..bytes].to_vec())).ok();
            sleep_until(sent - QUEUE).await;
        }
    }
}

async fn accept(listener: TcpListener, to: SocketAddr, up: Arc<Direction>, down: Arc<Direction>) {
    while let Ok((near, _)) = listener.accept().await {
        let Ok(far) = TcpStream::connect(to).await else { continue };
        near.set_nodelay(true).and(far.set_nodelay(true)).unwrap();
        let (near, far) = (near.into_split(), far.into_split());
        tokio::spawn(up.clone().carry(near.0, far.1));
        tokio::spawn(down.clone().carry(far.0, near.1));
    }
}
