//! Every order of using, copying and linking two vault folders, on real files (R15).
//!
//! A blob names its seat, and counts what that seat has signed. A vault that finds itself a copy takes
//! a new seat. No seat may ever sign from an older count, and a folder keeps its seat until something
//! is put into it.

use std::fs;
use std::path::{Path, PathBuf};

use itertools::{Itertools, iproduct, repeat_n};
use kinfold::vault::FileVault;
use kinfold::{Vault, VaultContents};

const STEPS: usize = 4;

#[derive(Clone, Copy, Debug)]
enum Step {
    Sign,
    /// Gives the folder the other one's file, in a new folder or in place of its own file.
    Take {
        is_link: bool,
        is_new_folder: bool,
    },
}

struct World {
    folders: [PathBuf; 2],
    /// How often each seat has signed.
    counts: Vec<u8>,
    /// Whether each folder has signed since it was last given a file.
    is_live: [bool; 2],
    /// Whether two writes in three go to the log.
    logs: bool,
}

pub fn file_in(dir: &Path) -> PathBuf {
    let mut paths = fs::read_dir(dir).unwrap().map(|entry| entry.unwrap().path());
    paths.find(|path| !path.ends_with("lock")).unwrap()
}

impl World {
    fn step(&mut self, (at, step): (usize, Step)) -> Result<(), &'static str> {
        let (dir, other) = (&self.folders[at], &self.folders[1 - at]);
        let Step::Take { is_link, is_new_folder } = step else { return self.sign(at) };
        fs::remove_file(file_in(dir)).unwrap();
        if is_new_folder {
            fs::remove_dir_all(dir).and_then(|()| fs::create_dir(dir)).unwrap();
        }
        let from = file_in(other);
        let to = dir.join(from.file_name().unwrap());
        if is_link { fs::hard_link(from, to) } else { fs::copy(from, to).map(drop) }.unwrap();
        self.is_live[at] = false;
        Ok(())
    }

    fn sign(&mut self, at: usize) -> Result<(), &'static str> {
        let mut vault = FileVault::open(&self.folders[at]).unwrap();
        let seat = match vault.load().unwrap() {
            VaultContents::Current(blob)
                if blob.ends_with(&[self.counts[usize::from(blob[0])]]) =>
            {
                blob[0]
            }
            VaultContents::Current(_) => return Err("a seat signs from an older count"),
            _ if self.is_live[at] => return Err("a live vault has lost its seat"),
            _ => {
                self.counts.push(0);
                self.counts.len() as u8 - 1
            }
        };
        self.counts[usize::from(seat)] += 1;
        match self.counts[usize::from(seat)] {
            count if count % 3 == 1 || !self.logs => vault.store(&[seat, count]).unwrap(),
            count => vault.append(&[count]).unwrap(),
        }
        self.is_live[at] = true;
        Ok(())
    }
}

#[test]
fn no_copy_or_link_signs_from_an_older_blob_or_costs_a_live_vault_its_seat() {
    try_each_order(false);
}

#[test]
fn no_copy_or_link_signs_from_a_shorter_log_or_costs_a_live_vault_its_seat() {
    try_each_order(true);
}

fn try_each_order(logs: bool) {
    let takes = iproduct!([false, true], [false, true])
        .map(|(is_link, is_new_folder)| Step::Take { is_link, is_new_folder });
    let steps = Vec::from_iter(iproduct!([0, 1], takes.chain([Step::Sign])));
    // The folders are alike at the start, so only one need go first.
    let orders = repeat_n(steps, STEPS).multi_cartesian_product().filter(|order| order[0].0 == 0);
    for order in orders {
        let home = crate::tempdir_in_memory();
        let folders = ["a", "b"].map(|name| home.path().join(name));
        let mut world = World { folders, counts: Vec::new(), is_live: [false; 2], logs };
        let both = [(0, Step::Sign), (1, Step::Sign)];
        let mut all = both.iter().chain(&order).chain(&both);
        assert_eq!(all.try_for_each(|step| world.step(*step)), Ok(()), "{order:?}");
    }
}
