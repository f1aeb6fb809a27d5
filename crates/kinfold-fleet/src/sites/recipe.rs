//! How to run one server: plain data, which any machine with the programs can follow.

use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::{OpenOptionsExt, chown};
use std::path::{Path, PathBuf};
use std::process::Command;

use serde::{Deserialize, Serialize};

use super::programs;

/// The user `nobody`, and its group.
const NOBODY: u32 = 65_534;
/// PostgreSQL refuses to run as root. The one right that `nobody` is given lets it read root's
/// files, since both the programs and the service's folder are often in root's private folders.
const AS_NOBODY: [&str; 7] = [
    "setpriv",
    "--reuid=65534",
    "--regid=65534",
    "--clear-groups",
    "--inh-caps=+dac_read_search",
    "--ambient-caps=+dac_read_search",
    "--securebits=+no_setuid_fixup",
];

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Recipe {
    /// The program and its arguments. It runs in the server's folder.
    pub words: Vec<String>,
    /// The name and text of each file that it needs there.
    pub files: Vec<(String, String)>,
    /// Whether it stays root, if root starts it.
    pub keeps_root: bool,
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

    /// Makes `folder`, and writes the files in it for the server's user alone.
    pub fn write(&self, folder: &Path) -> io::Result<()> {
        let user = self.drops_root().then_some(NOBODY);
        fs::create_dir_all(folder)?;
        chown(folder, user, user)?;
        for (name, text) in &self.files {
            let mut options = File::options();
            let mode = if text.starts_with("#!") { 0o700 } else { 0o600 };
            options.create(true).write(true).truncate(true).mode(mode);
            options.open(folder.join(name))?.write_all(text.as_bytes())?;
            chown(folder.join(name), user, user)?;
        }
        Ok(())
    }

    /// The command that runs it in `folder`, and adds all that it prints to the file `log` there.
    pub fn command(&self, folder: &Path) -> io::Result<Command> {
        let prefix = AS_NOBODY.into_iter().filter(|_| self.drops_root());
        let mut words = prefix.chain(self.words.iter().map(String::as_str));
        let mut command = programs::command(words.next().unwrap_or_default());
        let log = File::options().create(true).append(true).open(folder.join("log"))?;
        command.args(words).current_dir(folder).stdout(log.try_clone()?).stderr(log);
        Ok(command)
    }

    fn drops_root(&self) -> bool {
        !self.keeps_root && rustix::process::geteuid().is_root()
    }
}
