//! The relays' keys and settings. The first machine makes them, and hands them out under the fleet's key.

use std::convert::Infallible;

use anyhow::Context;
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use kinfold::crypto::DataKey;
use tokio::net::{TcpListener, TcpStream};

use super::Machine;
use super::gate::{self, Question};
use crate::sites::lone::Files;

pub(super) fn key(machine: &Machine) -> anyhow::Result<DataKey> {
    let path = machine.key_file.as_ref().context("--cells needs --key-file")?;
    Ok(DataKey::derive("kinfold 1 fleet secrets", &kinfold::open_key_file(path)?.to_bytes()))
}

pub(super) async fn fetch(address: &str, relay: usize, key: &DataKey) -> anyhow::Result<Files> {
    let cipher: Vec<u8> = gate::ask(address, &Question::Files(relay)).await;
    let why = "the first machine has another --key-file: copy that one here";
    Ok(serde_json::from_slice(&key.decrypt(&[], &cipher).context(why)?)?)
}

pub(super) async fn hand_out(
    listener: TcpListener,
    key: &DataKey,
    files_for: impl Fn(usize) -> anyhow::Result<Files>,
) -> Infallible {
    let answer = async |stream: TcpStream| {
        let (stream, Question::Files(relay)) = gate::hear(stream).await? else { return Ok(()) };
        let cipher = key.encrypt(&[], &serde_json::to_vec(&files_for(relay)?)?);
        gate::reply(stream, async { Ok(cipher) }).await
    };
    let mut answers = FuturesUnordered::new();
    loop {
        tokio::select! {
            Ok((stream, _)) = listener.accept() => answers.push(answer(stream)),
            // Whoever got no answer asks again.
            Some(_) = answers.next() => {}
            else => {}
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn only_a_machine_with_the_fleets_key_learns_a_relays_keys() {
        let files_for = |relay| Ok(vec![("own.key".into(), format!("the secret of {relay}"))]);
        let [key, other] = [1, 2].map(|byte| DataKey::derive("test", &[byte]));
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap().to_string();
        let ask = async {
            let heard: Vec<u8> = gate::ask(&address, &Question::Files(2)).await;
            assert!(!String::from_utf8_lossy(&heard).contains("secret"));
            assert!(fetch(&address, 2, &other).await.is_err());
            assert_eq!(fetch(&address, 2, &key).await.unwrap(), files_for(2).unwrap());
        };
        tokio::select! { () = ask => {}, _ = hand_out(listener, &key, files_for) => {} }
    }
}
