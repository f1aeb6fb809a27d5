//! `demo`: the whole story, on real processes. Each claim is checked before it is printed.

use std::path::{Path, PathBuf};
use std::time::Instant;

use indicatif::HumanBytes;
use serde_json::{Value, json};

use super::{Cluster, GUARDIANS, Lifetime, OWNER, compare_folders, text, write_sample};
use crate::arguments::Globals;
use crate::failure::{About, Kind, Result};
use crate::output::{Output, Report, counted};
use crate::stop;

const LAPTOP: &str = "ann-laptop";
const RIVALS: [&str; 2] = ["new-phone", "new-tablet"];
const LOST: [&str; 2] = ["bob", "cy"];
const SURVIVORS: [&str; 3] = ["di", "ed", "flo"];

#[derive(clap::Args)]
pub struct Demo {
    /// The folder to save. It is only read [default: sample data]
    dir: Option<PathBuf>,
}

impl Demo {
    pub fn run(self, globals: &Globals) -> Result<Report> {
        // The scratch folder has exports in the clear, so a signal must not skip its removal.
        stop::hold_back(|| self.play(globals))
    }

    fn play(self, globals: &Globals) -> Result<Report> {
        let start = Instant::now();
        let scratch = tempfile::Builder::new().prefix("kinfold-demo-").tempdir()?;
        let original = match self.dir {
            Some(dir) if dir.read_dir().at(&dir)?.next().is_none() => {
                return Err(Kind::Invalid.because("the folder is empty")).at(&dir);
            }
            Some(dir) => dir.canonicalize().at(&dir)?,
            None => {
                let dir = scratch.path().join("sample");
                write_sample(&dir).map(|()| dir)?
            }
        };
        if scratch.path().canonicalize()?.starts_with(&original) {
            let message = "the demo's own files would be in it; name another, or set TMPDIR";
            return Err(Kind::Invalid.because(message)).at(&original);
        }
        let cluster = Cluster::open(&std::env::current_exe()?, scratch.path(), Lifetime::Attached)?;
        let story = Story { cluster, original, output: globals.output };
        let winner = story.tell().or_else(|failure| stop::check().and(Err(failure)))?;
        scratch.close()?;
        let seconds = start.elapsed().as_secs_f64();
        Ok(Report::new(json!({ "passed": true, "winner": winner, "seconds": seconds }))
            .line("")
            .line(format!("The demo passed in {seconds:.1} s, and its cluster is gone.")))
    }
}

struct Story {
    cluster: Cluster,
    original: PathBuf,
    output: Output,
}

