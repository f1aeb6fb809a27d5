//! A phone that is frozen for a move.

use kinfold::{Error, Operation};

use crate::cluster::*;

#[tokio::test]
async fn freezing_ends_every_wait_and_a_cancel_brings_the_phone_back_online() {
    let cluster = Cluster::start(1).await;
    let (ann, guardians) = (cluster.phone("ann").await, cluster.guardians().await);
    found(&ann, &guardians).await;
    let request = cluster.phone("new").await.request_move().await.unwrap();
    let save = ann.put(&"note".into(), b"pending").await.unwrap();
    let operation = ann.propose(Operation::ReplaceKey).await.unwrap();
    // Calls run in the order in which they are first polled.
    let (saved, done, caught_up, frozen) = soon(async {
        tokio::join!(
            biased;
            ann.wait_acknowledged(&save),
            ann.wait_operation(operation),
            ann.wait_caught_up(),
            ann.move_out(&request),
        )
    })
    .await;
    frozen.unwrap();
    ann.connect().await.unwrap();
    let later = [soon(ann.wait_caught_up()).await.err(), ann.sync(PATIENCE).await.err()];
    for error in [saved.err(), done.err(), caught_up.err()].into_iter().chain(later) {
        assert!(matches!(&error, Some(Error::Refused(why)) if why.contains("frozen")), "{error:?}");
    }
    assert!(ann.move_cancel().await.unwrap());
    connect(&guardians).await;
    acknowledged(&ann, save).await;
}
