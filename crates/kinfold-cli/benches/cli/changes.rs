//! What `changes` and `list --pending` cost beside many acknowledged keys. Each way has the one phone in its turn.

use std::fs;
use std::path::Path;
use std::time::Instant;

use kinfold::Key;
use kinfold_cli::cluster::{Cluster, GUARDIANS, Lifetime, OWNER};

use crate::{Library, PROGRAM, Program, Python, Result, Way, size};

const RUNS: usize = size(11, 5);

pub fn run(dir: &Path, keys: usize, bindings: Option<&Path>) -> Result {
    let mut cluster = Cluster::open(Path::new(PROGRAM), dir, Lifetime::Attached)?;
    cluster.found(1, &[])?;
    GUARDIANS[3..].iter().chain([&OWNER]).try_for_each(|name| cluster.kill(name))?;
    save(&cluster, 0..keys, 20)?;
    cluster.run(OWNER, &["wait"])?;
    cluster.kill_all()?;
    let token = cluster.run(OWNER, &["changes"])?["token"].take();
    let (token, output) = (token.as_str().ok_or("no token")?, dir.join("output"));

    println!(
        "ms among {keys} keys, `changes` and then `list --pending`: library, through serve, alone, Python"
    );
    let mut changed = 0;
    for (label, count, bytes) in [
        ("10 notes", 10, 20),
        ("and 32 MiB", 1, 32 << 20),
        ("and a tenth of all keys", keys / 10, 20),
    ] {
        save(&cluster, (changed..changed + count).map(|it| it * 7), bytes)?;
        changed += count;
        let mut medians = Vec::new();
        let mut time = |way: &dyn Way| -> Result {
            let is_whole = || {
                Ok::<_, std::io::Error>(
                    fs::read_to_string(&output)?.matches("key/").count() == changed,
                )
            };
            let changes_ms = median_ms(RUNS, || way.changes(token, &output))?;
            assert!(is_whole()?);
            medians.push([changes_ms, median_ms(RUNS, || way.pending(&output))?]);
            assert!(is_whole()?);
            Ok(())
        };
        let library = Library::open(&cluster)?;
        time(&library)?;
        library.runtime.block_on(library.phone.close())?;
        cluster.start(OWNER)?;
        time(&Program(cluster.home(OWNER)))?;
        cluster.kill(OWNER)?;
        time(&Program(cluster.home(OWNER)))?;
        if let Some(bindings) = bindings {
            time(&Python::start(&cluster, bindings)?)?;
        }
        for call in 0..2 {
            println!(
                "{label:32}{}",
                String::from_iter(medians.iter().map(|it| format!("{:14.2}", it[call])))
            );
        }
    }
    Ok(())
}

/// The names are in no order.
fn save(cluster: &Cluster, numbers: impl Iterator<Item = usize>, bytes: usize) -> Result {
    let Library { phone, runtime } = Library::open(cluster)?;
    let key = |number: usize| Key::new("", format!("key/{:016x}", number.reverse_bits()));
    for keys in Vec::from_iter(numbers.map(key)).chunks(2000) {
        let items = keys.iter().map(|key| (key.clone(), vec![7; bytes]));
        runtime
            .block_on(phone.put_many(items.collect()))?
            .into_iter()
            .try_for_each(|it| it.map(drop))?;
    }
    Ok(runtime.block_on(phone.close())?)
}

fn median_ms(runs: usize, work: impl Fn() -> Result) -> Result<f64> {
    let mut times = Vec::new();
    for _ in 0..runs {
        let start = Instant::now();
        work()?;
        times.push(start.elapsed());
    }
    times.sort();
    Ok(times[runs / 2].as_secs_f64() * 1000.0)
}
