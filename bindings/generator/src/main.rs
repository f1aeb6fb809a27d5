//! UniFFI's generator, at the version that the library is built with, and two amendments to what
//! it writes. It takes UniFFI's arguments, with one `--language`.

mod kotlin;
mod python;

use std::path::PathBuf;
use std::{env, fs, io};

fn main() -> io::Result<()> {
    uniffi::uniffi_bindgen_main();
    match argument("--language").as_deref() {
        Some("kotlin") => rewrite("kinfold/kinfold.kt", kotlin::amend),
        Some("python") => rewrite("kinfold.py", python::amend),
        _ => Ok(()),
    }
}

fn rewrite(file: &str, amend: fn(&str) -> String) -> io::Result<()> {
    let file = PathBuf::from(argument("--out-dir").unwrap_or_default()).join(file);
    fs::write(&file, amend(&fs::read_to_string(&file)?))
}

fn argument(flag: &str) -> Option<String> {
    env::args().skip_while(|argument| argument != flag).nth(1)
}
