//! Running a service's programs.

use std::env;
use std::path::PathBuf;
use std::process::{Command, Stdio};

use anyhow::{Context, ensure};
use itertools::Itertools;

const INSTALL: &str = "\
The S3 server is SeaweedFS. To install it in DIR, without root:
    micromamba create -y -p DIR -c conda-forge seaweedfs
Then add DIR/bin to PATH. To get micromamba, see https://mamba.readthedocs.io";

/// All that a server learns of this process's environment. A proxy, or a setting of AWS,
/// could send it to another machine.
const INHERITED: [&str; 3] = ["PATH", "KINFOLD_LOG", "RUST_BACKTRACE"];

/// Fails, and says how to install it, if the S3 server is not on `PATH`.
pub fn check_bucket() -> anyhow::Result<()> {
    ensure!(
        path().any(|folder| folder.join("weed").is_file()),
        "not found on PATH: weed\n{INSTALL}"
    );
    Ok(())
}

/// A program, with none of this process's settings.
pub fn command(program: &str) -> Command {
    let mut command = Command::new(program);
    command.env_clear().stdin(Stdio::null());
    command.envs(INHERITED.into_iter().filter_map(|name| Some((name, env::var_os(name)?))));
    command.envs(env::join_paths(path()).map(|path| ("PATH", path)));
    command
}

/// Runs a command to its end, and returns what it printed.
pub fn output(command: &mut Command) -> anyhow::Result<String> {
    let program = command.get_program().display().to_string();
    let output = command.output().with_context(|| format!("cannot run {program}"))?;
    let text = |bytes| String::from_utf8_lossy(bytes).trim().to_owned();
    ensure!(output.status.success(), "{program} failed: {}", text(&output.stderr));
    Ok(text(&output.stdout))
}

/// The folders of `PATH`, by names that hold in a server's own folder too.
fn path() -> impl Iterator<Item = PathBuf> {
    let folders = env::split_paths(&env::var_os("PATH").unwrap_or_default()).collect_vec();
    folders.into_iter().flat_map(std::path::absolute)
}
