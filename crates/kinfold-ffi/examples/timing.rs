//! Times saves and reads through the library itself. Each language in bindings/ has a `timing`
//! program that makes the same calls.

use std::time::Instant;

use kinfold::{Key, Phone, PhoneOptions, Result, Scope};
use rustix::time::{ClockId, clock_gettime};

/// The size of a value, and how many are saved.
const CASES: [(usize, usize); 2] = [(256, 3000), (16 << 20, 11)];

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<(), Box<dyn std::error::Error>> {
    let home = tempfile::tempdir()?;
    let phone = Phone::open(PhoneOptions::new(home.path())).await?;
    phone.create_identity().await?;
    for (bytes, count) in CASES {
        let value = vec![7; bytes];
        let keys: Vec<_> =
            (0..count).map(|index| Key::new("", format!("{bytes}/{index}"))).collect();
        time("save", bytes, &keys, async |key| phone.put(key, &value).await.map(drop)).await?;
        time("read", bytes, &keys, async |key| {
            let versions = phone.get(key, Scope::Latest).await?;
            assert_eq!(phone.read(&versions[0]).await?.len(), bytes);
            Ok(())
        })
        .await?;
    }
    Ok(phone.close().await?)
}

async fn time(
    name: &str,
    bytes: usize,
    keys: &[Key],
    call: impl AsyncFn(&Key) -> Result<()>,
) -> Result<()> {
    let (mut times, cpu) = (Vec::new(), cpu_us());
    for key in keys {
        let start = Instant::now();
        call(key).await?;
        times.push(start.elapsed());
    }
    times.sort();
    let (median, cpu) = (times[keys.len() / 2].as_micros(), (cpu_us() - cpu) / keys.len() as i64);
    println!("{name} {bytes} B: median {median} us, CPU {cpu} us");
    Ok(())
}

fn cpu_us() -> i64 {
    let time = clock_gettime(ClockId::ProcessCPUTime);
    time.tv_sec * 1_000_000 + time.tv_nsec / 1000
}
