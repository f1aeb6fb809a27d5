//! A child process of a run, and both ends of the pipes that carry its messages as JSON Lines.
//!
//! A child exits when its input closes, so none outlives the runner, however the runner dies.

use std::io::{self, BufRead, BufReader, Write};
use std::process::{self, ChildStdin, Command, Stdio};

use anyhow::Context;
use rustix::process::{Pid, Resource, Rlimit, getrlimit, setrlimit};
use serde::Serialize;
use serde::de::DeserializeOwned;

/// This program, run again as `fleet ROLE`. Dropping it kills it.
pub struct Child {
    name: String,
    process: process::Child,
    input: ChildStdin,
}

impl Child {
    /// Starts it, and returns it with its messages, which end when it does.
    pub fn spawn<T: DeserializeOwned>(
        role: &str,
        index: usize,
        environment: &[(&str, &str)],
    ) -> anyhow::Result<(Self, impl Iterator<Item = T> + use<T>)> {
        let name = format!("{role}-{index}");
        let mut command = Command::new(std::env::current_exe()?);
        command.envs(environment.iter().copied());
        command.args(["fleet", role]).stdin(Stdio::piped()).stdout(Stdio::piped());
        let mut process = command.spawn().with_context(|| format!("cannot start {name}"))?;
        let (input, output) =
            process.stdin.take().zip(process.stdout.take()).context("no pipes")?;
        Ok((Self { name, process, input }, messages(BufReader::new(output))))
    }

    pub fn name(&self) -> &str {
        &self.name
    }

    pub fn id(&self) -> Pid {
        Pid::from_child(&self.process)
    }

    pub fn send(&mut self, message: &impl Serialize) -> anyhow::Result<()> {
        write(&mut self.input, message).with_context(|| format!("{} has stopped", self.name))
    }
}

impl Drop for Child {
    fn drop(&mut self) {
        // Both fail only if it is gone already.
        let _ = self.process.kill();
        let _ = self.process.wait();
    }
}

/// In a child: the runner's messages.
pub fn orders<T: DeserializeOwned>() -> impl Iterator<Item = T> {
    messages(io::stdin().lock())
}

/// In a child: tells the runner, or exits if the runner is gone.
pub fn report(message: &impl Serialize) {
    if write(&mut io::stdout().lock(), message).is_err() {
        process::exit(1);
    }
}

/// Lets this process and its children open as many files and sockets as the system allows.
pub fn raise_file_limit() -> io::Result<()> {
    let maximum = getrlimit(Resource::Nofile).maximum;
    Ok(setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum })?)
}

/// The messages in `input`, until it ends.
pub fn messages<T: DeserializeOwned>(input: impl BufRead) -> impl Iterator<Item = T> {
    input.lines().map_while(|line| serde_json::from_str(&line.ok()?).ok())
}

/// Sends one message.
pub fn write(output: &mut impl Write, message: &impl Serialize) -> io::Result<()> {
    let mut line = serde_json::to_vec(message)?;
    line.push(b'\n');
    output.write_all(&line)?;
    output.flush()
}
