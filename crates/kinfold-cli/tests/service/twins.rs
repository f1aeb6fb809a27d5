//! Each failure that a cell of twins must survive, under load. `Drill` says what is checked in all of them.
//!
//! No test fails for being slow. With `--nocapture`, each prints how long notes had to wait.

use std::process::Command;
use std::time::Duration;

use kinfold::Contact;
use kinfold_cli::cluster::{GUARDIANS, OWNER};
use kinfold_fleet::sites::{Plan, Server, State};

use crate::crowd::Crowd;
use crate::drill::Drill;
use crate::support::{PROGRAM, Rig, output, until};
use crate::witness::{PHOTO_BYTES, READER, Witness};

pub fn cell() -> Rig {
    Rig::start(Plan::of_twins(1, 3))
}

/// Returns once all three are healthy, so that another may fail.
pub fn bring_back(rig: &Rig) {
    (0..3).for_each(|site| rig.set_site(site, State::Up).unwrap());
    (0..3).for_each(|relay| rig.await_relay(relay).unwrap());
}

pub fn await_sure(rig: &Rig) {
    until("all three to be sure", || (rig.total("disk_sure") == 3).then_some(()));
}

#[test]
fn each_site_dies_in_turn() {
    let rig = cell();
    let mut drill = Drill::start(&rig);
    for site in 0..3 {
        drill.survive("a site dies", |_| rig.set_site(site, State::Down).unwrap());
        bring_back(&rig);
    }
    drill.finish();
}

#[test]
fn a_site_freezes_and_wakes() {
    let rig = cell();
    let mut drill = Drill::start(&rig);
    drill.survive("a site freezes", |_| rig.set_site(0, State::Silent).unwrap());
    drill.survive("it wakes", |_| bring_back(&rig));
    drill.finish();
}

#[test]
fn a_site_that_is_cut_off_never_says_caught_up() {
    let rig = cell();
    let (mut drill, captive) = (Drill::start(&rig), Witness::through(&rig, &[1]));
    drill.survive("a site is cut off", |_| {
        rig.set_site(1, State::Cut).unwrap();
        captive.assert_busy();
    });
    drill.survive("the cut heals", |_| bring_back(&rig));
    captive.catch_up(OWNER);
    drill.finish();
}

#[test]
fn a_twin_is_slow() {
    let rig = cell();
    let mut drill = Drill::start(&rig);
    std::thread::scope(|scope| {
        let drilling = scope.spawn(|| {
            drill.survive("a twin runs for a tenth of the time", |_| {});
            drill
        });
        while !drilling.is_finished() {
            for (state, ms) in [(State::Silent, 450), (State::Up, 50)] {
                rig.set_site(2, state).unwrap();
                std::thread::sleep(Duration::from_millis(ms));
            }
        }
        drilling.join().unwrap().finish();
    });
}

#[test]
fn twins_whose_link_fails_one_way_go_on_through_the_third() {
    let rig = cell();
    let (mut drill, mut captive) = (Drill::start(&rig), Witness::through(&rig, &[0, 1]));
    drill.survive("one twin does not hear another", |_| {
        rig.set_parted(Server::Relay(0), Server::Relay(1), true).unwrap();
        for _ in 0..4 {
            captive.upload("note", 100);
            captive.find_uploads();
        }
    });
    drill.finish();
}

#[test]
fn with_two_sites_lost_the_third_confirms_nothing() {
    let rig = cell();
    let (mut drill, witness) = (Drill::start(&rig), Witness::through(&rig, &[0, 1, 2]));
    drill.survive("two sites are lost for a while", |_| {
        [0, 2].into_iter().for_each(|site| rig.set_site(site, State::Down).unwrap());
        witness.assert_busy();
        bring_back(&rig);
    });
    drill.finish();
}

#[test]
fn all_three_restart() {
    let rig = cell();
    let mut drill = Drill::start(&rig);
    drill.survive("all three are killed and start again", |_| {
        rig.set(&rig.servers(|_| true), State::Down).unwrap();
        bring_back(&rig);
        await_sure(&rig);
    });
    drill.finish();
}

