//! What an ordinary day and a storm cost relays whose mailboxes have grown old.
//!
//!     cargo bench -p kinfold --bench life -- age FOLDER PROGRAM DAYS [WARDS] [cell]
//!     cargo bench -p kinfold --bench life -- play FOLDER PROGRAM
//!     cargo bench -p kinfold --bench life [-- cell]
//!
//! Real phones live as in `scenarios/day.toml`. The `kinfold` PROGRAM, of any release, is their lone relay or the three
//! twins of their cell. `age` makes a world in FOLDER, or goes on with it, until it is DAYS old. `play` measures three
//! days, and then the guardians' return from three more. It checks what every device holds, and prints its figures last.
//! The third form does both in a temporary folder, with mailboxes of two months and the program of the same build.
//! Relative paths start from the workspace.
//!
//! A world cannot be copied, because a copy of a vault never signs. So each program needs its own, and each play makes
//! that eight days older. A relay keeps only one guardian's mailboxes in memory, so that each wake loads its own, as among
//! millions. Their files stay in the kernel's cache. It needs Linux.

#![allow(clippy::unwrap_used)]

mod costs;
mod people;
mod relays;
#[path = "../size/mod.rs"]
mod size;
mod world;

use std::path::{Path, PathBuf};

use self::size::size;
use self::world::World;

/// Of each guardian. A world has twice as many people.
const USUAL_WARDS: usize = size(30, 2);
const USUAL_AGE_DAYS: u32 = size(57, 1);

fn main() {
    let arguments = Vec::from_iter(std::env::args().skip(1).filter(|word| word != "--bench"));
    let mut words = Vec::from_iter(arguments.iter().map(String::as_str));
    let is_cell = words.pop_if(|word| *word == "cell").is_some();
    let own_program = std::env::current_exe().unwrap().parent().unwrap().with_file_name("kinfold");
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        match words[..] {
            ["age", folder, program, days, ref wards @ ..] => {
                let wards =
                    wards.first().map_or(USUAL_WARDS, |it| it.parse().expect("a number of wards"));
                let days = days.parse().expect("a number of days");
                World::age(&path(folder), &path(program), days, (wards, is_cell)).await;
            }
            ["play", folder, program] => World::play(&path(folder), &path(program)).await,
            [] if own_program.exists() => {
                let folder = tempfile::tempdir().unwrap();
                World::age(folder.path(), &own_program, USUAL_AGE_DAYS, (USUAL_WARDS, is_cell))
                    .await;
                World::play(folder.path(), &own_program).await;
            }
            [] => panic!("build {} first", own_program.display()),
            _ => panic!("the forms of this command are at the top of {}", file!()),
        }
    });
}

fn path(word: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../..").join(word)
}
