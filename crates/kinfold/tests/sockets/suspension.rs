//! An app that lets go of its home, and an extension that uses it meanwhile.

use std::time::Duration;

use kinfold::vault::{FileVault, SealedVault};
use kinfold::{Busy, DiskError, Error, Event, Notice, Phone, PhoneOptions, SaveState};

use crate::cluster::*;

const SUSPENDED: Error = Error::Busy(Busy::Suspended);

fn waiting(cluster: &Cluster, lock_wait: Duration) -> PhoneOptions {
    PhoneOptions { lock_wait, ..cluster.phone_options("ann") }
}

#[tokio::test]
async fn an_app_and_its_extension_take_turns_with_each_kind_of_vault() {
    for kind in ["default", "file", "sealed"] {
        let cluster = Cluster::start(0).await;
        let open = async || {
            let mut options = waiting(&cluster, Duration::ZERO);
            let folder = options.home.join("vault");
            options.vault = match kind {
                "file" => Some(Box::new(FileVault::open(&folder).unwrap())),
                "sealed" => Some(Box::new(SealedVault::new(folder, &[7; 32]))),
                _ => None,
            };
            Phone::open(options).await.unwrap()
        };
        let (app, before) = (open().await, "before".into());
        app.create_identity().await.unwrap();
        tokio::try_join!(biased; app.put(&before, b"1"), app.suspend()).unwrap();
        assert_eq!(app.put(&before, b"2").await, Err(SUSPENDED));
        assert_eq!(app.connect().await, Err(SUSPENDED));

        let extension = open().await;
        assert_eq!(value(&extension, "before").await, b"1");
        extension.put(&"meanwhile".into(), b"3").await.unwrap();
        assert!(matches!(app.resume().await, Err(Error::Disk(DiskError::InUse(_)))));
        assert_eq!(app.put(&before, b"2").await, Err(SUSPENDED));
        extension.close().await.unwrap();

        let mut events = app.events();
        app.resume().await.unwrap();
        assert!(matches!(soon(events.next()).await, Some(Notice::Missed)));
        assert_eq!(value(&app, "meanwhile").await, b"3");
        app.put(&"after".into(), b"4").await.unwrap();
        app.suspend().await.unwrap();
        app.close().await.unwrap();
        assert_eq!(value(&open().await, "after").await, b"4");
    }
}

#[tokio::test]
async fn resuming_says_missed_only_if_something_was() {
    let cluster = Cluster::start(1).await;
    let (app, _guardians, _) = cluster.family().await;
    acknowledged(&app, app.put(&"note".into(), b"milk").await.unwrap()).await;
    app.suspend().await.unwrap();
    for (has_extension, saves) in [(false, false), (true, false), (true, true)] {
        if has_extension {
            let extension = cluster.phone("ann").await;
            extension.journals().await.unwrap();
            if saves {
                extension.put(&"note".into(), b"tea").await.unwrap();
            }
            extension.close().await.unwrap();
        }
        let (mut events, mut has_missed) = (app.events(), false);
        app.suspend().await.unwrap();
        app.resume().await.unwrap();
        app.put(&"marker".into(), b"").await.unwrap();
        let marker = Notice::Event(Event::Changed(Some(vec!["marker".into()])));
        while let Some(notice) = soon(events.next()).await.filter(|it| *it != marker) {
            has_missed |= notice == Notice::Missed;
        }
        assert_eq!(has_missed, saves, "{has_extension}");
        app.suspend().await.unwrap();
    }
}

#[tokio::test]
async fn a_wait_outlasts_a_suspension_and_sees_what_the_extension_heard() {
    let cluster = Cluster::start(1).await;
    let (app, _guardians, _) = cluster.family().await;
    app.disconnect().await.unwrap();
    let save = app.put(&"note".into(), b"milk").await.unwrap();
    let meanwhile = async {
        app.suspend().await.unwrap();
        let extension = cluster.phone("ann").await;
        extension.connect().await.unwrap();
        acknowledged(&extension, save).await;
        extension.close().await.unwrap();
        app.resume().await.unwrap();
    };
    let (state, ()) = tokio::join!(biased; soon(app.wait_acknowledged(&save)), meanwhile);
    assert_eq!(state, Ok(SaveState::Acknowledged));
}

#[tokio::test]
async fn resuming_waits_for_the_home_until_the_app_is_suspended_again() {
    let cluster = Cluster::start(0).await;
    let app = Phone::open(waiting(&cluster, PATIENCE)).await.unwrap();
    app.suspend().await.unwrap();
    let extension = cluster.phone("ann").await;
    assert_eq!(tokio::join!(biased; app.resume(), app.suspend()), (Err(SUSPENDED), Ok(())));
    let later = async {
        assert_eq!(app.create_identity().await, Err(SUSPENDED));
        extension.close().await
    };
    tokio::try_join!(biased; app.resume(), later).unwrap();
    app.create_identity().await.unwrap();
}

#[tokio::test]
async fn a_home_that_went_during_a_suspension_does_not_come_back_as_a_new_phone() {
    let cluster = Cluster::start(0).await;
    let app = cluster.phone("ann").await;
    app.suspend().await.unwrap();
    std::fs::remove_dir_all(cluster.home("ann")).unwrap();
    assert!(matches!(app.resume().await, Err(Error::Disk(_))));
    assert!(!cluster.home("ann").exists());
}
