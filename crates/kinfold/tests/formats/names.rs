//! The index of 0.5.0 showed the names of keys. After an upgrade no file does, not even in its free space.

use std::fs;
use std::path::Path;

use kinfold::{Phone, PhoneOptions};

use super::{copy_folder, fixtures};

const NAMES: [&str; 5] =
    ["from the draft", "concurrent", "overwritten", "removed device", "drafted"];

/// The names that the files in `folder` have, with any number added to each byte.
fn shown(folder: &Path) -> Vec<&'static str> {
    let steps =
        |text: &[u8]| text.windows(2).map(|it| it[1].wrapping_sub(it[0])).collect::<Vec<_>>();
    let files = fs::read_dir(folder).unwrap().map(|file| fs::read(file.unwrap().path()).unwrap());
    let all = steps(&files.collect::<Vec<_>>().concat());
    let shows = |name: &&str| {
        let name = steps(name.as_bytes());
        all.windows(name.len()).any(|part| part == name)
    };
    NAMES.into_iter().filter(shows).collect()
}

#[tokio::test]
async fn an_upgraded_data_folder_shows_no_name_of_a_key() {
    for device in ["owner", "tablet", "removed", "draft"] {
        let home = tempfile::tempdir().unwrap();
        copy_folder(&fixtures().join("0.5.0").join(device), home.path());
        assert_ne!(shown(&home.path().join("data")), [""; 0]);
        let options = PhoneOptions { online: false, ..PhoneOptions::new(home.path()) };
        Phone::open(options).await.unwrap().close().await.unwrap();
        assert_eq!(shown(&home.path().join("data")), [""; 0], "{device}");
    }
}
