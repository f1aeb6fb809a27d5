//! APNs, FCM and a Web Push service on one loopback port, with or without TLS. They enforce the rules that
//! the providers have published, and check signatures and encryption with other code than the relay's.

use std::collections::{BTreeMap, VecDeque};
use std::fs;
use std::path::Path;
use std::sync::mpsc::{Receiver, Sender, channel};
use std::sync::{Arc, LazyLock, Mutex};
use std::time::{Duration, Instant};

use base64::prelude::{BASE64_URL_SAFE_NO_PAD as BASE64, Engine};
use http_body_util::BodyExt;
use hyper::body::Incoming;
use hyper::http::request::Parts;
use hyper::service::service_fn;
use hyper::{Request, Response, Version};
use hyper_util::rt::{TokioExecutor, TokioIo};
use hyper_util::server::conn::auto;
use jsonwebtoken::{Algorithm, DecodingKey, TokenData, Validation, get_current_timestamp};
use p256::SecretKey;
use p256::pkcs8::{EncodePrivateKey, LineEnding};
use ring::{aead, hmac};
use rsa::PrivateKey;
use rsa::pkcs1::EncodeRsaPublicKey;
use serde_json::{Value, json};
use tokio::net::TcpListener;
use tokio::runtime::Runtime;
use tokio_rustls::TlsAcceptor;
use tokio_rustls::rustls::{self, ServerConfig};

const PATIENCE: Duration = Duration::from_secs(120);

static GOOGLE_KEY: LazyLock<PrivateKey> =
    LazyLock::new(|| PrivateKey::new(&mut rand::rng(), 2048).unwrap());

pub struct Providers {
    state: Arc<Mutex<State>>,
    pushes: Receiver<Result<Push, String>>,
    _runtime: Runtime,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Provider {
    Apns,
    Fcm,
    WebPush,
}

/// A request that kept the rules.
#[derive(Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Push {
    /// What [`Providers::token`] made the token from.
    pub to: String,
    pub provider: Provider,
    pub kind: String,
    pub status: u16,
    pub at: Instant,
}

/// An answer to give in place of taking a push.
pub struct Refusal {
    pub status: u16,
    pub body: Value,
    pub retry_after_s: Option<u64>,
}

struct State {
    origin: String,
    pushes: Sender<Result<Push, String>>,
    refusals: BTreeMap<String, VecDeque<Refusal>>,
    quiet_until: BTreeMap<String, Instant>,
    /// The credentials that are good now.
    apple_token: Option<String>,
    access_tokens: Vec<String>,
}

macro_rules! rule {
    ($holds:expr) => {
        if !$holds {
            return Err(concat!("a request broke the rule ", stringify!($holds)).into());
        }
    };
}

type Checked<T> = Result<T, Box<dyn std::error::Error>>;

impl Providers {
    /// Writes the keys into `folder`, and the certificate as `authority.pem`. Returns a relay's settings too.
    pub fn start(folder: &Path, scheme: &str) -> (Self, toml::Table) {
        let runtime = tokio::runtime::Builder::new_multi_thread()
            .worker_threads(1)
            .enable_all()
            .build()
            .unwrap();
        let listener = runtime.block_on(TcpListener::bind("127.0.0.1:0")).unwrap();
        let origin = format!("{scheme}://{}", listener.local_addr().unwrap());
        let (settings, (sender, pushes)) = (write_keys(folder, &origin), channel());
        let (refusals, quiet_until, apple_token, access_tokens) = Default::default();
        let state =
            State { origin, pushes: sender, refusals, quiet_until, apple_token, access_tokens };
        let state = Arc::new(Mutex::new(state));
        runtime.spawn(serve(listener, certify(folder), state.clone()));
        (Self { state, pushes, _runtime: runtime }, settings)
    }

    /// A token as `push-token set` takes it.
    pub fn token(&self, provider: Provider, to: &str) -> String {
        let word = String::from_iter(format!("{to:32}").bytes().map(|it| format!("{it:02x}")));
        let keys =
            json!({ "p256dh": BASE64.encode(point(&key(to))), "auth": BASE64.encode([7; 16]) });
        let endpoint = format!("{}/web/{word}", self.state.lock().unwrap().origin);
        match provider {
            Provider::Apns => format!("apns:{word}"),
            Provider::Fcm => format!("fcm:{word}"),
            Provider::WebPush => json!({ "endpoint": endpoint, "keys": keys }).to_string(),
        }
    }

