//! A service under load, and what must hold through each failure of it.

use std::time::Duration;

use kinfold_cli::cluster::OWNER;
use kinfold_fleet::sites::Server;

use crate::crowd::Crowd;
use crate::support::{Repeater, Rig};
use crate::witness::{PHOTO_BYTES, Witness};

pub struct Drill<'a> {
    /// Uploads and reads back all the time, and so finds a false "caught up" whenever it is said.
    prober: Option<Repeater>,
    pub crowd: Crowd,
    /// Uploads just before each failure, and sleeps through it.
    sleeper: Witness,
    rig: &'a Rig,
}

impl<'a> Drill<'a> {
    pub fn start(rig: &'a Rig) -> Self {
        let (dir, contact) = (rig.dir.path(), || rig.contact().unwrap());
        let [mut probe, sleeper] =
            ["probe", "sleeper"].map(|name| Witness::found(&dir.join(name), contact()));
        let prober = Repeater::start(Duration::from_millis(200), move || {
            probe.upload("note", 100);
            probe.find_uploads();
        });
        let crowd = Crowd::start(&dir.join("crowd"), contact());
        crowd.await_notes_and_votes();
        Self { prober: Some(prober), crowd, sleeper, rig }
    }

    /// After `failure` has returned, saves and votes must go on. What was confirmed before it must
    /// be there, and must not be uploaded again.
    pub fn survive(&mut self, name: &str, failure: impl FnOnce(&Crowd)) {
        self.sleeper.upload("photo", PHOTO_BYTES);
        self.sleeper.upload("note", 100);
        let start = self.crowd.now();
        failure(&self.crowd);
        self.crowd.await_notes_and_votes();
        eprintln!("{:5.1} s at most for a note, when {name}", self.crowd.longest_wait(start));
        self.sleeper.find_uploads();
        // A device sends its small pending saves on every wake, so only the photo can tell.
        let sent_bytes = self.sleeper.catch_up(OWNER);
        assert!(sent_bytes < PHOTO_BYTES / 100, "{sent_bytes} bytes went up again when {name}");
    }

    /// For a failure after which not all that was confirmed is promised.
    pub fn stop_probing(&mut self) {
        self.prober.take().into_iter().for_each(Repeater::stop);
    }

    pub fn finish(mut self) {
        self.stop_probing();
        self.crowd.finish(self.rig.dir.path());
        for relay in self.rig.servers(|it| matches!(it, Server::Relay(_))) {
            // A relay that was destroyed has no log.
            let log =
                std::fs::read_to_string(self.rig.folder(relay).join("log")).unwrap_or_default();
            assert!(!log.contains("panicked"), "{relay}: {log}");
        }
    }
}
