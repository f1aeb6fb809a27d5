//! Which parts of a phone may name which, as in docs/architecture.md.

use std::path::Path;
use std::{fs, io};

/// Each folder of `node/`, with the types and modules that it must not import.
const FORBIDDEN: [(&str, &[&str]); 6] = [
    ("mending", &["Node", "upgrade"]),
    ("upgrade", &["Node", "Net", "Guardian", "Owner", "Mending"]),
    ("home", &["Node", "Net", "Guardian", "Owner", "Mending", "net", "guardian", "owner"]),
    ("net", &["Node", "Guardian", "Owner", "Mending", "guardian", "owner", "mending", "upgrade"]),
    ("guardian", &["Node", "Net", "Owner", "Mending", "net", "owner", "mending", "upgrade"]),
    ("owner", &["Node", "Net", "Guardian", "Mending", "net", "guardian", "mending", "upgrade"]),
];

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

/// Returns how many files it has read.
fn check(path: &Path, forbidden: &[&str]) -> io::Result<usize> {
    if path.is_dir() {
        return fs::read_dir(path)?.map(|entry| check(&entry?.path(), forbidden)).sum();
    }
    for name in imported(&fs::read_to_string(path)?) {
        assert!(!forbidden.contains(&name), "{} imports {name}", path.display());
    }
    Ok(1)
}

#[test]
fn only_node_connects_the_parts_of_a_phone() {
    let node = Path::new(env!("CARGO_MANIFEST_DIR")).join("src/node");
    for (folder, forbidden) in FORBIDDEN {
        assert!(check(&node.join(folder), forbidden).unwrap() > 0);
    }
}

#[test]
fn an_import_is_seen_in_a_list_and_in_an_expression() {
    assert!(imported("use crate::node::{\n    Home, net::Net,\n};").contains(&"Net"));
    assert!(imported("let it = super::super::owner::check(journal);").contains(&"owner"));
    assert!(
        !imported("use super::Home;\nconst ROLE: Role = Role::Guardian;").contains(&"Guardian")
    );
}
