//! Saves and reads through the program, beside the same through the library and Python.
//!
//! `cargo bench -p kinfold-cli` prints medians in milliseconds. Each program figure is a whole
//! process, from spawn to exit. All columns read and write the same files, with real fsyncs, and each
//! has two relays. For Python's, add `-- $PWD/target/bindings/python` after `bindings/build python`.
//! With `-- changes KEYS` before that, it times `changes` and `list --pending` among that many keys.

#[path = "cli/changes.rs"]
mod changes;
#[path = "../../kinfold/benches/size/mod.rs"]
mod size;

use std::error::Error;
use std::fs::{self, File};
use std::io::{Read, Write};
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

use kinfold::{Key, Phone, PhoneOptions, Scope};
use kinfold_cli::cluster::{Cluster, GUARDIANS, Lifetime, OWNER};
use tokio::runtime::Runtime;

use self::size::size;

type Result<T = ()> = std::result::Result<T, Box<dyn Error>>;

const PROGRAM: &str = env!("CARGO_BIN_EXE_kinfold");
/// Each value's name, length and number of runs. Together they fit in one journal's quota.
const VALUES: [(&str, usize, usize); 3] = [
    ("256 B", 256, size(101, 1)),
    ("1 MiB", 1 << 20, size(11, 1)),
    ("32 MiB", 32 << 20, size(3, 1)),
];
const FOLDER_FILES: usize = size(5000, 50);
const FOLDER_FILE_BYTES: usize = 2000;
const FOLDER_RUNS: usize = size(5, 1);
/// The default of the bindings.
const PAGE_KEYS: usize = 1000;
const SYNC_RUNS: usize = size(31, 1);

/// One way to reach a phone.
trait Way {
    fn put(&self, key: &str, file: &Path) -> Result;
    fn get(&self, key: &str, file: &Path) -> Result;
    fn import(&self, prefix: &str, dir: &Path) -> Result;
    fn export(&self, prefix: &str, dir: &Path) -> Result;
    fn list(&self, prefix: &str, file: &Path) -> Result;
    fn sync(&self) -> Result;
    fn changes(&self, since: &str, file: &Path) -> Result;
    fn pending(&self, file: &Path) -> Result;
}

