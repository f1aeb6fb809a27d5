//! Takes newly founded phones from the host that made them to the hosts where they live. A parcel
//! has one band's phones for one host, and waits in a file until set-up is over.

use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::time::Duration;

use kinfold::store::FileStore;
use kinfold::vault::FileVault;
use kinfold::{Row, Store, Vault};
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::task::spawn_blocking;
use tokio::time::timeout;

use super::layout::{Place, Position};
use super::records;

/// The first byte of a request for a parcel, on the port that also serves notes.
pub const REQUEST: u8 = 1;
const FETCH_MAX: Duration = Duration::from_secs(30);
const CACHE_BYTES: usize = 1 << 20;

/// The contents of a closed phone's store and vault.
#[derive(Serialize, Deserialize)]
pub struct Image {
    /// The phone.
    pub phone: Place,
    /// Its store.
    pub rows: Vec<Row>,
    /// Its vault.
    pub vault: Vec<u8>,
}

/// Keeps the parcel of a band for the host `to`, durably.
pub fn keep(data: &Path, band: u32, to: Position, images: &[&Image]) -> anyhow::Result<()> {
    records::store_bytes(&path(data, band, to), &postcard::to_stdvec(images)?)
}

/// Removes that parcel, if it is there.
pub fn discard(data: &Path, band: u32, to: Position) -> std::io::Result<()> {
    unless_missing(std::fs::remove_file(path(data, band, to)))
}

/// Answers a request, after its first byte.
pub async fn serve(data: &Path, mut stream: TcpStream) -> anyhow::Result<()> {
    let answer = async {
        let path = path(data, stream.read_u32().await?, stream.read_u8().await?);
        let bytes = spawn_blocking(|| std::fs::read(path)).await??;
        Ok(stream.write_all(&bytes).await?)
    };
    timeout(FETCH_MAX, answer).await?
}

/// Fetches a parcel from the host at `address`. One that was cut short does not decode.
pub async fn fetch(address: &str, band: u32, to: Position) -> anyhow::Result<Vec<Image>> {
    let ask = async {
        let (mut stream, mut bytes) = (TcpStream::connect(address).await?, Vec::new());
        stream.write_all(&[&[REQUEST][..], &band.to_be_bytes(), &[to]].concat()).await?;
        stream.read_to_end(&mut bytes).await?;
        Ok(postcard::from_bytes(&bytes)?)
    };
    timeout(FETCH_MAX, ask).await?
}

impl Image {
    /// Writes the phone into `home` with the library's own store and vault, over any earlier try.
    pub fn install(&self, home: &Path) -> anyhow::Result<()> {
        unless_missing(std::fs::remove_dir_all(home))?;
        let mut store = FileStore::open(&home.join("data"), CACHE_BYTES)?;
        self.rows.iter().try_for_each(|(key, value)| store.put(key, value))?;
        store.commit()?;
        Ok(FileVault::open(&home.join("vault"))?.store(&self.vault)?)
    }
}

fn path(data: &Path, band: u32, to: Position) -> PathBuf {
    data.join(format!("parcel-{band}-{to}"))
}

fn unless_missing(result: std::io::Result<()>) -> std::io::Result<()> {
    result.or_else(|error| if error.kind() == ErrorKind::NotFound { Ok(()) } else { Err(error) })
}
