//! The async side of a node's thread: starting it, calling it and ending it.

use std::sync::{Arc, mpsc};
use std::thread;
use std::time::Duration;

use kinfold_core::limits::CALLS_BYTES_MAX;
use kinfold_core::{Busy, DiskError, Node, PeerKey};
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, oneshot, watch};
use tokio_util::sync::CancellationToken;

use super::inbox::Inbox;
use super::waiters::{Waiters, answer};
use super::{Clock, Driver, Input, is_outlasted, open, threads};
use crate::files::cannot;
use crate::net::{Directory, Meter, Proxy, Settings};
use crate::phone::Home;
use crate::{Error, Result};

/// The least that a call counts for, so that at most 1,024 wait.
const CALL_BYTES_MIN: usize = 16 << 10;

/// Dropping it closes the node.
pub struct Handle {
    pub key: Arc<Mutex<PeerKey>>,
    pub directory: Arc<Directory>,
    pub meter: Arc<Meter>,
    pub proxy: Arc<Mutex<Option<Proxy>>>,
    inbox: Inbox,
    /// The process that has the thread. A child that was forked from it has not.
    process: u32,
    room: Arc<Semaphore>,
    killed: CancellationToken,
    switch: Mutex<CancellationToken>,
    /// How the thread ended, once it has let go of its files and its listener.
    ended: watch::Receiver<Option<Result<()>>>,
}

