//! Adds up what the machines of one run left in their output folders.

mod chart;
mod merge;
mod page;
mod samples;
mod summary;

use std::path::PathBuf;

use anyhow::{Context, ensure};

pub use merge::Run;

/// The arguments of `fleet report`.
#[derive(Debug, clap::Args)]
pub struct Options {
    /// Output folders of `fleet machine`, or folders that hold them
    #[arg(required = true)]
    pub folders: Vec<PathBuf>,
    /// Where to write the page
    #[arg(long, default_value = "report.html")]
    pub html: PathBuf,
    /// Also write each sampled identity's script and history into this folder
    #[arg(long)]
    pub samples: Option<PathBuf>,
}

/// Prints the figures and writes the page. It fails if any machine saw a promise broken.
pub fn run(options: Options) -> anyhow::Result<()> {
    let run = Run::load(&options.folders)?;
    let sections = summary::sections(&run);
    sections.iter().for_each(|section| println!("{section}"));
    let html = &options.html;
    std::fs::write(html, page::render(&run, &sections))
        .with_context(|| format!("cannot write {html:?}"))?;
    if let Some(folder) = &options.samples {
        let written =
            samples::write(&run, folder).with_context(|| format!("cannot write in {folder:?}"))?;
        println!("sampled_histories={written}");
    }
    let violations = run.violation_count();
    println!("violations={violations} audited_facts={}", run.audited_facts());
    ensure!(violations == 0, "a promise was broken");
    Ok(())
}
