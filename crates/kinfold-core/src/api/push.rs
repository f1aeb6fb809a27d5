//! The token by which a platform's push service knows a phone.

use std::fmt;
use std::str::FromStr;

use data_encoding::BASE64URL_NOPAD;
use serde::{Deserialize, Serialize};

use crate::limits::PUSH_TOKEN_BYTES_MAX;
use crate::{Error, PeerKey, Result};

/// Where a phone's pushes go. `Debug` shows only the provider.
///
/// As text it is `apns:HEX`, `fcm:TOKEN`, or a Web Push subscription as the JSON
/// `{"endpoint": …, "keys": {"p256dh": …, "auth": …}}`.
#[derive(Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum PushToken {
    /// For Apple's service.
    Apns {
        /// The device token, as the system hands it to the app.
        token: Vec<u8>,
    },
    /// For Firebase Cloud Messaging.
    Fcm {
        /// The registration token.
        token: String,
    },
    /// For Web Push, which covers UnifiedPush.
    WebPush {
        /// The address to post to.
        endpoint: String,
        /// The app's public key, in base64url.
        p256dh: String,
        /// Its authentication secret, in base64url.
        auth: String,
    },
}

/// A kind of push service.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum PushProvider {
    /// Apple's.
    Apns,
    /// Firebase Cloud Messaging.
    Fcm,
    /// Web Push.
    WebPush,
}

/// What has become of a phone's push token.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PushStatus {
    /// Whose token the phone has, if any.
    pub provider: Option<PushProvider>,
    /// The relays that have answered since the token was last set or removed.
    pub relays: Vec<PushRelay>,
}

/// One relay's answer to a phone's token, or to its removal.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PushRelay {
    /// The relay.
    pub key: PeerKey,
    /// Why it does not keep the token.
    pub refusal: Option<PushRefusal>,
}

/// Why a relay does not keep a push token.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[serde(rename_all = "snake_case")]
pub enum PushRefusal {
    /// Its operator has not set up that provider.
    #[error("its operator has not set up that provider")]
    NoProvider,
    /// Its operator does not list the endpoint's host.
    #[error("its operator does not list the endpoint's host")]
    UnlistedHost,
    /// The token, its endpoint or its keys cannot be used.
    #[error("the token is malformed")]
    Malformed,
    /// The provider says that the token is dead. Get a new one from the platform.
    #[error("the provider says that the token is dead")]
    Dead,
    /// It has no room just now. The phone tries again in its next wake.
    #[error("it has no room just now")]
    NoRoom,
    /// The provider has refused the last push for this token, and the relay goes on trying. Get a new token. If that
    /// does not help, the operator's settings are wrong.
    #[error("the provider refuses the pushes for this token")]
    Rejected,
}

impl PushToken {
    /// Whose token it is.
    pub fn provider(&self) -> PushProvider {
        match self {
            Self::Apns { .. } => PushProvider::Apns,
            Self::Fcm { .. } => PushProvider::Fcm,
            Self::WebPush { .. } => PushProvider::WebPush,
        }
    }

    /// Safari ends a subscription whose pushes show nothing.
    pub(crate) fn takes_silent_pushes(&self) -> bool {
        let Self::WebPush { endpoint, .. } = self else { return true };
        let host = endpoint.split('/').nth(2).and_then(|it| it.split([':', '?', '#']).next());
        !host.is_some_and(|it| it.to_ascii_lowercase().ends_with(".push.apple.com"))
    }

    /// Says what is wrong with it, without quoting it.
    pub fn check(&self) -> Result<()> {
        let is_word = |text: &str| !text.is_empty() && text.bytes().all(|it| it.is_ascii_graphic());
        let is_web = |text: &str| text.starts_with("https://") || text.starts_with("http://");
        Err(invalid(match self {
            Self::Apns { token } if !(32..=256).contains(&token.len()) => {
                "an APNs token has from 32 to 256 bytes"
            }
            Self::Fcm { token: text } | Self::WebPush { endpoint: text, .. }
                if text.len() > PUSH_TOKEN_BYTES_MAX =>
            {
                let why = format!("a push token has at most {PUSH_TOKEN_BYTES_MAX} bytes");
                return Err(Error::Invalid(why));
            }
            Self::Fcm { token } if !is_word(token) => "an FCM token is one word of ASCII",
            Self::WebPush { endpoint, .. } if !is_word(endpoint) || !is_web(endpoint) => {
                "a Web Push `endpoint` is an https address"
            }
            Self::WebPush { p256dh, .. } if Self::key::<65>(p256dh).is_none_or(|it| it[0] != 4) => {
                "`p256dh` is an uncompressed P-256 key of 65 bytes, in base64url"
            }
            Self::WebPush { auth, .. } if Self::key::<16>(auth).is_none() => {
                "`auth` is 16 bytes in base64url"
            }
            _ => return Ok(()),
        }))
    }

