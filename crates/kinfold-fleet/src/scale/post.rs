//! Carries notes between the hosts of a group. Each host appends to one log on its own disk and
//! keeps a copy of each partner's, so a destroyed machine's acknowledgements are still checked.
//!
//! A log is served only as far as it is durable. A reader sends the length of its copy, and gets
//! what follows for as long as it stays connected.

use std::fs::File;
use std::io::{self, BufReader, Read, Write};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use parking_lot::{Mutex, MutexGuard};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout};

use super::layout::Position;
use super::ledger::{Ledger, Note};
use super::parcel;

/// The first byte of a request for notes.
const REQUEST: u8 = 0;

const NOTE_BYTES_MAX: u32 = 64 << 20;
const CHECKSUM_BYTES: usize = 8;
const RETRY: Duration = Duration::from_millis(500);
/// Waiters look at the ledger at most this often.
const COALESCE: Duration = Duration::from_millis(20);

/// One host's log, its copies of the others, and the ledger that they add up to.
pub struct Post {
    me: Position,
    folder: PathBuf,
    patience: Duration,
    logs: Vec<File>,
    ledger: Mutex<Ledger>,
    changed: watch::Sender<()>,
    durable_bytes: watch::Sender<u64>,
}

impl Post {
    /// Reads the logs in `folder`, serves this host's, and follows those at the other addresses.
    pub fn start(
        folder: &Path,
        me: Position,
        addresses: &[String],
        listener: TcpListener,
        patience: Duration,
    ) -> anyhow::Result<Arc<Self>> {
        let (mut ledger, mut logs) = (Ledger::default(), Vec::new());
        for author in 0..addresses.len() as Position {
            let path = folder.join(format!("notes-{author}"));
            let log = replay(&path, |note| ledger.apply(author, note));
            logs.push(log.with_context(|| format!("cannot read {path:?}"))?);
        }
        let (changed, durable_bytes) = (watch::Sender::new(()), watch::Sender::new(0));
        let (folder, ledger) = (folder.to_owned(), Mutex::new(ledger));
        let post = Arc::new(Self { me, folder, patience, logs, ledger, changed, durable_bytes });
        post.sync_now()?;
        for (author, address) in (0..).zip(addresses).filter(|(author, _)| *author != me) {
            tokio::spawn(post.clone().follow(author, address.clone()));
        }
        tokio::spawn(post.clone().accept(listener));
        Ok(post)
    }

