//! Reads a script line by line, and stops at the first that is malformed.

use std::collections::{HashMap, HashSet};
use std::io::BufRead;

use kinfold_core::limits::{DEVICES_MAX, HOLDERS_MAX};

use super::fields::{Checked, Fields, Names, repeated};
use super::{
    Action, Call, Fault, Identity, Line, PhoneSpec, Pushes, Script, ScriptError, SiteState, Step,
    Window,
};
use crate::relaying::{CELLS_MAX, SITES};

/// The latest time of a step, about 300 years, so that nanoseconds fit in 64 bits.
const AT_MAX_S: f64 = 1e10;

pub fn script(reader: impl BufRead) -> Result<Script, ScriptError> {
    let mut parser = Parser {
        script: Script::default(),
        phones: Names::new("phone"),
        identities: Names::new("identity"),
        identity_lines: Vec::new(),
        owners: HashMap::new(),
    };
    let mut last = 1;
    for (line, text) in (1..).zip(reader.lines()) {
        let text = text.map_err(|error| ScriptError::Malformed(line, error.to_string()))?;
        let text = text.trim_start_matches('\u{feff}').trim();
        if !text.is_empty() {
            parser.line(line, text).map_err(|why| ScriptError::Malformed(line, why))?;
            if !parser.script.steps.is_empty() {
                parser.check_members()?;
            }
            last = line;
        }
    }
    if !parser.ended() {
        return Err(ScriptError::Malformed(last, "the last line must be an `end`".into()));
    }
    Ok(parser.script)
}

struct Parser {
    script: Script,
    phones: Names,
    identities: Names,
    /// Where each identity was declared, until its members have been checked.
    identity_lines: Vec<Line>,
    owners: HashMap<String, String>,
}

impl Parser {
    fn ended(&self) -> bool {
        self.script.steps.last().is_some_and(|step| step.action == Action::End)
    }

    /// It waits for the last declaration, because an identity may come before its phones.
    fn check_members(&mut self) -> Result<(), ScriptError> {
        for (line, identity) in self.identity_lines.drain(..).zip(&self.script.identities) {
            let checked = identity.members().try_for_each(|phone| self.phones.check(phone));
            checked.map_err(|why| ScriptError::Malformed(line, why))?;
        }
        Ok(())
    }

    fn line(&mut self, line: Line, text: &str) -> Checked<()> {
        let fields = Fields::parse(text)?;
        if self.ended() {
            Err("nothing may follow `end`".into())
        } else if fields.has("do") || fields.has("at") {
            self.step(line, fields)
        } else if !self.script.steps.is_empty() {
            Err("declarations must come before the first event".into())
        } else if fields.has("identity") {
            self.identity_lines.push(line);
            self.identity(fields)
        } else if fields.has("phone") {
            self.phone(fields)
        } else {
            Err("expected a `phone`, an `identity` or a `do`".into())
        }
    }

    fn phone(&mut self, mut fields: Fields) -> Checked<()> {
        let windows = fields.optional("online")?.map_or(Ok(vec![Window::ALWAYS]), windows)?;
        let mut phone = PhoneSpec::new(fields.required("phone")?, windows);
        phone.clock_s = fields.optional("clock")?.unwrap_or(phone.clock_s);
        phone.mbit = fields.optional("mbit")?.unwrap_or(phone.mbit);
        phone.rtt_ms = fields.optional("rtt_ms")?.unwrap_or(phone.rtt_ms);
        if phone.mbit <= 0.0 {
            return Err("`mbit` must be above 0".into());
        }
        if phone.rtt_ms < 0.0 {
            return Err("`rtt_ms` must not be negative".into());
        }
        self.phones.declare(&phone.name)?;
        self.script.phones.push(phone);
        Ok(())
    }

    fn identity(&mut self, mut fields: Fields) -> Checked<()> {
        let identity = Identity {
            name: fields.required("identity")?,
            devices: fields.required("devices")?,
            guardians: fields.required("guardians")?,
            friends: fields.optional("friends")?.unwrap_or_default(),
            threshold: fields.optional("threshold")?.unwrap_or(3),
            recovery_wait_s: 0,
        };
        self.identities.declare(&identity.name)?;
        check_sizes(&identity)?;
        if let Some(phone) = repeated(identity.members().collect()) {
            return Err(format!("phone {phone:?} is listed twice"));
        }
        for device in &identity.devices {
            if let Some(other) = self.owners.insert(device.clone(), identity.name.clone()) {
                return Err(format!("phone {device:?} is already a device of {other:?}"));
            }
        }
        self.script.identities.push(identity);
        Ok(())
    }

