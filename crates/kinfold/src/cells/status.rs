//! Asking each relay of a service how it is.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::join_all;
use kinfold_core::crypto::SigningSecret;
use kinfold_core::layout::{Layout, Post};
use kinfold_core::{Cell, CellFigures, Hash, PeerKey};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep, timeout};
use tokio_util::sync::CancellationToken;

use super::greeting::{Greeting, Purpose};
use super::init::block_on;
use super::{Description, LAYOUT, SERVICE_KEY, load_layout, open_given_key};
use crate::net::{Credentials, Host, Settings};
use crate::{Error, RelayOptions, Result};

/// How long a relay has to answer.
pub(super) const PATIENCE: Duration = Duration::from_secs(3);
/// Between two questions while twins link again.
const RELINK_PAUSE: Duration = Duration::from_millis(100);

/// Whoever has a service's key and its layout.
pub struct Operator {
    pub(super) secret: SigningSecret,
    pub(super) layout: Layout,
    pub(super) layout_file: PathBuf,
}

/// A relay of the layout, and what it has said or why it has not.
#[derive(Clone, Debug, Serialize)]
pub struct RelayReport {
    /// Its name in the layout.
    pub name: String,
    /// The name of its site.
    pub site: String,
    /// None if it only forwards.
    pub cell: Option<Cell>,
    /// Its answer.
    pub status: Option<RelayStatus>,
    /// Why it gave none.
    pub fault: Option<String>,
}

/// What a relay says of itself. It travels as JSON, so releases may add to it.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct RelayStatus {
    /// The release that it runs.
    pub release: String,
    /// The number of its layout.
    pub layout_number: u64,
    /// The digest of its layout.
    pub layout: Hash,
    /// That layout, if it is later than the asker's.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub later_layout: Option<Layout>,
    /// Why its `/health` fails, if it does.
    pub unhealthy: Option<String>,
    /// The mailboxes on its disk.
    pub mailboxes: u64,
    /// Their size, without the bucket.
    pub held_bytes: u64,
    /// The size at which it answers `full`.
    pub held_bytes_max: u64,
    /// That of its disk, by which the bucket knows it.
    pub generation: Option<u64>,
    /// The phones that have dialled it.
    pub phones: usize,
    /// How far it has caught up with its twins, unless it only forwards.
    pub cell: Option<CellFigures>,
    /// Its two twins, or none if it only forwards.
    pub twins: Vec<PeerStatus>,
    /// The relays to or from which it forwards.
    pub trunks: Vec<PeerStatus>,
}

/// Another relay, as one sees it.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct PeerStatus {
    /// Its name in the layout.
    pub name: String,
    /// Why the two cannot work together, if they cannot.
    pub fault: Option<String>,
    /// For how long that has been so, in seconds.
    pub fault_s: u64,
    /// The age of its oldest connection, while it has them all.
    pub linked_ms: u64,
    /// The connections with it that have ended since the relay started.
    pub links_ended: u64,
}

impl RelayStatus {
    /// Whether it answers `full` to saves, whatever room its disk has.
    pub fn is_at_limit(&self) -> bool {
        self.held_bytes >= self.held_bytes_max
    }
}

impl Operator {
    /// Reads the key and the layout that go with a service's description, or with the settings of one of its relays.
    /// It is `None` for other settings.
    pub fn load(path: &Path) -> Result<Option<Self>> {
        let (key_file, layout_file) = if Description::is_in(path)? {
            (path.with_file_name(SERVICE_KEY), path.with_file_name(LAYOUT))
        } else {
            let options = RelayOptions::load(path)?;
            let Some(cells) = options.cells else { return Ok(None) };
            (options.key_file, cells.layout_file)
        };
        Self::with(&key_file, layout_file).map(Some)
    }

    fn with(key_file: &Path, layout_file: PathBuf) -> Result<Self> {
        let secret = open_given_key(key_file)?;
        let layout = load_layout(&layout_file, PeerKey(secret.public()))?;
        Ok(Self { secret, layout, layout_file })
    }

