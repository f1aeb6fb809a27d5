//! A folder to save, and the check that it came back.

use std::fs;
use std::path::Path;

use crate::commands::folders::walk;
use crate::failure::{About, Kind, Result};

/// Fills `dir` with 200 notes and 4 stand-ins for photos, about 5 MB in all.
pub fn write_sample(dir: &Path) -> Result<()> {
    let mut random = fastrand::Rng::with_seed(1);
    for folder in ["notes", "photos"] {
        fs::create_dir_all(dir.join(folder)).at(dir)?;
    }
    for number in 1..=200 {
        let note = format!("Note {number}: water the plants.\n").repeat(random.usize(1..40));
        fs::write(dir.join(format!("notes/{number}.txt")), note).at(dir)?;
    }
    for number in 1..=4 {
        let mut photo = vec![0; number * 500_000];
        random.fill(&mut photo);
        fs::write(dir.join(format!("photos/{number}.raw")), photo).at(dir)?;
    }
    Ok(())
}

/// Fails unless `copy` has exactly the files that `import` takes from `original`, byte for byte.
/// `home` is the folder that `import` leaves out.
pub fn compare_folders(original: &Path, copy: &Path, home: &Path) -> Result<()> {
    let (originals, copies) = (walk(original, home)?.files, walk(copy, home)?.files);
    if originals.len() != copies.len() {
        let message = format!("{} files came back, of {}", copies.len(), originals.len());
        return Err(Kind::Failed.because(message));
    }
    for file in originals {
        let other = copy.join(&file.name);
        if fs::read(&file.path).at(&file.path)? != fs::read(&other).at(&other)? {
            return Err(Kind::Failed.because("it came back different")).at(&file.path);
        }
    }
    Ok(())
}
