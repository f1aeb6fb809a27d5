//! A service's passwords and certificates. The first machine makes them, and hands them out under the fleet's key.

use anyhow::Context;
use kinfold::crypto::DataKey;
use tokio::net::TcpListener;

use super::gate::{self, Question};
use super::{Machine, address, bind, records};
use crate::sites::{Layout, Secrets};

const FILE: &str = "secrets.json";

pub(super) async fn get(machine: &Machine, layout: &Layout) -> anyhow::Result<Secrets> {
    let key =
        kinfold::open_key_file(machine.key_file.as_ref().context("--cells needs --key-file")?)?;
    let (key, path) =
        (DataKey::derive("kinfold 1 fleet secrets", &key.to_bytes()), machine.data.join(FILE));
    let secrets = match records::load(&path)? {
        Some(kept) => kept,
        None if machine.index == 0 => Secrets::new(layout)?,
        None => fetch(&address(&machine.addresses[0], 0), &key).await?,
    };
    records::store(&path, &secrets)?;
    if machine.index == 0 {
        hand_out(bind(machine.listen).await?, &secrets, &key)?;
    }
    Ok(secrets)
}

async fn fetch(address: &str, key: &DataKey) -> anyhow::Result<Secrets> {
    let cipher: Vec<u8> = gate::ask(address, &Question::Secrets).await;
    let why = "the first machine has another --key-file: copy that one here";
    Ok(serde_json::from_slice(&key.decrypt(&[], &cipher).context(why)?)?)
}

fn hand_out(listener: TcpListener, secrets: &Secrets, key: &DataKey) -> anyhow::Result<()> {
    let cipher = key.encrypt(&[], &serde_json::to_vec(secrets)?);
    tokio::spawn(async move {
        loop {
            let (Ok((stream, _)), cipher) = (listener.accept().await, cipher.clone()) else {
                continue;
            };
            tokio::spawn(async {
                gate::reply(gate::hear(stream).await?.0, async { Ok(cipher) }).await
            });
        }
    });
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::scale::service;

    #[tokio::test]
    async fn only_a_machine_with_the_fleets_key_learns_the_passwords() {
        let servers = service::servers(1, 1);
        let addresses = Vec::from_iter((1..9).map(|it| ("127.0.0.1".into(), 1000 * it)));
        let secrets = Secrets::new(&service::layout(&servers, &addresses).unwrap()).unwrap();
        let [key, other] = [1, 2].map(|byte| DataKey::derive("test", &[byte]));
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap().to_string();
        hand_out(listener, &secrets, &key).unwrap();

        let heard: Vec<u8> = gate::ask(&address, &Question::Secrets).await;
        assert!(!String::from_utf8_lossy(&heard).contains(&secrets.admin_password));
        assert!(fetch(&address, &other).await.is_err());
        assert_eq!(fetch(&address, &key).await.unwrap().admin_password, secrets.admin_password);
    }
}
