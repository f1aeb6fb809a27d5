//! Which parts of a phone may name which, as in docs/architecture.md.

use std::path::Path;
use std::{fs, io};

/// Each folder of `node/`, with the types and modules that it must not import.
const FORBIDDEN: [(&str, &[&str]); 6] = [
    ("mending", &["Node", "upgrade"]),
    ("upgrade", &["Node", "Net", "Guardian", "Owner", "Mending"]),
    (
        "home",
        &["Node", "Net", "Guardian", "Owner", "Mending", "net", "guardian", "owner", "mending"],
    ),
    ("net", &["Node", "Guardian", "Owner", "Mending", "guardian", "owner", "mending", "upgrade"]),
    ("guardian", &["Node", "Net", "Owner", "Mending", "net", "owner", "mending", "upgrade"]),
    ("owner", &["Node", "Net", "Guardian", "Mending", "net", "guardian", "mending", "upgrade"]),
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
fn mending_signs_only_through_a_role() {
    check_folder("mending", |path, source| {
        assert!(
            !source.contains(".say(") && !source.contains(".sign("),
            "{} signs",
            path.display()
        );
    });
}

#[test]
fn an_import_is_seen_in_a_list_and_in_an_expression() {
    assert!(imported("use crate::node::{\n    Home, net::Net,\n};").contains(&"Net"));
    assert!(imported("let it = super::super::owner::check(journal);").contains(&"owner"));
    assert!(
        !imported("use super::Home;\nconst ROLE: Role = Role::Guardian;").contains(&"Guardian")
    );
}