fn main() -> Result {
    let scratch = tempfile::tempdir()?;
    let dir = scratch.path();
    let arguments = Vec::from_iter(std::env::args().skip(1).filter(|it| !it.starts_with("--")));
    if let [mode, keys, bindings @ ..] = &arguments[..]
        && mode == "changes"
    {
        return changes::run(dir, keys.parse()?, bindings.first().map(Path::new));
    }
    let bindings = arguments.first();
    let names = ["library", "through serve", "alone"].into_iter();
    let names = Vec::from_iter(names.chain(bindings.as_ref().map(|_| "Python")));
    let mut clusters = Vec::new();
    for index in 0..names.len() {
        let folder = dir.join(index.to_string());
        let mut cluster = Cluster::open(Path::new(PROGRAM), &folder, Lifetime::Attached)?;
        cluster.found(2, &[])?;
        GUARDIANS.iter().chain([&OWNER]).try_for_each(|name| cluster.kill(name))?;
        clusters.push(cluster);
    }
    clusters[1].start(OWNER)?;
    let mut ways: Vec<Box<dyn Way>> = vec![
        Box::new(Library::open(&clusters[0])?),
        Box::new(Program(clusters[1].home(OWNER))),
        Box::new(Program(clusters[2].home(OWNER))),
    ];
    if let Some(bindings) = bindings {
        ways.push(Box::new(Python::start(&clusters[3], Path::new(&bindings))?));
    }
    ways.iter().try_for_each(|way| way.sync())?;

    println!("{:32}{}", "ms", String::from_iter(names.iter().map(|it| format!("{it:>14}"))));
    let [input, output, folder] = ["input", "output", "folder"].map(|name| dir.join(name));
    fs::write(&input, noise(256))?;
    fs::create_dir(&folder)?;
    for number in 0..FOLDER_FILES {
        fs::write(folder.join(number.to_string()), noise(FOLDER_FILE_BYTES))?;
    }
    let label = |verb| format!("{verb} {FOLDER_FILES} x {FOLDER_FILE_BYTES} B");
    row("sync, idle", SYNC_RUNS, &ways, |way, _| way.sync())?;
    row("put and sync 256 B", SYNC_RUNS, &ways, |way, run| way.put(run, &input).and(way.sync()))?;
    row(&label("import and sync"), FOLDER_RUNS, &ways, |way, run| {
        way.import(&format!("synced/{run}/"), &folder).and(way.sync())
    })?;
    // Or the served phone would upload while the others are timed.
    for relay in clusters[1].relays() {
        clusters[1].kill(&relay)?;
    }

    for (name, bytes, runs) in VALUES {
        fs::write(&input, noise(bytes))?;
        row(&format!("put {name}"), runs, &ways, |way, run| way.put(run, &input))?;
        row(&format!("get {name}"), runs, &ways, |way, run| way.get(run, &output))?;
        assert!(fs::read(&input)? == fs::read(&output)?);
    }
    row(&label("import"), FOLDER_RUNS, &ways, |way, run| way.import(&format!("{run}/"), &folder))?;
    let one = |run: &str| format!("{run}/{}", FOLDER_FILES - 1);
    row("list 1", FOLDER_RUNS, &ways, |way, run| way.list(&one(run), &output))?;
    row(&label("list"), FOLDER_RUNS, &ways, |way, run| way.list(&format!("{run}/"), &output))?;
    assert_eq!(fs::read_to_string(&output)?.matches('/').count(), FOLDER_FILES);
    row(&label("export"), FOLDER_RUNS, &ways, |way, run| {
        way.export(&format!("{run}/"), &dir.join(run))
    })
}

fn contacts(cluster: &Cluster) -> Result<Vec<String>> {
    cluster.relays().iter().map(|relay| Ok(cluster.contact(relay)?)).collect()
}

