//! A history: what the phones reported, one JSON object a line.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{self, BufRead, BufReader, BufWriter, Read, Write};
use std::path::Path;

use anyhow::Context;
use kinfold_core::{FactId, Hash};
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};
use sha3::Shake128;
use sha3::digest::ExtendableOutput;

use crate::script::Line;

/// One line of a history.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Entry {
    /// Script seconds.
    pub t: f64,
    /// What was reported.
    #[serde(flatten)]
    pub event: Event,
}

/// Something that the client interface told an app. Phones and identities go by their names.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(tag = "event", rename_all = "snake_case")]
#[allow(missing_docs)]
pub enum Event {
    /// A put or delete is durable on its origin.
    Saved { line: Line, fact: FactId },
    /// These facts are durable on a guardian or friend, and no receipt for them has left.
    Held { phone: String, facts: Vec<FactId> },
    /// The origin reports the save as acknowledged.
    Acked { line: Line },
    /// An operation is tied to this prior state.
    Proposed { line: Line, prior: Hash },
    /// A phone applied a commit, which led from the state `prior` to the state `commit`.
    Commit { identity: String, phone: String, prior: Hash, commit: Hash },
    /// The proposer reports the operation as complete.
    Done { line: Line },
    /// The line will never take effect.
    Refused { line: Line, why: String },
    /// The line was not taken now, and nothing of it was stored.
    Busy { line: Line, why: String },
    /// A replica's view. Only the owner's devices have `values`: each key's settled digests.
    View {
        line: Line,
        identity: String,
        phone: String,
        epoch: u64,
        holds: Hash,
        state: Hash,
        #[serde(default, skip_serializing_if = "Option::is_none")]
        values: Option<BTreeMap<String, Vec<String>>>,
    },
    /// A relay asked for this phone to be woken.
    Pushed { phone: String },
    /// A push brought the phone online, from now `until` then.
    Woken { phone: String, until: f64 },
    /// What one process of a real run used from time 0 to its end.
    Stats { process: String, peak_rss_bytes: u64, cpu_seconds: f64, sent_bytes: u64 },
}

/// Writes a history.
#[derive(Debug)]
pub struct Writer<W: Write = File>(BufWriter<W>);

/// The digest of a value that arrives in pieces.
#[derive(Clone, Debug, Default)]
pub struct ValueDigest(Sha256);

impl Writer {
    /// Starts a history in a new or emptied file.
    pub fn create(path: &Path) -> anyhow::Result<Self> {
        File::create(path).map(Self::new).with_context(|| format!("cannot write to {path:?}"))
    }
}

impl<W: Write> Writer<W> {
    /// Starts a history in `output`.
    pub fn new(output: W) -> Self {
        Self(BufWriter::with_capacity(64 << 10, output))
    }

    /// Adds one line.
    pub fn write(&mut self, t: f64, event: Event) -> io::Result<()> {
        serde_json::to_writer(&mut self.0, &Entry { t, event })?;
        self.0.write_all(b"\n")
    }

    /// Writes out what is buffered.
    pub fn flush(&mut self) -> io::Result<()> {
        self.0.flush()
    }

    /// Writes out what is buffered, and gives the output back.
    pub fn finish(self) -> io::Result<W> {
        self.0.into_inner().map_err(io::IntoInnerError::into_error)
    }
}

impl ValueDigest {
    /// Takes the next piece.
    pub fn update(&mut self, bytes: &[u8]) {
        self.0.update(bytes);
    }

    /// The first 16 hex digits of the SHA-256 of all the pieces.
    pub fn finish(self) -> String {
        hex::encode(&self.0.finalize()[..8])
    }
}

/// Refuses to write a history over the script that it comes from.
pub fn check_apart(history: &Path, script: &Path) -> anyhow::Result<()> {
    let same = history.canonicalize().is_ok_and(|path| Some(path) == script.canonicalize().ok());
    anyhow::ensure!(!same, "the history would replace the script {script:?}");
    Ok(())
}

/// The lines of the history in a file, one at a time.
pub fn read(path: &Path) -> anyhow::Result<impl Iterator<Item = anyhow::Result<Entry>> + use<>> {
    let file = File::open(path).with_context(|| format!("cannot open the history {path:?}"))?;
    let path = path.to_owned();
    let entry = |text: io::Result<String>| match text?.trim_start_matches('\u{feff}').trim() {
        "" => anyhow::Ok(None),
        text => Ok(Some(serde_json::from_str(text)?)),
    };
    Ok((1..).zip(BufReader::new(file).lines()).filter_map(move |(line, text)| {
        entry(text).with_context(|| format!("{path:?}, line {line}")).transpose()
    }))
}

/// The value that the put on `line` saves, as a stream.
pub fn value_reader(line: Line, bytes: u64) -> impl Read + Send + Unpin + 'static {
    sha3::digest::Update::chain(Shake128::default(), line.to_string()).finalize_xof().take(bytes)
}

/// The value that the put on `line` saves.
pub fn value(line: Line, bytes: usize) -> Vec<u8> {
    let mut value = vec![0; bytes];
    Shake128::digest_xof(line.to_string(), &mut value);
    value
}

/// A value's digest.
pub fn digest(value: &[u8]) -> String {
    let mut digest = ValueDigest::default();
    digest.update(value);
    digest.finish()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn values_and_digests_match_the_checker() {
        assert_eq!(digest(&value(9, 300)), "fad623f3fb39c58f");
        let mut streamed = Vec::new();
        value_reader(9, 300).read_to_end(&mut streamed).unwrap();
        assert_eq!(streamed, value(9, 300));
    }

    #[test]
    fn a_line_is_one_flat_object() {
        let mut writer = Writer::new(Vec::new());
        writer.write(1.5, Event::Acked { line: 9 }).unwrap();
        assert_eq!(writer.finish().unwrap(), b"{\"t\":1.5,\"event\":\"acked\",\"line\":9}\n");
    }
}
