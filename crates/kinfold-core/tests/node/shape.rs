//! Which parts of the core may name which, as in docs/architecture.md.

use std::path::Path;
use std::{fs, io};

/// Each folder of `node/`, with the types and modules that it must not import.
const FORBIDDEN: [(&str, &[&str]); 6] = [
    ("repair", &["Node", "upgrade"]),
    ("upgrade", &["Node", "Net", "Guardian", "net", "guardian"]),
    (
        "env",
        &[
            "Node", "Net", "Guardian", "Owner", "Repairer", "net", "guardian", "owner", "repair",
            "upgrade",
        ],
    ),
    ("net", &["Node", "Guardian", "Owner", "Repairer", "guardian", "owner", "repair", "upgrade"]),
    ("guardian", &["Node", "Net", "Owner", "Repairer", "net", "owner", "repair", "upgrade"]),
    ("owner", &["Node", "Net", "Guardian", "Repairer", "net", "guardian", "repair", "upgrade"]),
];

/// Each folder, with the roles whose part of the record it must neither read nor change.
const FOREIGN_RECORDS: [(&str, &[&str]); 3] =
    [("net", &["guardian", "device"]), ("guardian", &["device"]), ("owner", &["guardian"])];

/// The names in each path of `source` that starts at `node` or `super`.
fn imported(source: &str) -> Vec<&str> {
    let starts = source.match_indices("node::").chain(source.match_indices("super::"));
    let paths = starts.map(|(at, _)| {
        let mut depth = 0;
        let is_end = |it: char| {
            depth += i32::from(it == '{') - i32::from(it == '}');
            depth <= 0 && !(it.is_alphanumeric() || "_:".contains(it))
        };
        source[at..].split(is_end).next().unwrap_or_default()
    });
    paths.flat_map(|path| path.split(|it: char| !it.is_alphanumeric() && it != '_')).collect()
}

/// Gives `check` each file under `path` with its text, and returns how many there are.
fn visit(path: &Path, check: &impl Fn(&Path, &str)) -> io::Result<usize> {
    if path.is_dir() {
        return fs::read_dir(path)?.map(|entry| visit(&entry?.path(), check)).sum();
    }
    check(path, &fs::read_to_string(path)?);
    Ok(1)
}

fn check_folder(folder: &str, check: impl Fn(&Path, &str)) {
    let path = Path::new(env!("CARGO_MANIFEST_DIR")).join("src/node").join(folder);
    assert!(visit(&path, &check).is_ok_and(|count| count > 0), "{folder} cannot be read");
}

#[test]
fn only_node_connects_the_parts_of_a_phone() {
    for (folder, forbidden) in FORBIDDEN {
        check_folder(folder, |path, source| {
            for name in imported(source) {
                assert!(!forbidden.contains(&name), "{} imports {name}", path.display());
            }
        });
    }
}

/// The names that follow `crate::` in `source`, as the first of a path or of a list's entry.
fn from_the_root(source: &str) -> Vec<&str> {
    let mut names = Vec::new();
    for (at, prefix) in source.match_indices("crate::") {
        let (mut depth, mut is_first) = (0, true);
        for piece in source[at + prefix.len()..].split_inclusive(|it| !is_in_name(it)) {
            let name = piece.trim_end_matches(|it| !is_in_name(it));
            if !name.is_empty() && std::mem::take(&mut is_first) {
                names.push(name);
            }
            depth += i32::from(piece.ends_with('{')) - i32::from(piece.ends_with('}'));
            is_first |= depth == 1 && piece.ends_with(',');
            if depth <= 0 {
                break;
            }
        }
    }
    names
}

fn is_in_name(it: char) -> bool {
    it.is_alphanumeric() || it == '_'
}

#[test]
fn phones_and_relays_import_nothing_of_each_other() {
    let source = Path::new(env!("CARGO_MANIFEST_DIR")).join("src");
    let root = fs::read_to_string(source.join("lib.rs")).unwrap();
    for (folder, other) in [("node", "relay"), ("relay", "node")] {
        // The other's module, and all that the crate exports from it.
        let exports = root.split(';').filter(|it| it.contains(&format!("use {other}::")));
        let names = exports.flat_map(|it| it.split(|it| !is_in_name(it)));
        let forbidden = Vec::from_iter(names.filter(|it| !it.is_empty()));
        let check = |path: &Path, text: &str| {
            // These drive both, as the tests do.
            let drives_both = path
                .strip_prefix(&source)
                .unwrap()
                .iter()
                .any(|part| ["fuzzing", "tests", "tests.rs"].iter().any(|it| part == *it));
            for name in from_the_root(text).into_iter().filter(|_| !drives_both) {
                assert!(!forbidden.contains(&name), "{} imports {name}", path.display());
            }
        };
        assert!(visit(&source.join(folder), &check).unwrap() > 0);
    }
}

#[test]
fn a_name_from_the_root_is_seen_in_a_list_and_in_an_expression() {
    let source =
        "use crate::{\n    Head, relay::{line, Visit}, Node};\nlet it = crate::node::Env::new();";
    assert_eq!(from_the_root(source), ["Head", "relay", "Node", "node"]);
}

