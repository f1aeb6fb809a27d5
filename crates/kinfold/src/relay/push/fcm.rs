//! Firebase Cloud Messaging, version 1, with the access tokens of a service account (RFC 7523).

use std::sync::Arc;
use std::time::Duration;

use kinfold_core::{PushFate, PushToken};
use reqwest::{Client, RequestBuilder, Url};
use ring::rand::SystemRandom;
use ring::signature::{RSA_PKCS1_SHA256, RsaKeyPair};
use serde_json::{Value, json};
use tokio::sync::Mutex;
use tokio::time::Instant;

use super::keys;
use super::provider::{Content, Failure, Provider};
use super::web::{self, Answer};
use super::{FcmOptions, apns};
use crate::Result;
use crate::secrets::Secret;

const URL: &str = "https://fcm.googleapis.com";
const SCOPE: &str = "https://www.googleapis.com/auth/firebase.messaging";
const GRANT: &str = "urn:ietf:params:oauth:grant-type:jwt-bearer";
const TOKEN_S_MAX: u64 = 3600;
/// The wait after a 429 that names none, and the least after a failure to get an access token.
const QUOTA_WAIT: Duration = Duration::from_secs(60);
const GRANT_WAIT: Duration = Duration::from_secs(10);

pub struct Fcm {
    server: String,
    client: Client,
    /// Whoever asks for an access token holds this meanwhile.
    accounts: Mutex<Accounts>,
    access: parking_lot::Mutex<Access>,
}

struct Accounts {
    secret: Secret<Arc<Account>>,
    /// The last that has got an access token, and the last that was replaced in the file while its pushes were taken.
    granted: Option<Arc<Account>>,
    former: Option<Arc<Account>>,
}

struct Access {
    /// The last access token, or why there is none that is valid.
    grant: Result<Grant, String>,
    /// When to ask for the next.
    renewal: Instant,
    /// The account of the last one may not send pushes.
    is_denied: bool,
}

