//! Firebase Cloud Messaging, version 1, with the access tokens of a service account (RFC 7523).

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use kinfold_core::{PushFate, PushToken};
use reqwest::{Client, RequestBuilder, Url};
use ring::rand::SystemRandom;
use ring::signature::{RSA_PKCS1_SHA256, RsaKeyPair};
use serde_json::{Value, json};
use tokio::sync::Mutex;
use tokio::time::Instant;

use super::keys::{self, KeyFile};
use super::provider::{Content, Failure, Provider};
use super::web::{self, Answer};
use super::{FcmOptions, apns};
use crate::Result;

const URL: &str = "https://fcm.googleapis.com";
const SCOPE: &str = "https://www.googleapis.com/auth/firebase.messaging";
const GRANT: &str = "urn:ietf:params:oauth:grant-type:jwt-bearer";
const TOKEN_S_MAX: u64 = 3600;
/// The wait after a 429 that names none, and the least after a failure to get an access token.
const QUOTA_WAIT: Duration = Duration::from_secs(60);
const GRANT_WAIT: Duration = Duration::from_secs(10);

pub struct Fcm {
    /// Where messages are posted.
    url: String,
    client: Client,
    credentials: Mutex<Credentials>,
    is_refused: AtomicBool,
}

struct Credentials {
    file: KeyFile<Account>,
    /// The access token or why there is none, and when to ask for the next.
    token: Result<String, String>,
    until: Instant,
}

struct Account {
    project: String,
    email: String,
    key_id: Option<String>,
    key: RsaKeyPair,
    /// As the file spells it, which the signed request must repeat.
    audience: String,
    token_url: Url,
}

impl Fcm {
    /// It asks for the first access token at once, so that a revoked key shows in the log at the start.
    pub fn start(options: &FcmOptions) -> Result<Arc<Self>> {
        let file = KeyFile::open(&options.key_file, Account::parse)?;
        let server = options.url.as_deref().unwrap_or(URL).trim_end_matches('/');
        let fcm = Arc::new(Self {
            url: format!("{server}/v1/projects/{}/messages:send", file.key.project),
            client: web::client(|usual| usual)?,
            credentials: Credentials { file, token: Err(String::new()), until: Instant::now() }
                .into(),
            is_refused: false.into(),
        });
        let asking = fcm.clone();
        tokio::spawn(async move { asking.bearer().await });
        Ok(fcm)
    }

    async fn bearer(&self) -> Result<String, Failure> {
        let Credentials { file, token, until } = &mut *self.credentials.lock().await;
        if self.is_refused.swap(false, Relaxed) && token.is_ok() || *until <= Instant::now() {
            let (granted, wait) = match self.ask(file.newest()).await {
                Ok((token, life)) => (Ok(token), life * 3 / 4),
                Err(Failure { why, pause, .. }) => {
                    tracing::error!(why, "FCM's service account got no access token");
                    (Err(why), pause.max(GRANT_WAIT))
                }
            };
            (*token, *until) = (granted, Instant::now() + wait);
        }
        token.clone().map_err(|why| Failure::because(why).pausing(*until - Instant::now()))
    }

    /// An access token, and how long it lasts.
    async fn ask(&self, account: &Account) -> Result<(String, Duration), Failure> {
        let assertion = account.assertion().map_err(Failure::because)?;
        let form = [("grant_type", GRANT), ("assertion", &assertion)];
        let request = self.client.post(account.token_url.clone()).form(&form);
        let answer = web::send(request).await.map_err(Failure::because)?;
        let life_s =
            answer.json["expires_in"].as_u64().map_or(TOKEN_S_MAX, |it| it.min(TOKEN_S_MAX));
        match answer.json["access_token"].as_str() {
            Some(token) => Ok((token.into(), Duration::from_secs(life_s))),
            None => {
                let failure =
                    Failure::of(&answer, answer.json["error"].as_str().unwrap_or_default());
                Err(failure.pausing(answer.asked.unwrap_or_default()))
            }
        }
    }
}

impl Provider for Arc<Fcm> {
    const REQUESTS_MAX: usize = 100;

    async fn request(
        &self,
        token: &PushToken,
        content: Content<'_>,
        wall_s: u64,
    ) -> Result<RequestBuilder, Failure> {
        let PushToken::Fcm { token } = token else { return Err(Failure::because("not its token")) };
        let Content { kind, text, kept_s, .. } = content;
        // Android demotes an app whose pushes of high priority show nothing.
        let priority = if text.is_some() { "HIGH" } else { "NORMAL" };
        let mut android =
            json!({ "priority": priority, "collapse_key": kind, "ttl": format!("{kept_s}s") });
        if let Some(text) = text {
            android["notification"] = json!({ "body": text, "tag": kind });
        }
        let (headers, payload) = apns::message(content, wall_s);
        let apns = json!({ "headers": Value::from_iter(headers), "payload": payload });
        let message = json!({ "token": token, "data": { "kinfold": kind }, "android": android, "apns": apns });
        let bearer = self.bearer().await?;
        Ok(self.client.post(&self.url).bearer_auth(bearer).json(&json!({ "message": message })))
    }

    fn judge(&self, answer: &Answer, _: u64) -> Failure {
        let error = &answer.json["error"];
        let mut details = error["details"].as_array().into_iter().flatten();
        let code = details.find_map(|it| it["errorCode"].as_str()).or(error["status"].as_str());
        let failure = Failure::of(answer, code.unwrap_or_default());
        match (answer.status, code) {
            // Any other 404 may come from a wrong `url` or project.
            (_, Some("UNREGISTERED")) => Failure { fate: PushFate::Dead { for_ms: 0 }, ..failure },
            (401, code) if code != Some("THIRD_PARTY_AUTH_ERROR") => {
                self.is_refused.store(true, Relaxed);
                failure
            }
            (429, _) => failure.pausing(answer.asked.unwrap_or(QUOTA_WAIT)),
            _ => failure,
        }
    }
}

impl Account {
    fn parse(text: &str) -> Result<Self, &'static str> {
        let json = serde_json::from_str::<Value>(text).unwrap_or_default();
        let lacking = "a service account's JSON, with `project_id`, `client_email`, `private_key` and `token_uri`";
        let field = |name: &str| json[name].as_str().filter(|it| !it.is_empty()).ok_or(lacking);
        let key = keys::pem(field("private_key")?)
            .and_then(|it| RsaKeyPair::from_pkcs8(it.secret_der()).ok());
        Ok(Self {
            project: field("project_id")?.into(),
            email: field("client_email")?.into(),
            key_id: field("private_key_id").ok().map(String::from),
            key: key.ok_or("an RSA key of at least 2,048 bits as its `private_key`")?,
            audience: field("token_uri")?.into(),
            token_url: web::private_url(field("token_uri")?)
                .ok_or("an https address as its `token_uri`")?,
        })
    }

    fn assertion(&self) -> Result<String, &'static str> {
        let wall_s = std::time::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs();
        let mut header = json!({ "alg": "RS256", "typ": "JWT" });
        self.key_id.iter().for_each(|id| header["kid"] = id.as_str().into());
        let claims = json!({
            "iss": self.email, "scope": SCOPE, "aud": self.audience, "iat": wall_s, "exp": wall_s + TOKEN_S_MAX,
        });
        let (text, mut signature) =
            (keys::unsigned(&header, &claims), vec![0; self.key.public().modulus_len()]);
        let signing =
            self.key.sign(&RSA_PKCS1_SHA256, &SystemRandom::new(), text.as_bytes(), &mut signature);
        signing.map(|()| keys::signed(&text, &signature)).map_err(|_| "the key does not sign")
    }
}
