//! A token as a compact JWS (RFC 7515), and a seat key as a JWK (RFC 8037).

use data_encoding::BASE64URL_NOPAD;
use serde::{Deserialize, Serialize};
use serde_json::{Map, Value, json};

use crate::crypto::SigningSecret;
use crate::limits::CLAIMS_BYTES_MAX;
use crate::{Error, IdentityId, Result, SeatKey};

/// The `typ` in the header of every token.
pub const TOKEN_TYPE: &str = "kinfold+jwt";
const ALGORITHM: &str = "EdDSA";

/// The seat key of one device.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Jwk {
    /// The key in hex, as in the header of the tokens that it signs.
    pub kid: SeatKey,
    kty: String,
    crv: String,
    alg: String,
    #[serde(rename = "use")]
    purpose: String,
    x: String,
}

impl Jwk {
    pub(super) fn new(key: SeatKey) -> Self {
        let [kty, crv, alg, purpose] = ["OKP", "Ed25519", ALGORITHM, "sig"].map(String::from);
        Self { kid: key, kty, crv, alg, purpose, x: BASE64URL_NOPAD.encode(&key.0) }
    }
}

/// An app's claims, which tie a token to one server and one sign-in.
pub(crate) struct Claims(Map<String, Value>);

impl Claims {
    pub fn parse(json: &str) -> Result<Self> {
        let invalid = |why: String| Error::Invalid(format!("the claims {why}"));
        if json.len() > CLAIMS_BYTES_MAX {
            return Err(invalid(format!("are over the limit of {CLAIMS_BYTES_MAX} bytes")));
        }
        let claims: Map<String, Value> = serde_json::from_str(json)
            .map_err(|error| invalid(format!("are not a JSON object: {error}")))?;
        for name in ["aud", "nonce"] {
            if claims.get(name).and_then(Value::as_str).is_none_or(str::is_empty) {
                return Err(invalid(format!("need `{name}`, as a string that is not empty")));
            }
        }
        if claims.contains_key("iss") {
            return Err(invalid("must not have `iss`, which is always the identity".into()));
        }
        Ok(Self(claims))
    }

    pub fn sign(self, identity: IdentityId, seat: &SigningSecret) -> String {
        self.sign_as(TOKEN_TYPE, identity.to_string(), seat)
    }

    pub fn sign_as(mut self, kind: &str, issuer: String, secret: &SigningSecret) -> String {
        self.0.insert("iss".into(), issuer.into());
        let header = json!({ "alg": ALGORITHM, "typ": kind, "kid": SeatKey(secret.public()) });
        let part = |json: Value| BASE64URL_NOPAD.encode(json.to_string().as_bytes());
        let input = format!("{}.{}", part(header), part(self.0.into()));
        format!("{input}.{}", BASE64URL_NOPAD.encode(&secret.sign_text(input.as_bytes())))
    }
}
