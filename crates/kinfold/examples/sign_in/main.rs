//! A server at which people sign in as their identity. `docs/signing-in.md` shows how to try it.
//!
//! `GET /nonce` begins a sign-in. `POST /sign-in/JOURNAL`, with the token as its bearer, ends it.
//! So does `POST /draft` with a backup key's token. Given as `Draft-Token` to a sign-in, that links its account.

mod door;

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use hyper::body::Incoming;
use hyper::header::AUTHORIZATION;
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper::{Method, Request, Response, StatusCode};
use hyper_util::rt::TokioIo;
use tokio::net::TcpListener;

use self::door::{Door, Result};

#[tokio::main]
async fn main() -> Result<()> {
    let arguments = Vec::from_iter(std::env::args().skip(1));
    let [listen, audience, relays @ ..] = &arguments[..] else {
        return Err("usage: sign_in IP:PORT AUDIENCE KEY@HOST:PORT...".into());
    };
    let relays = relays.iter().map(|relay| relay.parse()).collect::<kinfold::Result<_>>()?;
    let (door, listener) =
        (Arc::new(Door::new(audience, relays)), TcpListener::bind(listen).await?);
    println!("listening on {}", listener.local_addr()?);
    loop {
        // A caller may have left already, or all files may be in use for now.
        let Ok((stream, _)) = listener.accept().await.inspect_err(|why| eprintln!("{why}")) else {
            tokio::time::sleep(Duration::from_millis(100)).await;
            continue;
        };
        let (stream, door) = (TokioIo::new(stream), door.clone());
        let service = service_fn(move |request| respond(door.clone(), request));
        tokio::spawn(http1::Builder::new().serve_connection(stream, service));
    }
}

async fn respond(
    door: Arc<Door>,
    request: Request<Incoming>,
) -> Result<Response<String>, Infallible> {
    let path = request.uri().path();
    let answer = match (request.method(), path.strip_prefix("/sign-in/")) {
        (&Method::GET, _) if path == "/nonce" => door.nonce(),
        (&Method::POST, Some(journal)) => sign_in(&door, journal, &request).await,
        (&Method::POST, _) if path == "/draft" => bearer(&request)
            .and_then(|token| Ok(format!("signed in as draft {}", door.sign_in_draft(token)?))),
        _ => Err("there are only GET /nonce, POST /sign-in/JOURNAL and POST /draft".into()),
    };
    let status = if answer.is_ok() { StatusCode::OK } else { StatusCode::FORBIDDEN };
    let mut response = Response::new(answer.unwrap_or_else(|why| why.to_string()) + "\n");
    *response.status_mut() = status;
    Ok(response)
}

async fn sign_in(door: &Door, journal: &str, request: &Request<Incoming>) -> Result<String> {
    let (journal, token) = (journal.parse()?, bearer(request)?);
    let identity = match request.headers().get("draft-token") {
        Some(draft) => door.link(journal, token, draft.to_str()?).await?,
        None => door.sign_in(journal, token).await?,
    };
    // A real server would record the time, and start a session of its own.
    Ok(format!("signed in as {identity}"))
}

fn bearer(request: &Request<Incoming>) -> Result<&str> {
    let header = request.headers().get(AUTHORIZATION).and_then(|value| value.to_str().ok());
    Ok(header.and_then(|value| value.strip_prefix("Bearer ")).ok_or("no bearer token")?)
}
