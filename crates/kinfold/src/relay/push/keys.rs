//! The operator's keys for the providers, and the JSON Web Tokens that they sign.

use std::path::Path;

use data_encoding::BASE64URL_NOPAD;
use kinfold_core::PushToken;
use p256::SecretKey;
use p256::ecdsa::signature::Signer;
use p256::ecdsa::{Signature, SigningKey};
use p256::pkcs8::DecodePrivateKey;
use rustls::pki_types::PrivateKeyDer;
use rustls::pki_types::pem::PemObject;
use serde_json::Value;
use zeroize::Zeroizing;

use crate::{Error, Result, files};

/// The error of `parse` says what the file must hold.
pub fn read<K>(path: &Path, parse: fn(&str) -> Result<K, &'static str>) -> Result<K> {
    let text = Zeroizing::new(files::read_text(path)?);
    let invalid = |why| Error::Invalid(format!("`key_file` {} must hold {why}", path.display()));
    parse(text.trim_start_matches('\u{feff}').trim()).map_err(invalid)
}

pub fn pem(text: &str) -> Option<Zeroizing<PrivateKeyDer<'static>>> {
    PrivateKeyDer::from_pem_slice(text.as_bytes()).ok().map(Zeroizing::new)
}

/// Apple and OpenSSL write one as PEM, and the tools of Web Push in base64url.
pub fn p256_key(text: &str) -> Result<SigningKey, &'static str> {
    let key = match pem(text).as_deref() {
        Some(PrivateKeyDer::Sec1(key)) => SecretKey::from_sec1_der(key.secret_sec1_der()).ok(),
        Some(key) => SecretKey::from_pkcs8_der(key.secret_der()).ok(),
        None => PushToken::key::<32>(text).and_then(|bytes| SecretKey::from_slice(&bytes).ok()),
    };
    key.map(SigningKey::from).ok_or("a private P-256 key, as PEM or in base64url")
}

pub fn es256(key: &SigningKey, mut header: Value, claims: &Value) -> String {
    header["alg"] = "ES256".into();
    let text = unsigned(&header, claims);
    let signature: Signature = key.sign(text.as_bytes());
    signed(&text, &signature.to_bytes())
}

pub fn unsigned(header: &Value, claims: &Value) -> String {
    [header, claims].map(|part| BASE64URL_NOPAD.encode(part.to_string().as_bytes())).join(".")
}

pub fn signed(unsigned: &str, signature: &[u8]) -> String {
    format!("{unsigned}.{}", BASE64URL_NOPAD.encode(signature))
}