impl Story {
    /// Returns the phone that recovered.
    fn tell(mut self) -> Result<&'static str> {
        let identity = self.set_up()?;
        self.save()?;
        self.lose()?;
        let winner = self.race()?;
        self.restore(winner, &identity).map(|()| winner)
    }

    fn set_up(&mut self) -> Result<String> {
        self.chapter("1. Ann chooses her guardians")?;
        let identity = self.cluster.found(2, &[LAPTOP])?;
        self.say("2 relays and 7 phones are running, each a process of its own.")?;
        self.say(format!("Ann is {identity:.12}, on two devices."))?;
        self.say(format!("Any 3 of {} can restore her.", GUARDIANS.join(", ")))?;
        Ok(identity)
    }

    fn save(&mut self) -> Result<()> {
        self.chapter("2. She saves, and her guardians come and go")?;
        GUARDIANS.iter().try_for_each(|guardian| self.cluster.kill(guardian))?;
        let saved = self.cluster.run(OWNER, &["import", &self.original.to_string_lossy()])?;
        if saved["files"] == 0 {
            return Err(Kind::Invalid.because("the folder has no plain file")).at(&self.original);
        }
        let files = counted(saved["files"].as_u64().unwrap_or(0), "file");
        let size = HumanBytes(saved["bytes"].as_u64().unwrap_or(0));
        self.say(format!("She saves {files} ({size}) while every guardian is offline."))?;
        for (before, guardian) in GUARDIANS[..3].iter().enumerate() {
            self.cluster.start(guardian)?;
            let status =
                self.cluster.until(OWNER, &["status", OWNER], |s| holds_all(s, guardian))?;
            self.cluster.kill(guardian)?;
            let acknowledged = status["pending_facts"] == 0;
            check(acknowledged == (before == 2), "a save is acknowledged at exactly 3 guardians")?;
            let state = if acknowledged { "acknowledged" } else { "pending" };
            self.say(format!(
                "{guardian} wakes, stores it and leaves: {} of 3, {state}.",
                before + 1
            ))?;
        }
        let facts = self.cluster.run(OWNER, &["status", OWNER])?["facts"].as_u64();
        let has_settled = |now: &Value| now["facts"].as_u64() >= facts && now["pending_facts"] == 0;
        self.cluster.until(LAPTOP, &["status", OWNER], has_settled)?;
        self.cluster.until(LAPTOP, &["list"], |_| true)?;
        self.compare(LAPTOP)?;
        self.say("Her laptop exports the same files, byte for byte.")
    }

    fn lose(&mut self) -> Result<()> {
        self.chapter("3. She loses everything")?;
        [OWNER, LAPTOP].iter().chain(&LOST).try_for_each(|name| self.cluster.destroy(name))?;
        self.say("Both her devices are destroyed, and so are the phones of bob and cy.")?;
        self.say("Of the three guardians left, only di has seen the data.")
    }

    fn race(&mut self) -> Result<&'static str> {
        self.chapter("4. Two recoveries race")?;
        let [phone, tablet] = RIVALS;
        let first = self.cluster.ask_to_recover(phone, "di")?;
        let second = self.cluster.ask_to_recover(tablet, "flo")?;
        self.say(format!("{phone} and {tablet} each get a link from a guardian, and ask."))?;
        for (guardian, request) in [("di", &first), ("ed", &first), ("flo", &second)] {
            self.cluster.approve(guardian, request)?;
        }
        SURVIVORS.iter().chain(&RIVALS).try_for_each(|name| self.cluster.start(name))?;
        self.cluster.until(phone, &["recover"], |now| now["progress"]["approvals"] == 2)?;
        self.say(format!("di and ed approve {phone}, and flo approves {tablet}."))?;
        let refusal = self.cluster.run(phone, &["list"]).err().filter(|f| f.kind == Kind::Busy);
        let refusal = refusal.ok_or_else(|| broken("two guardians release nothing"))?;
        self.say(format!("A read is refused. {refusal}."))?;

        SURVIVORS.iter().try_for_each(|guardian| self.cluster.kill(guardian))?;
        for (guardian, request) in [("di", &second), ("ed", &second), ("flo", &first)] {
            self.cluster.approve(guardian, request)?;
        }
        self.say("Offline, each guardian now approves the other request too. Then they wake.")?;
        SURVIVORS.iter().try_for_each(|guardian| self.cluster.start(guardian))?;
        let (winner, refusal) = match RIVALS.map(|name| self.cluster.run(name, &["recover", "-w"]))
        {
            [Ok(_), Ok(_)] => return Err(broken("only one recovery wins")),
            [Ok(_), Err(refusal)] => (phone, refusal),
            [Err(refusal), Ok(_)] => (tablet, refusal),
            [Err(failure), Err(_)] => return Err(failure),
        };
        if refusal.kind != Kind::Refused {
            return Err(refusal);
        }
        let loser = if winner == phone { tablet } else { phone };
        check(self.cluster.run(loser, &["list"]).is_err(), "the loser reads nothing")?;
        self.say(format!("{winner} wins. {refusal}."))?;
        Ok(winner)
    }

    fn restore(&mut self, winner: &str, identity: &str) -> Result<()> {
        self.chapter("5. She has everything back")?;
        self.compare(winner)?;
        self.say(format!("{winner} exports the same files, byte for byte."))?;
        let path = self.cluster.home("chain.json");
        std::fs::write(&path, self.cluster.run(winner, &["chain"])?.to_string()).at(&path)?;
        let verify = ["verify", &path.to_string_lossy(), "--identity", identity];
        let devices = self.cluster.run(winner, &verify)?["devices"].take();
        let names: Vec<_> =
            devices.as_array().into_iter().flatten().map(|d| text(&d["name"])).collect();
        check(names == [winner], "the winner is the only device")?;
        self.say(format!(
            "The commit chain, checked offline, leads from {identity:.12} to {winner}."
        ))
    }

    fn compare(&self, device: &str) -> Result<()> {
        let copy: &Path = &self.cluster.home(&format!("{device}-export"));
        self.cluster.run(device, &["export", "--settled", &copy.to_string_lossy()])?;
        compare_folders(&self.original, copy, &self.cluster.home(device))
    }

    fn chapter(&self, title: &str) -> Result<()> {
        self.output.show(Report::new(json!({ "chapter": title })).line("").line(title))
    }

    fn say(&self, step: impl AsRef<str>) -> Result<()> {
        stop::check()?;
        let step = step.as_ref();
        self.output.show(Report::new(json!({ "step": step })).line(format!("   {step}")))
    }
}

/// Whether `status` shows a receipt from `guardian` over every fact.
fn holds_all(status: &Value, guardian: &str) -> bool {
    let mut members = status["members"].as_array().into_iter().flatten();
    members.any(|member| member["name"] == guardian && member["receipted_facts"] == status["facts"])
}

fn check(holds: bool, claim: &str) -> Result<()> {
    if holds { Ok(()) } else { Err(broken(claim)) }
}

fn broken(claim: &str) -> crate::Failure {
    Kind::Failed.because(format!("the demo found this to be false: {claim}"))
}
