//! The limit: the same TLS, sending the same bytes from memory, and checking nothing.

use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use kinfold::crypto::SigningSecret;
use kinfold::{Contact, Counters, RelayOptions, open_key_file};
use rustls::server::AlwaysResolvesServerRawPublicKeys;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpListener;
use tokio::task::JoinSet;

use crate::Server;
use crate::load::Load;
use crate::net::tls::{Credentials, acceptor, connect};
use crate::process::{Service, report};
use crate::size::size;

const PAGE_BYTES: usize = 64 << 10;
const TRIAL: Duration = Duration::from_millis(size(4000, 200));
const AT_ONCE: usize = 8;

/// The child's side.
pub async fn serve(service: Service) {
    let secret = open_key_file(&RelayOptions::new(service.home).key_file).unwrap();
    let key = AlwaysResolvesServerRawPublicKeys::new(Credentials::new(&secret).signer);
    let acceptor = acceptor(Arc::new(key), None).unwrap();
    let listener = TcpListener::bind(service.address).await.unwrap();
    tokio::spawn(async move {
        while let Ok((stream, _)) = listener.accept().await {
            stream.set_nodelay(true).unwrap();
            let handshake = acceptor.accept(stream);
            tokio::spawn(async move {
                let (mut socket, mut page) = (handshake.await?, vec![0; PAGE_BYTES]);
                let (up, down) = (socket.read_u64().await?, socket.read_u64().await?);
                for bytes in pages(down) {
                    socket.write_all(&page[..bytes]).await?;
                }
                socket.flush().await?;
                socket.read_exact(&mut page[..up as usize]).await?;
                socket.write_u8(0).await?;
                socket.flush().await
            });
        }
    });
    report(async || Counters::default()).await;
}

/// Returns how many calls that send and receive `bytes` it serves in a second.
pub fn measure(load: &Load, server: &mut Server, bytes: [u64; 2]) -> f64 {
    let (cpu, start, mut callers) = (server.process.read().cpu, Instant::now(), JoinSet::new());
    for _ in 0..AT_ONCE {
        let contact = server.contact.clone();
        let caller = async move {
            let mut count = 0;
            while start.elapsed() < TRIAL {
                call(&contact, bytes).await.unwrap();
                count += 1;
            }
            count
        };
        callers.spawn_on(caller, load.runtime.handle());
    }
    let count: f64 = load.runtime.block_on(callers.join_all()).into_iter().sum::<u32>().into();
    let per_s = count / start.elapsed().as_secs_f64();
    let each_ms = (server.process.read().cpu - cpu).as_secs_f64() * 1e3 / count;
    println!("{:12} {per_s:11.0} {each_ms:9.2}", "bare TLS");
    per_s
}

async fn call(server: &Contact, [up, down]: [u64; 2]) -> io::Result<()> {
    let mut socket = connect(
        &Credentials::new(&SigningSecret::from_bytes([1; 32])),
        server,
        kinfold::DialRank(0),
    )
    .await?;
    let mut page = vec![0; PAGE_BYTES];
    socket.write_all(&[up, down].map(u64::to_be_bytes).concat()).await?;
    socket.flush().await?;
    for bytes in pages(down) {
        socket.read_exact(&mut page[..bytes]).await?;
    }
    socket.write_all(&page[..up as usize]).await?;
    socket.flush().await?;
    socket.read_u8().await.map(drop)
}

fn pages(bytes: u64) -> impl Iterator<Item = usize> {
    (0..bytes as usize).step_by(PAGE_BYTES).map(move |at| PAGE_BYTES.min(bytes as usize - at))
}