    /// What is known now. Do not hold it across an await.
    pub fn ledger(&self) -> MutexGuard<'_, Ledger> {
        self.ledger.lock()
    }

    /// Adds a note. It survives a kill at once, and reaches partners after the next sync.
    pub fn write(&self, note: Note) -> anyhow::Result<()> {
        let body = postcard::to_stdvec(&note)?;
        let length = u32::try_from(body.len() + CHECKSUM_BYTES)?.to_be_bytes();
        let frame = [&length[..], &checksum(&body), &body].concat();
        Ok(self.append(self.me, &frame, note)?)
    }

    /// Adds a note and syncs.
    pub async fn publish(self: &Arc<Self>, note: Note) -> anyhow::Result<()> {
        self.write(note)?;
        self.sync().await
    }

    /// Makes this host's notes survive a power loss, and lets partners have them.
    pub async fn sync(self: &Arc<Self>) -> anyhow::Result<()> {
        let post = self.clone();
        Ok(tokio::task::spawn_blocking(move || post.sync_now()).await??)
    }

    /// Makes the copies of the partners' logs survive a power loss. In between, what a power loss
    /// takes is copied again.
    pub fn sync_copies(&self) -> io::Result<()> {
        self.logs.iter().try_for_each(File::sync_data)
    }

    /// Waits until `look` finds something in the ledger.
    pub async fn wait<T>(&self, mut look: impl FnMut(&Ledger) -> Option<T>) -> T {
        let mut changes = self.changed.subscribe();
        loop {
            changes.mark_unchanged();
            if let Some(found) = look(&self.ledger()) {
                return found;
            }
            changes.changed().await.expect("this holds the sender");
            sleep(COALESCE).await;
        }
    }

    /// Waits until `holds` is true of the ledger.
    pub async fn until(&self, holds: impl Fn(&Ledger) -> bool) {
        self.wait(|ledger| holds(ledger).then_some(())).await;
    }

    fn log(&self, author: Position) -> &File {
        &self.logs[usize::from(author)]
    }

    fn append(&self, author: Position, frame: &[u8], note: Note) -> io::Result<()> {
        let mut ledger = self.ledger();
        self.log(author).write_all(frame)?;
        ledger.apply(author, note);
        self.changed.send_replace(());
        Ok(())
    }

    fn sync_now(&self) -> io::Result<()> {
        let length = {
            let _between_notes = self.ledger();
            self.log(self.me).metadata()?.len()
        };
        if length > *self.durable_bytes.borrow() {
            self.log(self.me).sync_data()?;
            self.durable_bytes.send_modify(|durable| *durable = length.max(*durable));
        }
        Ok(())
    }

    async fn accept(self: Arc<Self>, listener: TcpListener) {
        loop {
            match listener.accept().await {
                Ok((stream, _)) => drop(tokio::spawn(self.clone().serve(stream))),
                Err(_) => sleep(RETRY).await,
            }
        }
    }

    async fn serve(self: Arc<Self>, mut stream: TcpStream) -> anyhow::Result<()> {
        if timeout(self.patience, stream.read_u8()).await?? == parcel::REQUEST {
            return parcel::serve(&self.folder, stream).await;
        }
        stream.set_nodelay(true)?;
        let mut sent = timeout(self.patience, stream.read_u64()).await??;
        let mut durable = self.durable_bytes.subscribe();
        loop {
            let end = *durable.borrow_and_update();
            while sent < end {
                let mut piece = vec![0; (end - sent).min(256 << 10) as usize];
                self.log(self.me).read_exact_at(&mut piece, sent)?;
                stream.write_all(&piece).await?;
                sent += piece.len() as u64;
            }
            // An empty frame is a sign of life.
            if timeout(self.patience / 3, durable.changed()).await.is_err() {
                stream.write_u32(0).await?;
            }
        }
    }

    async fn follow(self: Arc<Self>, author: Position, address: String) {
        let mut heard = Instant::now();
        loop {
            // Only a fresh attempt counts: this host may be the one that was paused.
            let overdue = heard.elapsed() > self.patience;
            let _broken = self.copy(author, &address, &mut heard).await;
            if overdue && heard.elapsed() > self.patience && self.ledger().gone.insert(author) {
                self.changed.send_replace(());
            }
            sleep(RETRY).await;
        }
    }

    async fn copy(&self, author: Position, from: &str, heard: &mut Instant) -> anyhow::Result<()> {
        let mut stream = timeout(self.patience / 3, TcpStream::connect(from)).await??;
        let length = self.log(author).metadata()?.len().to_be_bytes();
        stream.write_all(&[&[REQUEST][..], &length].concat()).await?;
        let mut stream = tokio::io::BufReader::with_capacity(64 << 10, stream);
        loop {
            let length = timeout(self.patience * 2 / 3, stream.read_u32()).await??;
            anyhow::ensure!(length <= NOTE_BYTES_MAX, "a note is too long");
            *heard = Instant::now();
            self.ledger().gone.remove(&author);
            if length > 0 {
                let mut frame = length.to_be_bytes().to_vec();
                frame.resize(4 + length as usize, 0);
                timeout(self.patience, stream.read_exact(&mut frame[4..])).await??;
                self.append(author, &frame, decode(&frame[4..]).context("a damaged note")?)?;
            }
        }
    }
}

/// Opens a log, hands over its notes, and cuts off what a power loss left half written.
fn replay(path: &Path, mut take: impl FnMut(Note)) -> io::Result<File> {
    let file = File::options().read(true).append(true).create(true).open(path)?;
    let mut reader = BufReader::new(&file);
    let mut next = || {
        let mut length = [0; 4];
        reader.read_exact(&mut length).ok()?;
        let mut rest = vec![0; u32::from_be_bytes(length).min(NOTE_BYTES_MAX) as usize];
        reader.read_exact(&mut rest).ok()?;
        Some((decode(&rest)?, 4 + rest.len() as u64))
    };
    let mut sound_bytes = 0;
    while let Some((note, bytes)) = next() {
        take(note);
        sound_bytes += bytes;
    }
    file.set_len(sound_bytes)?;
    Ok(file)
}

fn decode(bytes: &[u8]) -> Option<Note> {
    let (sum, body) = bytes.split_first_chunk()?;
    (*sum == checksum(body)).then(|| postcard::from_bytes(body).ok())?
}

fn checksum(body: &[u8]) -> [u8; CHECKSUM_BYTES] {
    blake3::hash(body).as_bytes().as_chunks().0[0]
}
