//! What phones see of the operator's commands.

use std::path::Path;

use kinfold_cli::cluster::{Cluster, GUARDIANS, Lifetime, OWNER, text};
use kinfold_fleet::sites::{Plan, Server, State};

use crate::support::{PROGRAM, Rig, until};

const PHOTO_BYTES: usize = 2 << 20;

#[test]
#[ignore = "needs ./test-service"]
fn phones_go_on_through_a_new_cell_and_a_restore_until_they_are_banned() {
    let rig = Rig::start(Plan { bucket: false, ..Plan::new(1, 3) });
    let path = |name| rig.dir.path().join(name).display().to_string();
    let mut phones =
        Cluster::open(Path::new(PROGRAM), Path::new(&path("phones")), Lifetime::Attached).unwrap();
    phones.use_service(rig.contact().unwrap());
    phones.found(0, &[]).unwrap();
    rig.operate(&["backup", &path("backup")]).unwrap();
    phones.kill_all().unwrap();
    let photo = Vec::from_iter(std::iter::repeat_with(|| fastrand::u8(..)).take(PHOTO_BYTES));
    std::fs::write(path("photo"), &photo).unwrap();
    phones.run(OWNER, &["put", "photo", "--file", &path("photo")]).unwrap();
    phones.run(OWNER, &["sync"]).unwrap();

    rig.add_cells(1).unwrap();
    rig.operate(&["init"]).unwrap();
    rig.set(&[0, 1, 2].map(Server::Relay), State::Down).unwrap();
    rig.set_relays(3).unwrap();
    rig.start_meters().unwrap();
    let journal = text(&phones.run(OWNER, &["pass"]).unwrap()["journal"]);
    let partition = u16::from_str_radix(&journal[..4], 16).unwrap() >> 6;
    rig.operate(&["move", &partition.to_string(), "--to", "cell1"]).unwrap();
    for name in GUARDIANS.iter().chain(&[OWNER]) {
        phones.run(name, &["sync"]).unwrap();
    }
    let settled = phones.command(OWNER).args(["get", "photo", "--settled"]).output().unwrap();
    assert!(settled.stdout == photo);
    assert!(rig.phone_traffic().uploaded_bytes < PHOTO_BYTES as u64 / 10);

    // The backup lacks the photo, so phones give it again.
    rig.operate(&["restore", &path("backup")]).unwrap();
    GUARDIANS.iter().chain(&[OWNER]).for_each(|name| phones.start(name).unwrap());
    let has_photo = format!("select held_bytes > {PHOTO_BYTES} from kinfold.sums");
    until("the photo", || (rig.sql(1, &has_photo).unwrap() == "t").then_some(()));
    phones.run(OWNER, &["put", "note", "hello", "--wait"]).unwrap();
    phones.kill_all().unwrap();

    let settings = rig.relay_settings(0).unwrap().display().to_string();
    phones.run(OWNER, &["ban", &journal, "--config", &settings]).unwrap();
    until("the ban", || {
        phones.run(OWNER, &["sync"]).err().filter(|it| it.message.contains("banned"))
    });
    let rows = "select name from kinfold.heads union select name from kinfold.slabs
        union select name from kinfold.leaves union select name from kinfold.seats";
    until("its rows to go", || rig.sql(1, rows).unwrap().is_empty().then_some(()));
}
