//! A service's folder, and what it remembers from one start to the next.

use std::fs::{self, DirBuilder, File};
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};

use anyhow::Context;
use serde::{Deserialize, Serialize};

use super::{Layout, Server};
use crate::lock::Lock;

/// It holds a secret, so the folder is for its owner alone.
const MEMORY: &str = "service.json";
/// `kinfold service init` locks the folder itself.
const LOCK: &str = "service.lock";

/// A folder that this service alone uses.
pub struct Folder {
    path: PathBuf,
    _lock: Lock,
}

/// What phones and disks depend on, and so never changes.
#[derive(Serialize, Deserialize)]
pub struct Memory {
    pub layout: Layout,
    pub bucket_secret: String,
}

impl Folder {
    pub fn claim(path: &Path) -> anyhow::Result<Self> {
        let made = DirBuilder::new().recursive(true).mode(0o700).create(path);
        let path = made.and_then(|()| path.canonicalize()).with_context(|| format!("{path:?}"))?;
        let lock = File::create(path.join(LOCK))?;
        let lock = Lock::take(lock).with_context(|| format!("a service is running in {path:?}"))?;
        Ok(Self { path, _lock: lock })
    }

    pub fn recall(&self) -> anyhow::Result<Option<Memory>> {
        let path = self.path.join(MEMORY);
        let read = || anyhow::Ok(serde_json::from_slice(&fs::read(&path)?)?);
        path.exists().then(read).transpose().with_context(|| format!("cannot read {path:?}"))
    }

    pub fn remember(&self, layout: Layout) -> anyhow::Result<Memory> {
        let mut secret = [0; 16];
        getrandom::fill(&mut secret).map_err(anyhow::Error::msg)?;
        let memory = Memory { layout, bucket_secret: hex::encode(secret) };
        let file = tempfile::NamedTempFile::new_in(&self.path)?;
        serde_json::to_writer_pretty(&file, &memory)?;
        file.persist(self.path.join(MEMORY))?.sync_all()?;
        Ok(memory)
    }

    pub fn path(&self) -> &Path {
        &self.path
    }

    pub fn of(&self, server: Server) -> PathBuf {
        self.path.join(server.to_string())
    }

    pub fn description(&self) -> PathBuf {
        self.path.join("service.toml")
    }

    pub fn key_file(&self) -> PathBuf {
        self.path.join("service.key")
    }
}