    fn step(&mut self, line: Line, mut fields: Fields) -> Checked<()> {
        let at: f64 = fields.required("at")?;
        if !(0.0..=AT_MAX_S).contains(&at) {
            return Err(format!("`at` must be from 0 to {AT_MAX_S}"));
        }
        if at < self.script.end() {
            return Err(format!("`at` goes back from {} to {at}", self.script.end()));
        }
        let action = self.action(&mut fields)?;
        self.script.steps.push(Step { line, at, action });
        Ok(())
    }

    fn action(&self, fields: &mut Fields) -> Checked<Action> {
        let verb: String = fields.required("do")?;
        let mut everything = || fields.optional("everything").map(Option::unwrap_or_default);
        let fault = match verb.as_str() {
            "crash" => Fault::Crash,
            "lose" => Fault::Lose,
            "wipe" => Fault::Wipe,
            "backup" => Fault::Backup { everything: everything()? },
            "restore" => Fault::Restore { everything: everything()? },
            "end" => return Ok(Action::End),
            "pushes" => {
                let usual = Pushes::default();
                let pushes = Pushes {
                    percent: fields.optional("percent")?.unwrap_or(usual.percent),
                    within_s: fields.optional("within_s")?.unwrap_or(usual.within_s),
                    wake_s: fields.optional("wake_s")?.unwrap_or(usual.wake_s),
                };
                return pushes.check().map(Action::Pushes);
            }
            "relays" => {
                let (state, index) = (fields.required("state")?, fields.optional("index")?);
                return Ok(Action::Relays { state, index });
            }
            "site" => return self.site(fields.required("index")?, fields.required("state")?),
            "cells" => {
                let count = fields.required("count")?;
                let fits = (1..=CELLS_MAX).contains(&i64::from(count));
                let cells = fits.then_some(Action::Cells { count });
                return cells.ok_or_else(|| format!("`count` must be from 1 to {CELLS_MAX}"));
            }
            _ => return self.call(&verb, fields),
        };
        Ok(Action::Fault { phone: fields.name("phone", &self.phones)?, fault })
    }

    fn site(&self, index: usize, state: SiteState) -> Checked<Action> {
        let copying = Action::Site { index, state: SiteState::Snapshot };
        let is_copied = || self.script.steps.iter().any(|step| step.action == copying);
        if index >= SITES {
            Err("`index` must be 0, 1 or 2".into())
        } else if state == SiteState::PutBack && !is_copied() {
            Err(format!("`put_back` needs an earlier `snapshot` of site {index}"))
        } else {
            Ok(Action::Site { index, state })
        }
    }

    fn call(&self, verb: &str, fields: &mut Fields) -> Checked<Action> {
        let phones = &self.phones;
        let call = match verb {
            "put" => Call::Put { key: fields.required("key")?, bytes: fields.required("bytes")? },
            "delete" => Call::Delete { key: fields.required("key")? },
            "read" => Call::Read,
            "rotate" => Call::Rotate,
            "add_device" => Call::AddDevice { device: fields.name("device", phones)? },
            "remove_device" => Call::RemoveDevice { device: fields.name("device", phones)? },
            "set_guardians" => {
                let guardians = fields.names("guardians", phones)?;
                if let Some(phone) = repeated(guardians.iter().collect()) {
                    return Err(format!("`guardians` lists {phone:?} twice"));
                }
                Call::SetGuardians { guardians }
            }
            "recover" => {
                let (mut approvers, mut seen) =
                    (fields.names("approvers", phones)?, HashSet::new());
                approvers.retain(|phone| seen.insert(phone.clone()));
                Call::Recover { approvers }
            }
            _ => return Err(format!("`do`: {verb:?} is not an event")),
        };
        let identity = fields.name("identity", &self.identities)?;
        Ok(Action::Call { identity, phone: fields.name("phone", phones)?, call })
    }
}

fn windows(online: Vec<(f64, f64)>) -> Checked<Vec<Window>> {
    let mut earliest = 0.0;
    for &(start, end) in &online {
        if end < start {
            return Err(format!("`online`: the window [{start}, {end}] ends before it starts"));
        }
        if start < earliest {
            return Err(format!(
                "`online`: windows must be sorted and disjoint from 0, but [{start}, {end}] \
                 starts before {earliest}"
            ));
        }
        earliest = end;
    }
    let windows = online.into_iter().map(|(start, end)| Window { start, end });
    Ok(windows.filter(|window| window.start < window.end).collect())
}