#[test]
fn an_empty_disk_is_refilled_by_its_twins() {
    let rig = cell();
    let mut drill = Drill::start(&rig);
    drill.survive("a site comes back empty", |_| {
        rig.empty_site(0).unwrap();
        bring_back(&rig);
    });
    // From now on no round can do without the disk that was empty.
    drill.survive("another site dies", |_| rig.set_site(1, State::Down).unwrap());
    drill.finish();
}

#[test]
fn with_a_site_away_and_another_empty_saves_go_on() {
    let rig = cell();
    let (mut drill, witness) = (Drill::start(&rig), Witness::through(&rig, &[0, 1, 2]));
    drill.survive("a site is cut off, and another comes back empty", |crowd| {
        rig.empty_site(0).and_then(|()| rig.set_site(2, State::Cut)).unwrap();
        rig.set_site(0, State::Up).unwrap();
        crowd.await_notes_and_votes();
        assert_eq!(witness.wake(READER)["caught_up"], false);
        bring_back(&rig);
        await_sure(&rig);
    });
    drill.finish();
}

#[test]
fn with_a_site_away_and_another_restarted_saves_go_on_and_wakes_need_guardians() {
    let rig = cell();
    let (mut drill, mut witness) = (Drill::start(&rig), Witness::through(&rig, &[0, 1, 2]));
    drill.survive("a site is away, and another relay restarts", |crowd| {
        witness.upload("note", 100);
        [2, 0].into_iter().for_each(|site| rig.set_site(site, State::Down).unwrap());
        rig.set_site(0, State::Up).unwrap();
        crowd.await_notes_and_votes();
        assert_eq!(witness.wake(READER)["caught_up"], false);
        std::thread::scope(|scope| {
            for phone in GUARDIANS {
                let witness = &witness;
                scope.spawn(move || witness.catch_up(phone));
            }
        });
        witness.find_uploads();
        bring_back(&rig);
    });
    drill.finish();
}

#[test]
fn an_old_disk_and_a_twin_that_was_away_never_say_caught_up() {
    let rig = cell();
    let (mut drill, mut witness) = (Drill::start(&rig), Witness::through(&rig, &[0, 1, 2]));
    drill.survive("a site is away", |_| {
        rig.snapshot_site(0).unwrap();
        rig.set_site(2, State::Down).unwrap();
    });
    drill.survive("the only disk with the last uploads is away for a while", |_| {
        witness.upload("note", 100);
        rig.set_site(1, State::Down).and_then(|()| rig.put_site_back(0)).unwrap();
        rig.set_site(2, State::Up).unwrap();
        for _ in 0..2 {
            assert_eq!(witness.wake(READER)["caught_up"], false);
        }
        bring_back(&rig);
    });
    witness.find_uploads();
    drill.finish();
}

#[test]
fn a_cell_that_restarts_with_an_empty_disk_needs_only_its_guardians() {
    let rig = cell();
    let mut witness = Witness::through(&rig, &[0, 1, 2]);
    witness.upload("note", 100);
    rig.set(&rig.servers(|_| true), State::Down).unwrap();
    rig.empty_site(0).unwrap();
    bring_back(&rig);
    await_sure(&rig);
    assert_eq!(witness.wake(READER)["caught_up"], false);
    GUARDIANS.into_iter().for_each(|phone| _ = witness.wake(phone));
    witness.find_uploads();
}

#[test]
fn a_rolling_restart_keeps_nobody_waiting() {
    let rig = cell();
    let mut drill = Drill::start(&rig);
    for relay in 0..3 {
        drill.survive("a relay is told to stop, and starts again", |_| {
            rig.stop_relay(relay).unwrap();
            bring_back(&rig);
            await_sure(&rig);
        });
    }
    drill.finish();
}