    pub fn refuse(&self, to: &str, refusal: Refusal) {
        self.state.lock().unwrap().refusals.entry(to.into()).or_default().push_back(refusal);
    }

    /// Whether no request has come that was not taken. If one has, this takes it.
    pub fn is_quiet(&self) -> bool {
        self.pushes.try_recv().map(Result::unwrap).is_err()
    }

    /// Waits for the next request, which must keep the rules.
    #[track_caller]
    pub fn next(&self) -> Push {
        self.pushes.recv_timeout(PATIENCE).unwrap().unwrap()
    }
}

fn key(name: &str) -> SecretKey {
    SecretKey::from_slice(blake3::hash(name.as_bytes()).as_bytes()).unwrap()
}

fn point(key: &SecretKey) -> Vec<u8> {
    key.public_key().to_sec1_bytes().into()
}

fn write_keys(folder: &Path, origin: &str) -> toml::Table {
    let write = |name: &str, text: &str| {
        fs::write(folder.join(name), text).unwrap();
        folder.join(name).display().to_string()
    };
    let account = json!({
        "project_id": "notes", "client_email": "relay@notes.test", "token_uri": format!("{origin}/token"),
        "private_key": *GOOGLE_KEY.to_pkcs8_pem(LineEnding::LF).unwrap(),
    });
    let apple = write(
        "apple.p8",
        &format!("\u{feff}{}", *key("apple").to_pkcs8_pem(LineEnding::CRLF).unwrap()),
    );
    let google = write("google.json", &account.to_string());
    let vapid = write("vapid.key", &BASE64.encode(key("vapid").to_bytes()));
    toml::toml! {
        [urgent_mail]
        apns = { key_file = apple, key_id = "KEY0000001", team_id = "TEAM000001", topic = "test.notes", url = origin }
        fcm = { key_file = google, url = origin }
        web_push = { key_file = vapid, contact = "mailto:relay@notes.test", hosts = [origin] }
    }
}

#[expect(deprecated, reason = "the relay uses this provider too")]
fn certify(folder: &Path) -> TlsAcceptor {
    let made = rcgen::generate_simple_self_signed(["127.0.0.1".into()]).unwrap();
    fs::write(folder.join("authority.pem"), made.cert.pem()).unwrap();
    let config =
        ServerConfig::builder_with_provider(rustls::crypto::ring::default_provider().into());
    let config = config.with_safe_default_protocol_versions().unwrap().with_no_client_auth();
    let mut config =
        config.with_single_cert(vec![made.cert.into()], made.signing_key.into()).unwrap();
    config.alpn_protocols = vec![b"h2".into()];
    Arc::new(config).into()
}

async fn serve(listener: TcpListener, tls: TlsAcceptor, state: Arc<Mutex<State>>) {
    while let Ok((stream, _)) = listener.accept().await {
        let (tls, state) = (tls.clone(), state.clone());
        let service = service_fn(move |request| answer(request, state.clone()));
        tokio::spawn(async move {
            let (server, mut first) = (auto::Builder::new(TokioExecutor::new()), [0]);
            stream.peek(&mut first).await?;
            match first {
                [b'P'] => server.serve_connection(TokioIo::new(stream), service).await,
                _ => {
                    server.serve_connection(TokioIo::new(tls.accept(stream).await?), service).await
                }
            }
        });
    }
}

async fn answer(
    request: Request<Incoming>,
    state: Arc<Mutex<State>>,
) -> hyper::Result<Response<String>> {
    let (head, body) = request.into_parts();
    let body = body.collect().await?.to_bytes();
    let mut state = state.lock().unwrap();
    Ok(state.answer(&head, &body).unwrap_or_else(|broken| {
        state.pushes.send(Err(format!("{}: {broken}", head.uri))).ok();
        Response::builder().status(400).body(String::new()).unwrap()
    }))
}

