//! How to run one server: plain data, which any machine with the programs can follow.

use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use std::process::Command;

use serde::{Deserialize, Serialize};

use super::programs;

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Recipe {
    /// The program and its arguments. It runs in the server's folder.
    pub words: Vec<String>,
    /// The name and text of each file that it needs there.
    pub files: Vec<(String, String)>,
    /// What it leaves outside its folder when it is killed.
    pub litter: Vec<PathBuf>,
}

impl Recipe {
    /// `line` is split at white space.
    pub fn new(line: &str, files: Vec<(&str, String)>) -> Self {
        Self {
            words: line.split_whitespace().map(String::from).collect(),
            files: files.into_iter().map(|(name, text)| (name.into(), text)).collect(),
            ..Self::default()
        }
    }

    /// Makes `folder`, and writes the files in it for this user alone.
    pub fn write(&self, folder: &Path) -> io::Result<()> {
        fs::create_dir_all(folder)?;
        for (name, text) in &self.files {
            let mut options = File::options();
            options.create(true).write(true).truncate(true).mode(0o600);
            options.open(folder.join(name))?.write_all(text.as_bytes())?;
        }
        Ok(())
    }

    /// The command that runs it in `folder`, and adds all that it prints to the file `log` there.
    pub fn command(&self, folder: &Path) -> io::Result<Command> {
        let mut words = self.words.iter().map(String::as_str);
        let mut command = programs::command(words.next().unwrap_or_default());
        let log = File::options().create(true).append(true).open(folder.join("log"))?;
        command.args(words).current_dir(folder).stdout(log.try_clone()?).stderr(log);
        Ok(command)
    }
}