/// Times `work` in each way by turns. Each run has a name of its own.
fn row(
    label: &str,
    runs: usize,
    ways: &[Box<dyn Way>],
    work: impl Fn(&dyn Way, &str) -> Result,
) -> Result {
    let mut times_ms = vec![Vec::new(); ways.len()];
    for run in 0..runs {
        for (index, (way, times_ms)) in ways.iter().zip(&mut times_ms).enumerate() {
            let start = Instant::now();
            work(&**way, &format!("{index}-{run}"))?;
            times_ms.push(start.elapsed().as_secs_f64() * 1000.0);
        }
    }
    let medians = times_ms.into_iter().map(|mut times_ms| {
        times_ms.sort_by(f64::total_cmp);
        format!("{:14.2}", times_ms[runs / 2])
    });
    println!("{label:32}{}", String::from_iter(medians));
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

impl Library {
    fn open(cluster: &Cluster) -> Result<Self> {
        let mut options = PhoneOptions { online: false, ..PhoneOptions::new(cluster.home(OWNER)) };
        options.config.name = OWNER.into();
        for contact in contacts(cluster)? {
            options.config.relays.push(contact.parse()?);
        }
        let runtime = Runtime::new()?;
        Ok(Self { phone: runtime.block_on(Phone::open(options))?, runtime })
    }
}

impl Way for Library {
    fn changes(&self, since: &str, file: &Path) -> Result {
        let (mut since, mut names) = (Some(since.parse()?), String::new());
        while since.is_some() {
            let page = self.runtime.block_on(self.phone.changes(since.as_ref(), PAGE_KEYS))?;
            names.extend(page.keys.into_iter().flatten().map(|it| it.name + "\n"));
            since = page.more.then_some(page.token);
        }
        Ok(fs::write(file, names)?)
    }

    fn pending(&self, file: &Path) -> Result {
        let (all, mut after, mut names) = (Key::default(), Some(String::new()), String::new());
        while after.is_some() {
            let page = self.phone.list_pending(&all, after.as_deref(), PAGE_KEYS, Scope::Latest);
            let (entries, next) = self.runtime.block_on(page)?;
            names.extend(entries.into_iter().map(|it| it.key.name + "\n"));
            after = next;
        }
        Ok(fs::write(file, names)?)
    }

    fn sync(&self) -> Result {
        assert!(self.runtime.block_on(self.phone.sync(Duration::from_mins(5)))?.caught_up);
        Ok(())
    }

    fn list(&self, prefix: &str, file: &Path) -> Result {
        let listing = self.phone.list("", prefix, None, FOLDER_FILES, Scope::Latest);
        let names = self.runtime.block_on(listing)?.into_iter().map(|it| it.key.name + "\n");
        Ok(fs::write(file, String::from_iter(names))?)
    }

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

/// With its home.
struct Program(PathBuf);

impl Program {
    fn run(&self, arguments: &[&str], path: Option<&Path>, stdout: impl Into<Stdio>) -> Result {
        let mut command = Command::new(PROGRAM);
        command.env("KINFOLD_HOME", &self.0);
        let status = command.arg("--quiet").args(arguments).args(path).stdout(stdout).status()?;
        if status.success() { Ok(()) } else { Err(format!("{command:?} gave {status}").into()) }
    }
}

impl Way for Program {
    fn changes(&self, since: &str, file: &Path) -> Result {
        self.run(&["changes", since], None, File::create(file)?)
    }

    fn pending(&self, file: &Path) -> Result {
        self.run(&["list", "--pending"], None, File::create(file)?)
    }

    fn sync(&self) -> Result {
        self.run(&["sync"], None, Stdio::null())
    }

    fn list(&self, prefix: &str, file: &Path) -> Result {
        self.run(&["list", prefix], None, File::create(file)?)
    }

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

/// bindings/python/files.py, which answers each call with an empty line.
struct Python(UnixStream, Child);

impl Python {
    fn start(cluster: &Cluster, bindings: &Path) -> Result<Self> {
        let (near, far) = UnixStream::pair()?;
        let mut command = Command::new("python3");
        command.args(["-c", include_str!("../../../bindings/python/files.py")]);
        command.arg(cluster.home(OWNER)).arg(OWNER).args(contacts(cluster)?);
        command.stdin(OwnedFd::from(far.try_clone()?)).stdout(OwnedFd::from(far));
        Ok(Self(near, command.env("PYTHONPATH", bindings).spawn()?))
    }

    fn call(&self, verb: &str, name: &str, path: &Path) -> Result {
        (&self.0).write_all(format!("{}\n", serde_json::json!([verb, name, path])).as_bytes())?;
        Ok((&self.0).read_exact(&mut [0])?)
    }
}

impl Drop for Python {
    fn drop(&mut self) {
        _ = self.1.kill().and_then(|()| self.1.wait());
    }
}

impl Way for Python {
    fn changes(&self, since: &str, file: &Path) -> Result {
        self.call("changes", since, file)
    }

    fn pending(&self, file: &Path) -> Result {
        self.call("pending", "", file)
    }

    fn put(&self, key: &str, file: &Path) -> Result {
        self.call("put", key, file)
    }

    fn get(&self, key: &str, file: &Path) -> Result {
        self.call("get", key, file)
    }

    fn import(&self, prefix: &str, dir: &Path) -> Result {
        self.call("import", prefix, dir)
    }

    fn export(&self, prefix: &str, dir: &Path) -> Result {
        self.call("export", prefix, dir)
    }

    fn list(&self, prefix: &str, file: &Path) -> Result {
        self.call("list", prefix, file)
    }

    fn sync(&self) -> Result {
        self.call("sync", "", Path::new(""))
    }
}