fn check_sizes(identity: &Identity) -> Checked<()> {
    let (guardians, threshold) = (identity.guardians.len(), usize::from(identity.threshold));
    if !(1..=DEVICES_MAX).contains(&identity.devices.len()) {
        Err(format!("an identity has 1 to {DEVICES_MAX} devices"))
    } else if guardians + identity.friends.len() > HOLDERS_MAX {
        Err(format!("an identity has at most {HOLDERS_MAX} guardians and friends"))
    } else if 2 * threshold <= guardians || threshold + 2 > guardians {
        Err(format!(
            "a threshold of {threshold} does not fit {guardians} guardians: it must be over half \
             of them, with two to spare"
        ))
    } else {
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const EXAMPLE: &str = include_str!("../../../../scripts/never-together.jsonl");

    #[test]
    fn line_endings_and_a_byte_order_mark_change_nothing() {
        let windows = format!("\u{feff}{}\r\n  \r\n", EXAMPLE.replace('\n', "\r\n"));
        assert_eq!(Script::parse(&windows).unwrap(), Script::parse(EXAMPLE).unwrap());
    }

    #[test]
    fn an_identity_may_come_before_its_phones() {
        let mut lines: Vec<_> = EXAMPLE.lines().collect();
        lines[..8].rotate_right(1);
        assert_eq!(Script::parse(&lines.join("\n")).unwrap(), Script::parse(EXAMPLE).unwrap());
    }

    #[test]
    fn a_whole_number_may_be_written_with_a_point_or_an_exponent() {
        for bytes in ["300.0", "3e2"] {
            let text = EXAMPLE.replace(r#""bytes": 300}"#, &format!(r#""bytes": {bytes}}}"#));
            assert!(text != EXAMPLE);
            assert_eq!(Script::parse(&text).unwrap(), Script::parse(EXAMPLE).unwrap());
        }
    }

    #[test]
    fn an_approver_who_is_named_twice_counts_once() {
        let recover = r#""recover", "approvers": ["cy-1", "bob-1", "cy-1"]"#;
        let script = Script::parse(&EXAMPLE.replace(r#""delete""#, recover)).unwrap();
        let once = Call::Recover { approvers: vec!["cy-1".into(), "bob-1".into()] };
        assert!(
            matches!(&script.step(14).unwrap().action, Action::Call { call, .. } if *call == once)
        );
    }

    #[test]
    fn blank_lines_are_counted() {
        let script = Script::parse(&format!("\n\n{EXAMPLE}")).unwrap();
        let call = Call::Put { key: "notes/1".into(), bytes: 300 };
        let (identity, phone) = ("ann".into(), "ann-1".into());
        assert_eq!(script.step(11).unwrap().action, Action::Call { identity, phone, call });
    }

    #[test]
    fn a_window_includes_its_start_only() {
        let phone = &Script::parse(EXAMPLE).unwrap().phones[1];
        assert_eq!([99.9, 100.0, 180.0].map(|time| phone.is_online(time)), [false, true, false]);
    }

    #[test]
    fn errors_name_the_line_and_the_cause() {
        for (from, to, expected) in [
            (r#"{"phone": "cy-1""#, r#"{phone: "cy-1""#, "line 3: not valid JSON: key must be"),
            (r#"{"phone": "cy-1""#, r#"{"phone": "bob-1""#, "line 3: phone \"bob-1\" is declared"),
            ("[700, 780]", "[70, 780]", "line 1: `online`: windows must be sorted"),
            ("[700, 780]", "[780, 700]", "line 1: `online`: the window"),
            (r#", "flo-1"]"#, "]", "line 8: a threshold of 3 does not fit 4"),
            (r#", "flo-1"]"#, r#", "ann-1"]"#, "line 8: phone \"ann-1\" is listed twice"),
            (r#", "flo-1"]"#, r#", "zed"]"#, "line 8: phone \"zed\" is not declared"),
            (r#""bytes": 300"#, r#""bytes": -1"#, "line 9: `bytes`"),
            (r#""bytes": 300"#, r#""bytes": 300.5"#, "line 9: `bytes`"),
            (r#""key": "photo", "#, "", "line 10: `key` is missing"),
            (r#""at": 30,"#, r#""at": 3,"#, "line 11: `at` goes back"),
            (r#""delete""#, r#""erase""#, "line 14: `do`: \"erase\""),
            (r#""delete""#, r#""site", "state": "cut""#, "line 14: `index` is missing"),
            (r#""delete""#, r#""site", "index": 3, "state": "up""#, "line 14: `index` must be"),
            (r#""delete""#, r#""site", "index": 0, "state": "wipe""#, "line 14: `state`"),
            (r#""delete""#, r#""site", "index": 1, "state": "put_back""#, "line 14: `put_back`"),
            (r#""delete""#, r#""cells""#, "line 14: `count` is missing"),
            (r#""delete""#, r#""cells", "count": 0"#, "line 14: `count` must be from 1"),
            (r#"{"at": 2100, "do": "end"}"#, "", "line 17: the last line must be"),
            (r#"{"at": 2100, "do": "end"}"#, r#"{"phone": "x"}"#, "line 18: declarations"),
            (r#"2060, "do": "read""#, r#"2060, "do": "end""#, "line 17: nothing may follow"),
        ] {
            let error = Script::parse(&EXAMPLE.replace(from, to)).unwrap_err().to_string();
            assert!(error.starts_with(expected), "{error:?} should start with {expected:?}");
        }
    }
}