#[derive(Clone)]
struct Grant {
    token: String,
    /// It is the account's own, and so changes with the token.
    project: String,
    expiry: Instant,
    /// Whether there is a former account to go back to.
    has_former: bool,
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
        let path = options.key_file.clone();
        let secret = Secret::open(move || keys::read(&path, Account::parse).map(Arc::new))?;
        let fcm = Arc::new(Self {
            server: options.url.as_deref().unwrap_or(URL).trim_end_matches('/').into(),
            client: web::client(|usual| usual)?,
            accounts: Accounts { secret, granted: None, former: None }.into(),
            access: Access { grant: Err(String::new()), renewal: Instant::now(), is_denied: false }
                .into(),
        });
        tokio::spawn(fcm.clone().renew());
        Ok(fcm)
    }

    /// While the last access token is valid, no push waits for the next.
    async fn grant(self: &Arc<Self>) -> Result<Grant, Failure> {
        let is_due = self.access.lock().renewal <= Instant::now();
        if self.valid_grant().is_err() {
            self.clone().renew().await;
        } else if is_due && self.accounts.try_lock().is_ok() {
            tokio::spawn(self.clone().renew());
        }
        self.valid_grant()
    }

    fn valid_grant(&self) -> Result<Grant, Failure> {
        let (Access { grant, renewal, .. }, now) = (&*self.access.lock(), Instant::now());
        let why = match grant {
            Ok(grant) if now < grant.expiry => return Ok(grant.clone()),
            Ok(_) => "the access token has expired",
            Err(why) => why,
        };
        Err(Failure::because(why).pausing(*renewal - now))
    }

    /// Asks for an access token, if that is due. The former account tries if the file's gets none, or has just been denied.
    async fn renew(self: Arc<Self>) {
        let Accounts { secret, granted, former } = &mut *self.accounts.lock().await;
        if Instant::now() < self.access.lock().renewal {
            return;
        }
        let (newest, is_denied) = (secret.newest().clone(), self.access.lock().is_denied);
        let differs = |it: &Arc<Account>| it.key.public().as_ref() != newest.key.public().as_ref();
        *former = granted
            .clone()
            .filter(|it| !is_denied && differs(it))
            .or(former.take().filter(differs));
        let mut accounts = vec![(newest, former.is_some())];
        accounts.extend(former.clone().map(|it| (it, false)));
        is_denied.then(|| accounts.reverse());
        let mut failure = Failure::because("");
        for (account, has_former) in accounts {
            let asked = Instant::now();
            match self.ask(&account).await {
                Ok((token, life)) => {
                    let (project, expiry) = (account.project.clone(), asked + life);
                    let grant = Ok(Grant { token, project, expiry, has_former });
                    *self.access.lock() =
                        Access { grant, renewal: asked + life * 3 / 4, is_denied: false };
                    *granted = Some(account);
                    return;
                }
                Err(last) => failure = last,
            }
            tracing::error!(why = failure.why, "FCM's service account got no access token");
        }
        let (is_valid, mut access) = (self.valid_grant().is_ok(), self.access.lock());
        access.renewal = Instant::now() + failure.pause.max(GRANT_WAIT);
        if !is_valid {
            access.grant = Err(failure.why);
        }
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
        let grant = self.grant().await?;
        let url = format!("{}/v1/projects/{}/messages:send", self.server, grant.project);
        Ok(self.client.post(url).bearer_auth(grant.token).json(&json!({ "message": message })))
    }

    fn judge(&self, answer: &Answer, _: u64) -> Failure {
        let error = &answer.json["error"];
        let mut details = error["details"].as_array().into_iter().flatten();
        let code = details.find_map(|it| it["errorCode"].as_str()).or(error["status"].as_str());
        let failure = Failure::of(answer, code.unwrap_or_default());
        match (answer.status, code) {
            // Any other 404 may come from a wrong `url` or project.
            (_, Some("UNREGISTERED")) => Failure { fate: PushFate::Dead { for_ms: 0 }, ..failure },
            (_, Some("THIRD_PARTY_AUTH_ERROR" | "SENDER_ID_MISMATCH")) => failure,
            // Any account gets an access token, also one that may not send.
            (status @ (401 | 403), _) => {
                let (mut access, is_denied) = (self.access.lock(), status == 403);
                if access.grant.as_ref().is_ok_and(|it| it.has_former || !is_denied) {
                    *access = Access {
                        grant: Err(failure.why.clone()),
                        renewal: Instant::now(),
                        is_denied,
                    };
                }
                failure.retrying(Duration::ZERO)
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

#[cfg(test)]
mod tests {
    use rsa::PrivateKey;
    use rsa::pkcs8::{EncodePrivateKey, LineEnding};

    use super::*;

    #[tokio::test]
    async fn a_renewal_that_hangs_or_fails_keeps_a_valid_token_and_missing_rights_blame_no_phone() {
        let server = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let (url, file) = (
            format!("http://{}", server.local_addr().unwrap()),
            tempfile::NamedTempFile::new().unwrap(),
        );
        let key =
            PrivateKey::new(&mut rand::rng(), 2048).unwrap().to_pkcs8_pem(LineEnding::LF).unwrap();
        let account = json!({ "project_id": "a", "client_email": "a", "token_uri": url, "private_key": *key });
        std::fs::write(&file, account.to_string()).unwrap();
        let fcm = Fcm::start(&FcmOptions { key_file: file.path().into(), url: Some(url) }).unwrap();
        let expiry = Instant::now() + Duration::from_secs(900);
        fcm.access.lock().grant =
            Ok(Grant { token: "old".into(), project: "a".into(), expiry, has_former: false });

        let hanging = server.accept().await.unwrap();
        assert_eq!(fcm.grant().await.unwrap().token, "old");
        assert!(fcm.accounts.try_lock().is_err());
        drop((hanging, server));
        fcm.clone().renew().await;
        assert_eq!(fcm.grant().await.unwrap().token, "old");

        let is_token_blamed = |code| {
            let json = json!({ "error": { "status": "PERMISSION_DENIED", "details": [{ "errorCode": code }] } });
            let failure = fcm.judge(&Answer { status: 403, asked: None, json }, 0);
            matches!(failure.fate, PushFate::Rejected { .. })
        };
        assert_eq!([None, Some("SENDER_ID_MISMATCH")].map(is_token_blamed), [false, true]);
    }
}
