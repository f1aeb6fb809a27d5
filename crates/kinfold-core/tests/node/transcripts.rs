//! The scenarios in `transcripts/`, each a list of commands with the messages that follow them.
//!
//! A line that begins with `>` is a command, and one with `#` a comment. The indented lines are what
//! happens, one frame to a line. After a change of protocol, write them afresh and read the diff:
//!
//!     INSTA_UPDATE=always cargo test --workspace --test node transcripts

use std::collections::BTreeMap;
use std::fmt::Write;
use std::path::Path;

use kinfold_core::tap::Narrator;
use kinfold_core::*;

use crate::world::*;

/// Ann's one device, her five guardians, the phone that she recovers on, and a relay.
const CAST: [(&str, usize); 8] = [
    ("ann", OWNER),
    ("g1", GUARDIANS[0]),
    ("g2", GUARDIANS[1]),
    ("g3", GUARDIANS[2]),
    ("g4", GUARDIANS[3]),
    ("g5", GUARDIANS[4]),
    ("new", SPARE[0]),
    ("relay", PHONES),
];

#[test]
fn a_save() {
    check("save.txt");
}

#[test]
fn a_receipt() {
    check("receipt.txt");
}

#[test]
fn a_recovery() {
    check("recovery.txt");
}

fn check(file: &str) {
    let path = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/node/transcripts").join(file);
    let expected = std::fs::read_to_string(&path).unwrap();
    let actual = Stage::new().play(&expected);
    if std::env::var("INSTA_UPDATE").is_ok_and(|mode| mode == "always") {
        return std::fs::write(path, actual).unwrap();
    }
    let lines =
        |text: &str| Vec::from_iter(text.lines().map(String::from).chain(["the end".into()]));
    for (line, (expected, actual)) in (1..).zip(lines(&expected).into_iter().zip(lines(&actual))) {
        assert_eq!(actual, expected, "{file}:{line}; INSTA_UPDATE=always writes it afresh");
    }
}

struct Stage {
    world: World,
    narrator: Narrator,
    saves: BTreeMap<String, Head>,
    request: Option<(OperationId, Request)>,
}

impl Stage {
    /// The identity is founded, everyone holds the same, and all phones are offline.
    fn new() -> Self {
        let mut world = World::unfounded(1, |_| {});
        world.journal = world.found(OWNER, &[], &GUARDIANS, 0);
        world.only(&[&[OWNER], &GUARDIANS[..]].concat());
        world.only(&[]);
        let (narrator, saves, request) = Default::default();
        let mut stage = Self { world, narrator, saves, request };
        stage.frames();
        stage
    }

    fn play(mut self, scenario: &str) -> String {
        let mut transcript = String::new();
        for line in scenario.lines().filter(|line| !line.starts_with(' ')) {
            writeln!(transcript, "{line}").unwrap();
            if let Some(command) = line.strip_prefix("> ") {
                let answer = self.perform(&Vec::from_iter(command.split(' ')));
                for line in self.frames().into_iter().chain(answer) {
                    writeln!(transcript, "    {line}").unwrap();
                }
            }
        }
        transcript
    }

    fn perform(&mut self, words: &[&str]) -> Option<String> {
        let phone = CAST.iter().find(|(name, _)| *name == words[0]).expect("no such phone").1;
        let (journal, world) = (self.world.journal, &mut self.world);
        match words[1..] {
            ["wakes"] => {
                world.only(&[phone]);
                world.only(&[]);
            }
            ["connects"] => {
                world.set_online(phone, true);
                world.run();
            }
            ["puts", key, bytes, "bytes"] => {
                self.saves
                    .insert(key.into(), world.put(phone, key, &vec![7; bytes.parse().unwrap()]));
                world.run();
            }
            ["checks", key] => {
                let state = world.call(phone, |node| node.save_state(&self.saves[key]));
                return Some(format!("= {:?}", state.unwrap()));
            }
            ["gets", key] => {
                let lengths = |values: Vec<Vec<u8>>| Vec::from_iter(values.iter().map(Vec::len));
                return Some(match world.get(phone, key, Scope::Settled).map(lengths) {
                    Ok(lengths) => format!("= {lengths:?} bytes"),
                    Err(_) => "= not yet".into(),
                });
            }
            ["asks", "to", "recover"] => {
                let link = world.call(GUARDIANS[0], |node| node.recovery_link(journal)).unwrap();
                self.request = Some(world.call(phone, |node| node.recover(&link)).unwrap());
            }
            ["approves"] => world.approve(phone, &self.request.as_ref().unwrap().1),
            ["is", "done?"] => {
                return Some(format!("= {}", world.done(phone, self.request.as_ref().unwrap().0)));
            }
            _ => panic!("no such command: {words:?}"),
        }
        None
    }

    /// The frames since the last call, but for those that only confirm.
    fn frames(&mut self) -> Vec<String> {
        let name = |host| CAST.iter().find(|(_, it)| *it == host).unwrap().0;
        let tell = |(from, to, frame): (usize, usize, Vec<u8>)| {
            let messages = self.narrator.tell(name(from), &frame);
            (!messages.is_empty())
                .then(|| format!("{:>5} -> {:5}  {}", name(from), name(to), messages.join(" ")))
        };
        self.world.frames.drain(..).filter_map(tell).collect()
    }
}
