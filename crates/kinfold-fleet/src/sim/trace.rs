//! Calm weather that shows one phone's frames.

use std::io::{self, Write};

use anyhow::Context;
use kinfold_core::tap;

use super::{HostId, Weather};
use crate::script::PhoneSpec;

pub(super) struct Trace {
    phone: Option<HostId>,
    /// The phones' names. Later hosts are relays.
    names: Vec<String>,
    lines: Vec<String>,
}

impl Trace {
    pub(super) fn new(phones: &[PhoneSpec], traced: Option<&str>) -> anyhow::Result<Self> {
        let names = Vec::from_iter(phones.iter().map(|phone| phone.name.clone()));
        let find = |name| {
            let phone = names.iter().position(|it| it == name);
            phone.with_context(|| format!("--trace: the script has no phone {name:?}"))
        };
        Ok(Self { phone: traced.map(find).transpose()?, names, lines: Vec::new() })
    }

    pub(super) fn forget(&mut self) {
        self.lines.clear();
    }

    /// Prints the frames that have arrived since the last call, with the script's time `t`.
    pub(super) fn print(&mut self, t: f64) -> io::Result<()> {
        self.lines.drain(..).try_for_each(|line| writeln!(io::stdout(), "{t:.3} {line}"))
    }

    fn name(&self, host: HostId) -> String {
        self.names
            .get(host)
            .cloned()
            .unwrap_or_else(|| format!("relay {}", host - self.names.len()))
    }
}

impl Weather for Trace {
    fn deliver(&mut self, from: HostId, to: HostId, frame: &[u8]) {
        if self.phone.is_some_and(|phone| phone == from || phone == to) {
            let (from, to, bytes) = (self.name(from), self.name(to), frame.len());
            self.lines.push(format!("{from} > {to}, {bytes} bytes: {}", tap::describe(frame)));
        }
    }
}