/// A call's place in the queue.
pub struct Place(#[expect(dead_code, reason = "it is held for its drop")] OwnedSemaphorePermit);

impl Handle {
    /// Starts the thread, and returns once the node is open and its first flush is done.
    pub async fn start(
        mut home: Home,
        settings: Settings,
        clock: Clock,
        connected: bool,
    ) -> Result<Self> {
        let (sender, inputs) = mpsc::channel();
        let (end, ended) = watch::channel(None);
        let killed = CancellationToken::new();
        let switch = killed.child_token();
        let (directory, meter) = (settings.directory.clone(), settings.meter.clone());
        let proxy = settings.proxy.clone();
        let key = Arc::new(Mutex::new(PeerKey::default()));
        let shared = (sender.clone(), killed.clone(), switch.clone(), key.clone());
        let (opened, is_open) = oneshot::channel();
        let run = move || {
            let (sender, killed, switch, key) = shared;
            let live = open(&mut home, &settings, &clock, false)?;
            *key.lock() = live.credentials.key;
            let opened = answer(opened, Ok(()));
            let driver = Driver {
                answers: vec![Box::new(|failure| opened(failure.filter(|it| !is_outlasted(it))))],
                key,
                home,
                settings,
                inbox: Inbox { sender, thread: thread::current() },
                clock,
                node: Ok(live),
                openings: 1,
                suspensions: 0,
                backoff: Duration::ZERO,
                waiters: Waiters::default(),
                connected,
                switch,
                metered: false,
            };
            driver.run(&inputs, &killed)
        };
        let thread = threads::run(move || drop(end.send_replace(Some(run()))))
            .map_err(cannot("start a thread"))?;
        let handle = Self {
            key,
            directory,
            meter,
            proxy,
            inbox: Inbox { sender, thread },
            process: std::process::id(),
            room: Arc::new(Semaphore::new(CALLS_BYTES_MAX)),
            killed,
            switch: Mutex::new(switch),
            ended,
        };
        match is_open.await {
            Ok(Ok(())) => {}
            Ok(Err(error)) => {
                handle.kill().await;
                return Err(error);
            }
            Err(_) => return Err(handle.ended().await.err().unwrap_or(Error::Closed)),
        }
        Ok(handle)
    }

    /// A place for a call that carries `bytes`, or `busy`.
    pub fn place(&self, bytes: usize) -> Result<Place> {
        let place = self.room.clone().try_acquire_many_owned(cost(bytes));
        place.map(Place).map_err(|_| Error::Busy(Busy::Overloaded))
    }

    /// Waits in turn for a place: for the later steps of something that was already taken.
    pub async fn await_place(&self, bytes: usize) -> Result<Place> {
        let place = self.room.clone().acquire_many_owned(cost(bytes)).await;
        place.map(Place).map_err(|_| Error::Closed)
    }

    /// Runs `call` on the node's thread, and returns its result after the flush. Without a
    /// `place` it is never refused: that is for settings and for ending work.
    pub async fn call<T: Send + 'static>(
        &self,
        place: Option<Place>,
        call: impl FnOnce(&mut Driver) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        self.check_process()?;
        let (reply, result) = oneshot::channel();
        self.inbox.send(Input::Call(Box::new(move |driver| {
            let result = call(driver).inspect_err(|error| driver.check(error));
            let answer = answer(reply, result);
            Box::new(move |failure| {
                drop(place);
                answer(failure);
            })
        })));
        result.await.unwrap_or(Err(Error::Closed))
    }

    /// The same for a call that only reads, also amid a move. If the disk is too full for what shared its flush, it runs once
    /// more, alone, on what is stored.
    pub async fn read<T: Send + 'static>(
        &self,
        place: Place,
        read: impl Fn(&mut Node) -> Result<T> + Send + Sync + 'static,
    ) -> Result<T> {
        let (read, (reply, mut result)) = (Arc::new(read), oneshot::channel());
        let first = read.clone();
        match self.call(Some(place), move |driver| first(driver.node_amid_move()?)).await {
            Err(Error::Disk(DiskError::Full)) => {}
            result => return result,
        }
        // The answer goes by itself, so that no later call of the batch fails it.
        let again = move |driver: &mut Driver| Ok(reply.send(driver.read_alone(&*read)).is_ok());
        self.call(Some(self.await_place(0).await?), again).await.ok();
        result.try_recv().unwrap_or(Err(Error::Closed))
    }

    /// The same for a call that saves. Once it has run, a failure may or may not undo that.
    pub async fn save<T: Send + 'static>(
        &self,
        place: Place,
        save: impl FnOnce(&mut Driver) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let (made, mut was_made) = oneshot::channel();
        let save = move |driver: &mut Driver| save(driver).inspect(|_| _ = made.send(()));
        self.call(Some(place), save).await.map_err(|error| match was_made.try_recv() {
            Ok(()) => Error::Unknown(error.into()),
            Err(_) => error,
        })
    }

    /// Changes a setting that outlasts the node, so that it holds through a repair too.
    pub async fn set(&self, change: impl FnOnce(&mut Driver) + Send + 'static) -> Result<()> {
        let set = self.try_set(|driver| {
            change(driver);
            Ok(())
        });
        set.await
    }

    /// The same for a change that may be refused.
    pub async fn try_set(
        &self,
        change: impl FnOnce(&mut Driver) -> Result<()> + Send + 'static,
    ) -> Result<()> {
        match self.call(None, change).await {
            Err(Error::Disk(error)) if is_outlasted(&error) => Ok(()),
            result => result,
        }
    }

    /// Runs `register` on the node's thread, and waits for the reply that it files.
    pub async fn wait<T: Send + 'static>(
        &self,
        register: impl FnOnce(&mut Driver, oneshot::Sender<Result<T>>) -> Result<()> + Send + 'static,
    ) -> Result<T> {
        let (reply, result) = oneshot::channel();
        let unanswered = match self.call(None, move |driver| register(driver, reply)).await {
            Ok(()) => Error::Closed,
            // A reply that was filed outlasts the repair.
            Err(Error::Disk(error)) if is_outlasted(&error) => error.into(),
            Err(error) => return Err(error),
        };
        result.await.unwrap_or(Err(unanswered))
    }

    /// What the next [`Self::cut`] cancels.
    pub fn switch(&self) -> CancellationToken {
        self.switch.lock().clone()
    }

    /// Cuts all connections now, even if the node's thread is busy.
    pub fn cut(&self) {
        std::mem::replace(&mut *self.switch.lock(), self.killed.child_token()).cancel();
    }

    /// Ends the thread after the calls that already wait.
    pub async fn close(&self) -> Result<()> {
        self.inbox.send(Input::Stop);
        self.ended().await
    }

    /// Ends the thread without another flush.
    pub async fn kill(&self) {
        self.killed.cancel();
        self.close().await.ok();
    }

    pub async fn ended(&self) -> Result<()> {
        self.check_process()?;
        let mut ended = self.ended.clone();
        let result = ended.wait_for(Option::is_some).await.ok().and_then(|result| result.clone());
        result.unwrap_or_else(|| Err(Error::Io("the node's thread panicked".into())))
    }

    fn check_process(&self) -> Result<()> {
        if self.process == std::process::id() { Ok(()) } else { Err(Error::Closed) }
    }
}

impl Drop for Handle {
    fn drop(&mut self) {
        self.inbox.send(Input::Stop);
    }
}

fn cost(bytes: usize) -> u32 {
    bytes.clamp(CALL_BYTES_MIN, CALLS_BYTES_MAX) as u32
}