impl State {
    fn answer(&mut self, head: &Parts, body: &[u8]) -> Checked<Response<String>> {
        rule!(head.method == "POST" && body.len() <= 4096);
        let (provider, word, kind) = match head.uri.path().rsplit_once('/').unwrap() {
            ("", "token") => return self.grant(body),
            ("/3/device", word) => (Provider::Apns, word.into(), self.apns(head, body)?),
            ("/web", word) => {
                (Provider::WebPush, word.into(), self.web_push(head, &name(word), body)?)
            }
            ("/v1/projects/notes", "messages:send") => {
                let message = &serde_json::from_slice::<Value>(body)?["message"];
                (Provider::Fcm, text(&message["token"]).to_owned(), self.fcm(head, message)?)
            }
            _ => return Err("no such path".into()),
        };
        let to = name(&word);
        rule!(self.quiet_until.get(&to).is_none_or(|until| *until <= Instant::now()));
        let taken = if provider == Provider::WebPush { 201 } else { 200 };
        let refusal = self.refusals.get_mut(&to).and_then(VecDeque::pop_front);
        let Refusal { status, body, retry_after_s } =
            refusal.unwrap_or(Refusal { status: taken, body: json!({}), retry_after_s: None });
        let mut response = Response::builder().status(status).header("location", "/elsewhere");
        if let Some(seconds) = retry_after_s {
            self.quiet_until.insert(to.clone(), Instant::now() + Duration::from_secs(seconds));
            response = response.header("retry-after", seconds);
        }
        match (provider, status) {
            (Provider::Apns, 403) => {
                self.apple_token = self.apple_token.take().map(|it| format!("not {it}"))
            }
            (Provider::Fcm, 401) => self.access_tokens.clear(),
            _ => {}
        }
        self.pushes.send(Ok(Push { to, provider, kind, status, at: Instant::now() })).ok();
        Ok(response.body(body.to_string())?)
    }

    fn apns(&mut self, head: &Parts, body: &[u8]) -> Checked<String> {
        rule!(head.version == Version::HTTP_2 && header(head, "apns-topic") == "test.notes");
        let token = header(head, "authorization").strip_prefix("Bearer ").ok_or("no token")?;
        let signed =
            verify(token, &DecodingKey::from_ec_der(&point(&key("apple"))), Algorithm::ES256)?;
        rule!(
            signed.header.kid.as_deref() == Some("KEY0000001")
                && signed.claims["iss"] == "TEAM000001"
        );
        rule!(
            signed.claims["iat"]
                .as_u64()
                .is_some_and(|it| it.abs_diff(get_current_timestamp()) < 3600)
        );
        // No test lasts the 20 minutes after which a token may be replaced. Over http, several relays sign.
        match self.apple_token.replace(token.into()) {
            Some(expired) if expired.starts_with("not ") => {
                rule!(expired != format!("not {token}"))
            }
            Some(last) => rule!(last == token || self.origin.starts_with("http:")),
            None => {}
        }
        apple_message(|name| header(head, name), &serde_json::from_slice(body)?)
    }

    fn grant(&mut self, body: &[u8]) -> Checked<Response<String>> {
        let start = "grant_type=urn%3Aietf%3Aparams%3Aoauth%3Agrant-type%3Ajwt-bearer&assertion=";
        let assertion = str::from_utf8(body)?.strip_prefix(start).ok_or("no assertion")?;
        let key = DecodingKey::from_rsa_der(GOOGLE_KEY.to_public_key().to_pkcs1_der()?.as_bytes());
        let claims = verify(assertion, &key, Algorithm::RS256)?.claims;
        rule!(
            claims["iss"] == "relay@notes.test"
                && claims["aud"] == format!("{}/token", self.origin)
        );
        rule!(claims["scope"] == "https://www.googleapis.com/auth/firebase.messaging");
        rule!(claims["iat"].is_u64() && expires_within(&claims, 3600));
        let token = format!("ya29.{}", fastrand::u64(..));
        self.access_tokens.push(format!("Bearer {token}"));
        Ok(Response::new(json!({ "access_token": token, "expires_in": 3599 }).to_string()))
    }

    fn fcm(&self, head: &Parts, message: &Value) -> Checked<String> {
        rule!(self.access_tokens.iter().any(|it| it == header(head, "authorization")));
        let (android, apns) = (&message["android"], &message["apns"]);
        let kind = apple_message(|name| text(&apns["headers"][name]), &apns["payload"])?;
        rule!(message["data"] == json!({ "kinfold": kind }) && android["collapse_key"] == kind);
        rule!(
            text(&android["ttl"]).strip_suffix('s').ok_or("no ttl")?.parse::<u32>()? <= 2_419_200
        );
        let shown = (text(&android["priority"]), android["notification"]["body"].is_string());
        rule!(shown == if kind == "sync" { ("NORMAL", false) } else { ("HIGH", true) });
        Ok(kind)
    }

