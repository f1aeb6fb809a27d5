//! Writes a script as JSON Lines.

use std::io::{self, BufWriter, Write};

use serde_json::{Value, json};

use super::{Action, Call, Fault, PhoneSpec, Script, Window};

impl Script {
    /// Writes the phones, then the identities, then the steps, with no blank lines.
    pub fn write(&self, output: impl Write) -> io::Result<()> {
        let mut output = BufWriter::new(output);
        for phone in &self.phones {
            write_line(&mut output, phone_fields(phone))?;
        }
        for identity in &self.identities {
            let fields = vec![
                ("identity", json!(identity.name)),
                ("devices", json!(identity.devices)),
                ("guardians", json!(identity.guardians)),
                ("friends", json!(identity.friends)),
                ("threshold", json!(identity.threshold)),
            ];
            write_line(&mut output, fields)?;
        }
        for step in &self.steps {
            let (verb, rest) = action_fields(&step.action);
            let fields = [vec![("at", json!(step.at)), ("do", json!(verb))], rest].concat();
            write_line(&mut output, fields)?;
        }
        output.flush()
    }
}

/// Fields in the order in which people read them.
type Fields = Vec<(&'static str, Value)>;

fn write_line(output: &mut impl Write, fields: Fields) -> io::Result<()> {
    let fields: Vec<_> =
        fields.iter().map(|(name, value)| format!("\"{name}\": {value}")).collect();
    writeln!(output, "{{{}}}", fields.join(", "))
}

fn phone_fields(phone: &PhoneSpec) -> Fields {
    let plain = PhoneSpec::new(String::new(), vec![Window::ALWAYS]);
    let mut fields = vec![("phone", json!(phone.name))];
    if phone.windows != plain.windows {
        let windows = phone.windows.iter().map(|window| json!([window.start, window.end]));
        fields.push(("online", windows.collect()));
    }
    for (name, value, default) in [
        ("clock", phone.clock_s, plain.clock_s),
        ("mbit", phone.mbit, plain.mbit),
        ("rtt_ms", phone.rtt_ms, plain.rtt_ms),
    ] {
        if value != default {
            fields.push((name, json!(value)));
        }
    }
    fields
}

fn action_fields(action: &Action) -> (&'static str, Fields) {
    let (subject, (verb, rest)) = match action {
        Action::Call { identity, phone, call } => {
            (vec![("identity", json!(identity)), ("phone", json!(phone))], call_fields(call))
        }
        Action::Fault { phone, fault } => (vec![("phone", json!(phone))], fault_fields(*fault)),
        Action::Relays { state, index } => {
            let index = index.map(|index| ("index", json!(index)));
            (vec![("state", json!(state))], ("relays", Vec::from_iter(index)))
        }
        Action::Site { index, state } => {
            (vec![("index", json!(index))], ("site", vec![("state", json!(state))]))
        }
        Action::Cells { count } => (vec![], ("cells", vec![("count", json!(count))])),
        Action::Pushes(pushes) => {
            let fields = [
                ("percent", pushes.percent.into()),
                ("within_s", pushes.within_s),
                ("wake_s", pushes.wake_s),
            ];
            (vec![], ("pushes", fields.map(|(name, value)| (name, json!(value))).into()))
        }
        Action::End => (vec![], ("end", vec![])),
    };
    (verb, [subject, rest].concat())
}

fn call_fields(call: &Call) -> (&'static str, Fields) {
    match call {
        Call::Put { key, bytes } => ("put", vec![("key", json!(key)), ("bytes", json!(bytes))]),
        Call::Delete { key } => ("delete", vec![("key", json!(key))]),
        Call::Read => ("read", vec![]),
        Call::Rotate => ("rotate", vec![]),
        Call::AddDevice { device } => ("add_device", vec![("device", json!(device))]),
        Call::RemoveDevice { device } => ("remove_device", vec![("device", json!(device))]),
        Call::SetGuardians { guardians } => {
            ("set_guardians", vec![("guardians", json!(guardians))])
        }
        Call::Recover { approvers } => ("recover", vec![("approvers", json!(approvers))]),
    }
}

fn fault_fields(fault: Fault) -> (&'static str, Fields) {
    match fault {
        Fault::Crash => ("crash", vec![]),
        Fault::Lose => ("lose", vec![]),
        Fault::Wipe => ("wipe", vec![]),
        Fault::Backup { everything } => ("backup", vec![("everything", json!(everything))]),
        Fault::Restore { everything } => ("restore", vec![("everything", json!(everything))]),
    }
}