#[test]
fn notes_and_votes_go_on_beside_an_upload_of_128_mib() {
    let rig = cell();
    let (mut drill, mut witness) = (Drill::start(&rig), Witness::through(&rig, &[0, 1]));
    drill.survive("a film goes up", |_| _ = witness.upload("film", 128 << 20));
    // Two sites have it, so either may go.
    rig.set_site(0, State::Down).unwrap();
    witness.find_uploads();
    drill.finish();
}

#[test]
fn all_members_save_and_wake_at_once() {
    let rig = cell();
    let (mut drill, witness) = (Drill::start(&rig), Witness::through(&rig, &[0, 1, 2]));
    let (witness, keys) = (&witness, |device| (0..10).map(move |it| format!("{device}-{it}")));
    drill.survive("two devices and five guardians are all busy", |_| {
        std::thread::scope(|scope| {
            for phone in [OWNER, READER].into_iter().chain(GUARDIANS) {
                scope.spawn(move || {
                    for key in keys(phone) {
                        if !GUARDIANS.contains(&phone) {
                            witness.phones.run(phone, &["put", &key, "value"]).unwrap();
                        }
                        witness.catch_up(phone);
                    }
                });
            }
        });
    });
    for (reader, writer) in [(OWNER, READER), (READER, OWNER)] {
        witness.catch_up(reader);
        keys(writer).for_each(|key| _ = witness.phones.run(reader, &["get", &key]).unwrap());
    }
    drill.finish();
}

#[test]
fn a_site_that_returns_catches_up_and_brings_no_banned_journal_back() {
    let rig = cell();
    let (mut drill, mut witness) = (Drill::start(&rig), Witness::through(&rig, &[0, 1, 2]));
    let banned = Witness::found(&rig.dir.path().join("banned"), rig.contact().unwrap());
    let pass = banned.phones.run(OWNER, &["pass"]).unwrap();
    let is_refused = || {
        let wake = banned.phones.command(OWNER).args(["sync", "--at-most=10s"]).output().unwrap();
        [wake.stdout, wake.stderr].iter().any(|it| String::from_utf8_lossy(it).contains("banned"))
    };
    drill.survive("a site is away", |_| {
        rig.set_site(2, State::Down).unwrap();
        let settings = rig.folder(Server::Relay(0)).join("relay.toml");
        let ban = ["ban", pass["journal"].as_str().unwrap(), "--config"];
        output(Command::new(PROGRAM).args(ban).arg(settings));
        until("the ban", || is_refused().then_some(()));
        witness.upload("photo", PHOTO_BYTES);
    });
    drill.survive("it returns, and the site that took the ban dies", |_| {
        bring_back(&rig);
        await_sure(&rig);
        rig.set_site(0, State::Down).unwrap();
    });
    witness.find_uploads();
    until("the ban to hold", || is_refused().then_some(()));
    drill.finish();
}

#[test]
fn while_one_cell_hangs_the_same_links_serve_the_other() {
    // Phones are let in only by relays that forward, and those keep running.
    let rig = Rig::start(Plan::of_twins(2, 9));
    let addresses = (6..9).map(|relay| rig.layout().relay(relay).to_string());
    let address = Some(Vec::from_iter(addresses).join("+"));
    let contact = Contact { address, ..rig.contact().unwrap() };
    let crowd = Crowd::start(&rig.dir.path().join("crowd"), contact);
    crowd.await_notes_and_votes();
    for cell in 0..2 {
        let twins = Vec::from_iter((3 * cell..3 * cell + 3).map(Server::Relay));
        let spared = rig.metric(3 * (1 - cell), "journals ") as usize;
        rig.set(&twins, State::Silent).unwrap();
        // After the first round, every guardian's link has a journal that hangs.
        (0..3).for_each(|_| crowd.await_notes_of(spared));
        rig.set(&twins, State::Up).unwrap();
        crowd.await_notes_and_votes();
    }
    crowd.finish(rig.dir.path());
}
