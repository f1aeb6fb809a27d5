//! UniFFI's generator, at the version that the library is built with, and amendments to what
//! it writes. It takes UniFFI's arguments, with one `--language`.

mod kotlin;
mod python;
mod swift;

use std::path::PathBuf;
use std::{env, fs, io};

use regex_lite::Regex;

fn main() -> io::Result<()> {
    uniffi::uniffi_bindgen_main();
    match argument("--language").as_deref() {
        Some("kotlin") => rewrite("kinfold/kinfold.kt", kotlin::amend),
        Some("python") => rewrite("kinfold.py", python::amend),
        Some("swift") => rewrite("Kinfold.swift", swift::amend),
        _ => Ok(()),
    }
}

fn rewrite(file: &str, amend: fn(&str) -> String) -> io::Result<()> {
    let file = PathBuf::from(argument("--out-dir").unwrap_or_default()).join(file);
    fs::write(&file, amend(&fs::read_to_string(&file)?))
}

/// Makes each change, which must fit exactly one place.
fn replace_each(code: &str, changes: &[(&str, &str)]) -> String {
    changes.iter().fold(code.to_owned(), |code, (old, new)| {
        assert!(code.matches(old).count() == 1, "UniFFI's code has changed at: {old}");
        code.replace(old, new)
    })
}

fn pattern(text: &str) -> Regex {
    Regex::new(text).expect("the pattern is a constant")
}

fn argument(flag: &str) -> Option<String> {
    env::args().skip_while(|argument| argument != flag).nth(1)
}