    fn web_push(&self, head: &Parts, to: &str, body: &[u8]) -> Checked<String> {
        let vapid = header(head, "authorization").strip_prefix("vapid t=").ok_or("no VAPID")?;
        let ((token, public), known) =
            (vapid.split_once(", k=").ok_or("no key")?, point(&key("vapid")));
        let claims = verify(token, &DecodingKey::from_ec_der(&known), Algorithm::ES256)?.claims;
        rule!(BASE64.decode(public)? == known && claims["aud"] == self.origin);
        rule!(text(&claims["sub"]).starts_with("mailto:") && expires_within(&claims, 24 * 3600));
        rule!(
            header(head, "content-encoding") == "aes128gcm"
                && header(head, "ttl").parse::<u32>()? > 0
        );
        let message: Value = serde_json::from_slice(&decrypt(body, &key(to))?)?;
        let kind = header(head, "topic");
        rule!(kind.len() <= 32 && BASE64.decode(kind).is_ok() && message["kinfold"] == kind);
        let shown = (header(head, "urgency"), message["text"].is_string());
        rule!(shown == if kind == "sync" { ("normal", false) } else { ("high", true) });
        Ok(kind.into())
    }
}

fn apple_message<'a>(header: impl Fn(&str) -> &'a str, payload: &Value) -> Checked<String> {
    let (kind, expiry_s) = (header("apns-collapse-id"), header("apns-expiration").parse::<u64>()?);
    rule!(kind.len() <= 64 && (expiry_s == 0 || expiry_s > get_current_timestamp()));
    rule!(*payload == json!({ "aps": payload["aps"], "kinfold": kind }));
    let sort = (header("apns-push-type"), header("apns-priority"));
    match kind {
        "sync" => rule!(
            sort == ("background", "5") && payload["aps"] == json!({ "content-available": 1 })
        ),
        _ => rule!(
            sort == ("alert", "10") && text(&payload["aps"]["alert"]["body"]).starts_with("Some")
        ),
    }
    Ok(kind.into())
}

/// RFC 8291, section 3.4.
fn decrypt(body: &[u8], own: &SecretKey) -> Checked<Vec<u8>> {
    let (salt, sender, mut record) = (&body[..16], &body[21..86], body[86..].to_vec());
    rule!(u32::from_be_bytes(body[16..20].try_into()?) as usize > record.len() && body[20] == 65);
    let mac = |key: &[u8], text: &[u8]| {
        hmac::sign(&hmac::Key::new(hmac::HMAC_SHA256, key), text).as_ref().to_vec()
    };
    let shared = p256::ecdh::diffie_hellman(
        own.to_nonzero_scalar(),
        p256::PublicKey::from_sec1_bytes(sender)?.as_affine(),
    );
    let info = [b"WebPush: info\0", &point(own)[..], sender, &[1]].concat();
    let secret = mac(salt, &mac(&mac(&[7; 16], shared.raw_secret_bytes()), &info));
    let key = aead::UnboundKey::new(
        &aead::AES_128_GCM,
        &mac(&secret, b"Content-Encoding: aes128gcm\0\x01")[..16],
    );
    let nonce = aead::Nonce::assume_unique_for_key(
        mac(&secret, b"Content-Encoding: nonce\0\x01")[..12].try_into()?,
    );
    let plain =
        aead::LessSafeKey::new(key.unwrap()).open_in_place(nonce, aead::Aad::empty(), &mut record);
    Ok(plain.ok().and_then(|it| it.strip_suffix(&[2])).ok_or("it does not decrypt")?.into())
}

fn verify(token: &str, key: &DecodingKey, algorithm: Algorithm) -> Checked<TokenData<Value>> {
    let mut validation = Validation::new(algorithm);
    (validation.required_spec_claims, validation.validate_aud) = Default::default();
    Ok(jsonwebtoken::decode(token, key, &validation)?)
}

fn expires_within(claims: &Value, seconds: u64) -> bool {
    claims["exp"]
        .as_u64()
        .is_some_and(|it| (1..=seconds).contains(&it.saturating_sub(get_current_timestamp())))
}

fn name(word: &str) -> String {
    let byte = |at| u8::from_str_radix(&word[at..at + 2], 16).unwrap() as char;
    String::from_iter((0..word.len()).step_by(2).map(byte)).trim().into()
}

fn header<'a>(head: &'a Parts, name: &str) -> &'a str {
    head.headers.get(name).and_then(|it| it.to_str().ok()).unwrap_or_default()
}

fn text(value: &Value) -> &str {
    value.as_str().unwrap_or_default()
}
