//! Saves and reads through the program, beside the same through the library.
//!
//! `cargo bench -p kinfold-cli` prints medians in milliseconds. Each program figure is a whole
//! process, from spawn to exit. All three columns read and write the same files, with real fsyncs.

#[path = "../../kinfold/benches/size/mod.rs"]
mod size;

use std::error::Error;
use std::fs::{self, File};
use std::path::Path;
use std::process::Stdio;
use std::time::Instant;

use kinfold::{Key, Phone, PhoneOptions, Scope};
use kinfold_cli::cluster::{Cluster, Lifetime};
use tokio::runtime::Runtime;

use self::size::size;

type Result<T = ()> = std::result::Result<T, Box<dyn Error>>;

const PROGRAM: &str = env!("CARGO_BIN_EXE_kinfold");
/// Each value's name, length and number of runs. Together they fit in one journal's quota.
const VALUES: [(&str, usize, usize); 3] = [
    ("256 B", 256, size(101, 1)),
    ("1 MiB", 1 << 20, size(11, 1)),
    ("32 MiB", 32 << 20, size(5, 1)),
];
const FOLDER_FILES: usize = size(5000, 50);
const FOLDER_FILE_BYTES: usize = 2000;
const FOLDER_RUNS: usize = size(5, 1);

/// One way to reach a phone.
trait Way {
    fn put(&self, key: &str, file: &Path) -> Result;
    fn get(&self, key: &str, file: &Path) -> Result;
    fn import(&self, prefix: &str, dir: &Path) -> Result;
    fn export(&self, prefix: &str, dir: &Path) -> Result;
}

fn main() -> Result {
    let scratch = tempfile::tempdir()?;
    let dir = scratch.path();
    let mut cluster = Cluster::open(Path::new(PROGRAM), dir, Lifetime::Attached)?;
    for name in ["served", "alone"] {
        cluster.add_phone(name)?;
        cluster.run(name, &["create"])?;
    }
    cluster.start("served")?;
    let runtime = Runtime::new()?;
    let phone = runtime.block_on(Phone::open(PhoneOptions::new(dir.join("library"))))?;
    runtime.block_on(phone.create_identity())?;
    let (served, alone) = (Program(&cluster, "served"), Program(&cluster, "alone"));
    let ways: [&dyn Way; 3] = [&Library { phone, runtime }, &served, &alone];

    println!("{:24}{:>10}{:>16}{:>10}", "ms", "library", "through serve", "alone");
    let (input, output) = (dir.join("input"), dir.join("output"));
    for (name, bytes, runs) in VALUES {
        fs::write(&input, noise(bytes))?;
        row(&format!("put {name}"), runs, &ways, |way, run| way.put(run, &input))?;
        row(&format!("get {name}"), runs, &ways, |way, run| way.get(run, &output))?;
        assert!(fs::read(&input)? == fs::read(&output)?);
    }
    let folder = dir.join("folder");
    fs::create_dir(&folder)?;
    for number in 0..FOLDER_FILES {
        fs::write(folder.join(number.to_string()), noise(FOLDER_FILE_BYTES))?;
    }
    let label = |verb| format!("{verb} {FOLDER_FILES} x {FOLDER_FILE_BYTES} B");
    row(&label("import"), FOLDER_RUNS, &ways, |way, run| way.import(&format!("{run}/"), &folder))?;
    row(&label("export"), FOLDER_RUNS, &ways, |way, run| {
        way.export(&format!("{run}/"), &dir.join(run))
    })
}

/// Times `work` in each way by turns. Each run has a name of its own.
fn row(
    label: &str,
    runs: usize,
    ways: &[&dyn Way; 3],
    work: impl Fn(&dyn Way, &str) -> Result,
) -> Result {
    let mut times_ms = [const { Vec::new() }; 3];
    for run in 0..runs {
        for (index, (way, times_ms)) in ways.iter().zip(&mut times_ms).enumerate() {
            let start = Instant::now();
            work(*way, &format!("{index}-{run}"))?;
            times_ms.push(start.elapsed().as_secs_f64() * 1000.0);
        }
    }
    let [library, served, alone] = times_ms.map(|mut times_ms| {
        times_ms.sort_by(f64::total_cmp);
        times_ms[runs / 2]
    });
    println!("{label:24}{library:10.2}{served:16.2}{alone:10.2}");
    Ok(())
}

fn noise(bytes: usize) -> Vec<u8> {
    let mut noise = vec![0; bytes];
    fastrand::fill(&mut noise);
    noise
}

struct Library {
    phone: Phone,
    runtime: Runtime,
}

impl Way for Library {
    fn put(&self, key: &str, file: &Path) -> Result {
        self.runtime.block_on(self.phone.put(&key.into(), &fs::read(file)?))?;
        Ok(())
    }

    fn get(&self, key: &str, file: &Path) -> Result {
        let versions = self.runtime.block_on(self.phone.get(&key.into(), Scope::Latest))?;
        Ok(fs::write(file, self.runtime.block_on(self.phone.read(&versions[0]))?)?)
    }

    fn import(&self, prefix: &str, dir: &Path) -> Result {
        let mut items = Vec::new();
        for entry in dir.read_dir()? {
            let entry = entry?;
            let key = Key::new("", format!("{prefix}{}", entry.file_name().display()));
            items.push((key, fs::read(entry.path())?));
        }
        let saves = self.runtime.block_on(self.phone.put_many(items))?;
        Ok(saves.into_iter().try_for_each(|save| save.map(drop))?)
    }

    fn export(&self, prefix: &str, dir: &Path) -> Result {
        fs::create_dir(dir)?;
        let listing = self.phone.list("", prefix, None, FOLDER_FILES, Scope::Latest);
        for entry in self.runtime.block_on(listing)? {
            let value = self.runtime.block_on(self.phone.read(&entry.versions[0]))?;
            fs::write(dir.join(&entry.key.name[prefix.len()..]), value)?;
        }
        Ok(())
    }
}

struct Program<'a>(&'a Cluster, &'a str);

impl Program<'_> {
    fn run(&self, arguments: &[&str], path: Option<&Path>, stdout: impl Into<Stdio>) -> Result {
        let mut command = self.0.command(self.1);
        let status = command.arg("--quiet").args(arguments).args(path).stdout(stdout).status()?;
        if status.success() { Ok(()) } else { Err(format!("{command:?} gave {status}").into()) }
    }
}

impl Way for Program<'_> {
    fn put(&self, key: &str, file: &Path) -> Result {
        self.run(&["put", key, "--file"], Some(file), Stdio::null())
    }

    fn get(&self, key: &str, file: &Path) -> Result {
        self.run(&["get", key], None, File::create(file)?)
    }

    fn import(&self, prefix: &str, dir: &Path) -> Result {
        self.run(&["import", "--prefix", prefix], Some(dir), Stdio::null())
    }

    fn export(&self, prefix: &str, dir: &Path) -> Result {
        self.run(&["export", "--prefix", prefix], Some(dir), Stdio::null())
    }
}