    /// The bytes of a Web Push key. Libraries write them in either alphabet of base64, padded or not.
    pub fn key<const N: usize>(text: &str) -> Option<[u8; N]> {
        let text = Some(text).filter(|text| text.len() <= 2 * N)?;
        let text = text.trim().trim_end_matches('=').replace('+', "-").replace('/', "_");
        BASE64URL_NOPAD.decode(text.as_bytes()).ok()?.try_into().ok()
    }
}

impl FromStr for PushToken {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        #[derive(Deserialize)]
        struct Subscription {
            endpoint: String,
            keys: Keys,
        }
        #[derive(Deserialize)]
        struct Keys {
            p256dh: String,
            auth: String,
        }
        let text = text.trim_start_matches('\u{feff}').trim();
        let (provider, rest) = text.split_once([':', ' ']).unwrap_or_default();
        let token = if text.starts_with('{') {
            let why =
                "a Web Push subscription is JSON with `endpoint`, `keys.p256dh` and `keys.auth`";
            let Subscription { endpoint, keys: Keys { p256dh, auth } } =
                serde_json::from_str(text).map_err(|_| invalid(why))?;
            Self::WebPush { endpoint, p256dh, auth }
        } else if provider.eq_ignore_ascii_case("apns") {
            // Xcode prints one in groups, between angle brackets.
            let digits = rest.replace(|it: char| it.is_whitespace() || "<>".contains(it), "");
            let token = hex::decode(digits).map_err(|_| invalid("an APNs token is written in hex"));
            Self::Apns { token: token? }
        } else if provider.eq_ignore_ascii_case("fcm") {
            Self::Fcm { token: rest.trim().into() }
        } else {
            return Err(invalid("a push token is apns:HEX, fcm:TOKEN or a Web Push subscription"));
        };
        token.check().map(|()| token)
    }
}

impl fmt::Debug for PushToken {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "PushToken({})", self.provider())
    }
}

impl fmt::Display for PushProvider {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::Apns => "APNs",
            Self::Fcm => "FCM",
            Self::WebPush => "Web Push",
        })
    }
}

fn invalid(why: &str) -> Error {
    Error::Invalid(why.into())
}

#[cfg(test)]
mod tests {
    use data_encoding::BASE64;

    use super::*;

    fn subscription(endpoint: &str, key: &[u8], auth: &[u8]) -> String {
        let keys = serde_json::json!({ "p256dh": BASE64.encode(key), "auth": BASE64.encode(auth) });
        format!(
            "{:#}",
            serde_json::json!({ "endpoint": endpoint, "expirationTime": null, "keys": keys })
        )
    }

    #[test]
    fn a_token_reads_the_same_however_it_was_pasted() {
        let apns = PushToken::Apns { token: vec![0xab; 32] };
        let grouped = format!("\u{feff}APNs: <{}>\r\n", ["ABABABAB"; 8].join(" "));
        assert_eq!(grouped.parse(), Ok(apns));
        assert_eq!("fcm a:b-c\n".parse(), Ok(PushToken::Fcm { token: "a:b-c".into() }));
        let web = subscription("https://push.test/x", &[4; 65], &[0xff; 16]).parse::<PushToken>();
        assert_eq!(format!("{web:?}"), "Ok(PushToken(Web Push))");
    }

    #[test]
    fn a_bad_token_is_explained_and_not_quoted() {
        for (text, culprit) in [
            ("secret".into(), "apns:HEX"),
            ("apns:secret".into(), "hex"),
            ("apns:abcd".into(), "32"),
            ("fcm:".into(), "one word"),
            ("fcm:secret\nword".into(), "one word"),
            (format!("fcm:{}", "secret".repeat(500)), "at most"),
            (r#"{"endpoint": "secret"}"#.into(), "keys.auth"),
            (subscription("file:///secret", &[4; 65], &[1; 16]), "endpoint"),
            (subscription("https://push.test/secret", &[2; 33], &[1; 16]), "p256dh"),
            (subscription("https://push.test/secret", &[4; 65], &[1; 15]), "auth"),
        ] {
            let error = text.parse::<PushToken>().unwrap_err().to_string();
            assert!(error.contains(culprit) && !error.contains("secret"), "{error}");
        }
    }
}