    /// The layout that it has read, or the later one that it has [followed](Self::follow).
    pub fn layout(&self) -> &Layout {
        &self.layout
    }

    /// Goes by the latest layout in these reports from now on. Returns whether that is news.
    pub fn follow(&mut self, reports: &[RelayReport]) -> bool {
        let theirs = reports.iter().filter_map(|it| it.status.as_ref()?.later_layout.as_ref());
        let latest =
            theirs.filter(|it| it.is_later_than(&self.layout)).max_by_key(|it| it.number());
        latest.map(|latest| self.layout = latest.clone()).is_some()
    }

    /// The [`status`](Self::status) under the relays' own layout, which it follows. A new layout ends all links, so it
    /// gives twins that answer a moment to link again.
    pub async fn present_status(&mut self) -> Vec<RelayReport> {
        let start = Instant::now();
        loop {
            let reports = self.status().await;
            if self.follow(&reports) {
                continue;
            }
            if start.elapsed() >= PATIENCE || !RelayReport::are_relinking(&reports) {
                return reports;
            }
            sleep(RELINK_PAUSE).await;
        }
    }

    /// Asks all relays at once, and returns within 3 s of finding their addresses.
    pub async fn status(&self) -> Vec<RelayReport> {
        let asker = Asker::new(&self.secret);
        let report = async |post: &Post| {
            let answer = asker.ask(post, &self.layout, (Purpose::Status, None)).await;
            RelayReport {
                name: post.name.clone(),
                site: self.layout.site_name(post.site).into(),
                cell: post.cell,
                fault: answer.as_ref().err().map(io::Error::to_string),
                status: answer.ok(),
            }
        };
        join_all(self.layout.relays().iter().map(report)).await
    }
}

impl RelayOptions {
    /// Those of its service's disks, as far as the relays answer. Each cell needs one, unless it `has_own` and that is
    /// its cell. It blocks.
    pub(crate) fn generations_of_cells(&self, has_own: bool) -> Result<Vec<u64>> {
        let Some(cells) = &self.cells else { return Ok(Vec::new()) };
        let mut operator = Operator::with(&self.key_file, cells.layout_file.clone())?;
        let reports = block_on(|| async { Ok(operator.present_status().await) })?;
        let own =
            operator.layout.relay_with(PeerKey(open_given_key(&cells.own_key_file)?.public()));
        let known = reports.iter().filter_map(|it| it.cell.zip(it.status.as_ref()?.generation));
        let (mut known, generations): (Vec<_>, Vec<_>) = known.unzip();
        known.extend(own.and_then(|post| post.cell).filter(|_| has_own));
        match operator.layout.cells().into_iter().find(|cell| !known.contains(cell)) {
            None => Ok(generations),
            Some(cell) => Err(Error::Io(format!(
                "no relay of cell {cell} answers, and each cell must become an owner of the bucket: start one"
            ))),
        }
    }
}

/// An operator's side of the relays' own port.
pub(super) struct Asker(pub Arc<Host>);

impl Asker {
    pub fn new(secret: &SigningSecret) -> Self {
        let credentials = Credentials::new(secret);
        Self(Host::new(&Settings::between_relays(), credentials, &CancellationToken::new()))
    }

    /// Sends the relay at `post` a greeting and perhaps a frame, and returns its answer.
    pub async fn ask<T: DeserializeOwned>(
        &self,
        post: &Post,
        layout: &Layout,
        (purpose, frame): (Purpose, Option<Vec<u8>>),
    ) -> io::Result<T> {
        Host::look_up_relay(post).await?;
        let ask = async {
            let mut reader = self.0.dial_relay(post).await?;
            let connection = reader.connection.clone();
            let talk = async {
                Greeting::new(purpose, layout).exchange(&mut reader).await?;
                frame.into_iter().for_each(|frame| reader.connection.send_now(frame));
                Ok(serde_json::from_slice(&reader.next_frame().await?)?)
            };
            connection.run(talk).await
        };
        let silence = || io::Error::other(format!("no answer in {} s", PATIENCE.as_secs()));
        timeout(PATIENCE, ask).await.unwrap_or_else(|_| Err(silence()))
    }
}