#[test]
fn no_part_of_a_phone_reaches_into_the_record_of_another_role() {
    for (folder, roles) in FOREIGN_RECORDS {
        check_folder(folder, |path, source| {
            let source = String::from_iter(source.split_whitespace());
            let forms = [".ROLE.", ".ROLE_mut(", "record.ROLE;", "?.ROLE;"];
            for reach in roles.iter().flat_map(|role| forms.map(|it| it.replace("ROLE", role))) {
                assert!(!source.contains(&reach), "{} has {reach}", path.display());
            }
        });
    }
}

#[test]
fn a_repair_signs_only_through_a_role() {
    check_folder("repair", |path, source| {
        assert!(
            !source.contains(".say(") && !source.contains(".sign("),
            "{} signs",
            path.display()
        );
    });
}

/// The file of each stray that is left, and why it stays there.
const KNOWN_STRAYS: [(&str, &str); 9] = [
    ("clock.rs", "it starts every clock"),
    ("node/guardian/key_shares.rs", "it gives today's lost handovers too"),
    ("node/env/journal_home.rs", "a token that names no home needs it too"),
    ("node/env/record/mod.rs", "it opens the record's private fields to the conversions"),
    ("node/env/record/mod.rs", "and to their tests"),
    ("node/invitations.rs", "an error's text"),
    ("node/moving.rs", "an error's text"),
    ("store/depot/snapshot.rs", "it only writes today's file"),
    ("store/mod.rs", "it opens every store"),
];

/// The code, modules and functions in `source` that are about an earlier release: they, or the first
/// sentences of their docs, name one. Other comments may say where a stored value comes from.
fn strays(source: &str) -> Vec<String> {
    let names_release = |text: &String| {
        (1..8).any(|minor| text.contains(&format!(" 0.{minor}.0")))
            || text.contains("arlier release")
    };
    let (mut texts, mut doc) = (Vec::new(), String::new());
    for line in source.lines().map(str::trim).take_while(|line| *line != "mod tests {") {
        if let Some(text) = line.strip_prefix("///").or(line.strip_prefix("//!")) {
            doc += text;
        } else if !line.starts_with("//") && !line.starts_with("#[") {
            let doc = std::mem::take(&mut doc);
            let is_checked = line.is_empty() || line.split(' ').any(|word| word == "fn");
            texts.extend(doc.split(". ").next().filter(|_| is_checked).map(String::from));
            texts.push(line.into());
        }
    }
    texts.into_iter().filter(names_release).collect()
}

#[test]
fn what_is_about_an_earlier_release_is_in_an_upgrade_folder() {
    let check = |path: &Path, source: &str| {
        let inner = path.to_string_lossy();
        let inner = inner.rsplit("/src/").next().unwrap_or_default();
        let is_test =
            ["tests", "fuzzing", "model.rs", "snapshots"].iter().any(|it| inner.contains(it));
        if !is_test && !inner.split(['/', '.']).any(|it| it == "upgrade") {
            let known = KNOWN_STRAYS.iter().filter(|(file, _)| *file == inner).count();
            assert_eq!(strays(source).len(), known, "{inner} has {:?}", strays(source));
        }
    };
    for member in fs::read_dir(Path::new(env!("CARGO_MANIFEST_DIR")).join("..")).unwrap() {
        assert!(visit(&member.unwrap().path().join("src"), &check).unwrap() > 0);
    }
}

/// A link that leads out would break in a copy of the crates alone.
#[test]
fn no_link_leads_out_of_a_crate_and_each_has_the_licences() {
    let root = Path::new(env!("CARGO_MANIFEST_DIR")).join("../..");
    for member in fs::read_dir(root.join("crates")).unwrap() {
        let member = member.unwrap().path().canonicalize().unwrap();
        let mut paths = vec![member.clone()];
        while let Some(path) = paths.pop() {
            if path.is_symlink() {
                let stays = path.canonicalize().is_ok_and(|it| it.starts_with(&member));
                assert!(stays, "{} leads out of its crate", path.display());
            } else if path.is_dir() {
                paths.extend(fs::read_dir(path).unwrap().map(|entry| entry.unwrap().path()));
            }
        }
        for licence in ["LICENSE-APACHE", "LICENSE-MIT"] {
            let [own, original] = [&member, &root].map(|it| fs::read(it.join(licence)).unwrap());
            assert!(own == original, "{licence} differs in {}", member.display());
        }
    }
}

#[test]
fn a_stray_is_seen_in_a_module_a_function_and_a_message() {
    assert_eq!(strays("//! The files\n//! of 0.5.0.\n\nuse std::fs;").len(), 1);
    assert_eq!(strays("/// What earlier releases kept.\n#[inline]\npub fn old() {}").len(), 1);
    assert_eq!(strays("let why = \"open it with 0.7.0\";").len(), 1);
    assert!(strays("/// Saves of 0.5.0 have none.\npub saved_s: Option<u64>,").is_empty());
}

#[test]
fn an_import_is_seen_in_a_list_and_in_an_expression() {
    assert!(imported("use crate::node::{\n    Home, net::Net,\n};").contains(&"Net"));
    assert!(imported("let it = super::super::owner::check(journal);").contains(&"owner"));
    assert!(
        !imported("use super::Home;\nconst ROLE: Role = Role::Guardian;").contains(&"Guardian")
    );
}
