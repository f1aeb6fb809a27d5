//! Running a command that changes the layout of relays which run.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use futures_util::future::join_all;
use kinfold_core::crypto::SigningSecret;
use kinfold_core::layout::{Command, Goal, Layout, Post, Reply, Step};
use serde::{Deserialize, Serialize};

use super::greeting::Purpose;
use super::status::Asker;
use super::{LAYOUT_KEY, Operator, save_layout};
use crate::files::{entropy, open_key_file};
use crate::{Error, Result};

/// Between two questions while it waits.
const PAUSE: Duration = Duration::from_millis(100);

/// What a relay says to a command's request.
#[derive(Serialize, Deserialize)]
#[serde(untagged)]
pub(crate) enum Obedience {
    Done(Box<Reply>),
    Failed { failure: String },
}

impl Operator {
    /// Changes the layout until `goal` is reached, and returns the last. It tells `progress` what it waits for,
    /// at each pause. If it is dropped or killed, the relays go on serving, and the next run finishes it.
    pub async fn carry_out(&self, goal: Goal, progress: impl FnMut(&str)) -> Result<Layout> {
        let keep = |command: &Command| match command.settled() {
            settled if settled == self.layout() => Ok(()),
            settled => save_layout(&self.layout_file, settled),
        };
        self.run(goal, progress, keep).await
    }

    /// The key that alone can change the service.
    pub(super) fn layout_key(&self) -> Result<SigningSecret> {
        let key_file = self.layout_file.with_file_name(LAYOUT_KEY);
        if !key_file.exists() {
            let why =
                "only the folder in which `kinfold service init` has run can change the layout";
            return Err(Error::Invalid(format!("{} is missing: {why}", key_file.display())));
        }
        open_key_file(&key_file)
    }

    /// `keep` stores what the operator must remember of the command, before it takes its next step.
    pub(super) async fn run(
        &self,
        goal: Goal,
        mut progress: impl FnMut(&str),
        keep: impl Fn(&Command) -> Result<()>,
    ) -> Result<Layout> {
        let (secret, run) = (self.layout_key()?, u32::from_le_bytes(entropy()?.as_chunks().0[0]));
        let asker = Asker::new(&secret);
        let mut command = Command::new(goal, self.layout().clone(), secret, run)?;
        let start = Instant::now();
        loop {
            let request = command.request();
            let frame = serde_json::to_vec(&request).map_err(|it| Error::Io(it.to_string()))?;
            let ask = async |post: Post| {
                let question = (Purpose::Command, Some(frame.clone()));
                Some((asker.ask(&post, &request.layout, question).await.ok()?, post))
            };
            let (mut replies, mut failures) = (BTreeMap::new(), String::new());
            for said in join_all(command.relays().into_iter().map(ask)).await {
                match said {
                    Some((Obedience::Done(reply), post)) => _ = replies.insert(post.key, *reply),
                    Some((Obedience::Failed { failure }, Post { name, .. })) => {
                        failures += &format!("{name} has failed: {failure}. ");
                    }
                    None => {}
                }
            }
            let step = command.hear(&replies, start.elapsed().as_millis() as u64);
            keep(&command)?;
            let with_failures = |error| match error {
                Error::Io(why) => Error::Io(format!("{failures}{why}")),
                error => error,
            };
            match step.map_err(with_failures)? {
                Step::Next => {}
                Step::Done => return Ok(command.settled().clone()),
                Step::Wait(what) => {
                    progress(&format!("{failures}{what}"));
                    tokio::time::sleep(PAUSE).await;
                }
            }
        }
    }
}
