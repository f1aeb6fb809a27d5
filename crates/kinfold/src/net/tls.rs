//! TLS 1.3 between two Ed25519 keys, with raw public keys (RFC 7250) in place of certificates.

use std::sync::{Arc, LazyLock};
use std::{fmt, io};

use kinfold_core::WIRE_VERSION;
use kinfold_core::crypto::{SigningSecret, is_signed};
use kinfold_core::{Cause, DialRank, PeerKey};
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::client::{AlwaysResolvesClientRawPublicKeys, Resumption};
use rustls::crypto::{CryptoProvider, SupportedKxGroup, ring};
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::server::danger::{ClientCertVerified, ClientCertVerifier};
use rustls::server::{ClientHello, NoServerSessionStorage, ResolvesServerCert};
use rustls::sign::{CertifiedKey, Signer, SigningKey};
use rustls::{
    AlertDescription, CertificateError, ClientConfig, DigitallySignedStruct, DistinguishedName,
    PeerIncompatible, ServerConfig, SignatureAlgorithm, SignatureScheme,
};
use tokio::net::TcpStream;
use tokio_rustls::{TlsAcceptor, TlsConnector, TlsStream};

use super::traffic::Metered;

/// What precedes an Ed25519 public key in DER (RFC 8410).
const PUBLIC_DER: &[u8] = b"\x30\x2a\x30\x05\x06\x03\x2b\x65\x70\x03\x21\x00";

/// The alert by which a listener says `busy`. No standard assigns it, so no filter or portal sends it.
pub const BUSY: AlertDescription = AlertDescription::Unknown(213);
/// A dialler names this as one more protocol, to say that it knows that alert.
const KNOWS_BUSY: &[u8] = b"busy/1";

// rustls deprecates this provider for having no post-quantum key exchange. One would add 2 KB to
// each handshake, and would hide only who talks to whom: the data is encrypted end to end.
#[allow(deprecated)]
static PROVIDER: LazyLock<Arc<CryptoProvider>> = LazyLock::new(|| {
    Arc::new(CryptoProvider {
        cipher_suites: vec![
            ring::cipher_suite::TLS13_AES_128_GCM_SHA256,
            ring::cipher_suite::TLS13_CHACHA20_POLY1305_SHA256,
        ],
        kx_groups: vec![ring::kx_group::X25519],
        ..ring::default_provider()
    })
});

/// An authenticated stream.
pub type Socket = TlsStream<Metered>;

/// The key that a phone or relay proves.
#[derive(Clone)]
pub struct Credentials {
    pub key: PeerKey,
    pub signer: Arc<CertifiedKey>,
}

impl Credentials {
    pub fn new(secret: &SigningSecret) -> Self {
        // The copy is made once the key is expanded, so that is not done again.
        let (key, own) = (PeerKey(secret.public()), secret.clone());
        Self::signed_by(key, Arc::new(move |handshake| own.sign_text(handshake)))
    }

    pub fn signed_by(key: PeerKey, sign: Sign) -> Self {
        let shown = vec![[PUBLIC_DER, &key.0].concat().into()];
        Self { key, signer: Arc::new(CertifiedKey::new(shown, Arc::new(OwnKey(sign)))) }
    }
}

/// Makes a handshake's Ed25519 signature.
type Sign = Arc<dyn Fn(&[u8]) -> [u8; 64] + Send + Sync>;

#[derive(Clone)]
struct OwnKey(Sign);

impl fmt::Debug for OwnKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("OwnKey")
    }
}

impl SigningKey for OwnKey {
    fn choose_scheme(&self, offered: &[SignatureScheme]) -> Option<Box<dyn Signer>> {
        offered.contains(&self.scheme()).then(|| Box::new(self.clone()) as _)
    }

    fn algorithm(&self) -> SignatureAlgorithm {
        SignatureAlgorithm::ED25519
    }
}

impl Signer for OwnKey {
    fn sign(&self, message: &[u8]) -> Result<Vec<u8>, rustls::Error> {
        Ok(self.0(message).into())
    }

    fn scheme(&self) -> SignatureScheme {
        SignatureScheme::ED25519
    }
}

/// The name in SNI by which a listener finds the dialled key among those that it serves.
pub fn server_name(key: PeerKey) -> String {
    format!("k{key:.16}")
}

/// Shakes hands on a stream that `open` gives. Our own key is shown only once the peer has proved `key`.
pub async fn connect<F: Future<Output = io::Result<TcpStream>>>(
    own: &Credentials,
    key: PeerKey,
    rank: DialRank,
    open: impl Fn() -> F,
) -> io::Result<Socket> {
    match handshake(own, key, rank, open().await?, [WIRE_VERSION].into()).await {
        // Any web server may send that alert, and it names no version. So the peer is offered them
        // all, and proves its key along with its choice.
        Err(error) if is_refused_protocol(&error) => {
            let others = (1..=u8::MAX).filter(|version| *version != WIRE_VERSION);
            let versions = [WIRE_VERSION].into_iter().chain(others).collect();
            handshake(own, key, rank, open().await?, versions).await
        }
        result => result,
    }
}

/// The peer has proved its key, and speaks this version of the wire format instead of ours.
#[derive(Debug, thiserror::Error)]
#[error("the peer speaks wire version {0}, and this release speaks {WIRE_VERSION}")]
struct OtherVersion(u8);

async fn handshake(
    own: &Credentials,
    key: PeerKey,
    rank: DialRank,
    stream: TcpStream,
    versions: Vec<u8>,
) -> io::Result<Socket> {
    let stream = Metered::new(stream)?;
    let mut config = ClientConfig::builder_with_provider(PROVIDER.clone())
        .with_protocol_versions(&[&rustls::version::TLS13])
        .map_err(io::Error::other)?
        .dangerous()
        .with_custom_certificate_verifier(Arc::new(Expect(key)))
        .with_client_cert_resolver(Arc::new(AlwaysResolvesClientRawPublicKeys::new(
            own.signer.clone(),
        )));
    let notes = [format!("rank/{}", rank.0).into(), KNOWS_BUSY.into()];
    config.alpn_protocols = versions.into_iter().map(protocol).chain(notes).collect();
    config.resumption = Resumption::disabled();
    let name = ServerName::try_from(server_name(key)).map_err(io::Error::other)?;
    // Boxed, so that a connection's task does not keep room for its handshake.
    let socket = Box::pin(TlsConnector::from(Arc::new(config)).connect(name, stream)).await?.into();
    proved_key(&socket)?;
    Ok(socket)
}

fn is_refused_protocol(error: &io::Error) -> bool {
    let alert = rustls::Error::AlertReceived(AlertDescription::NoApplicationProtocol);
    error.get_ref().and_then(|error| error.downcast_ref()) == Some(&alert)
}

/// What a failed [`connect`] says about whoever is at the address.
pub fn fault(error: &io::Error) -> Cause {
    use rustls::Error::{AlertReceived, InvalidCertificate};
    if let Some(OtherVersion(theirs)) = error.get_ref().and_then(|error| error.downcast_ref()) {
        return if *theirs < WIRE_VERSION { Cause::AnotherVersion } else { Cause::NeedsUpgrade };
    }
    match error.get_ref().and_then(|error| error.downcast_ref()) {
        None => Cause::Unreachable,
        Some(InvalidCertificate(CertificateError::NotValidForName)) => Cause::AnotherKey,
        Some(AlertReceived(BUSY)) => Cause::Busy,
        Some(_) => Cause::NotARelay,
    }
}

/// Whether a failed [`connect`] reached something that closed the connection without a word.
pub fn is_hang_up(error: &io::Error) -> bool {
    use io::ErrorKind::{BrokenPipe, ConnectionAborted, ConnectionReset, UnexpectedEof};
    matches!(error.kind(), BrokenPipe | ConnectionAborted | ConnectionReset | UnexpectedEof)
}

/// Accepts peers with any key, as whichever of its own keys `resolver` picks. It may be given faster code for X25519.
pub fn acceptor(
    resolver: Arc<dyn ResolvesServerCert>,
    exchange: Option<&'static dyn SupportedKxGroup>,
) -> io::Result<TlsAcceptor> {
    let mut provider = CryptoProvider::clone(&PROVIDER);
    provider.kx_groups = exchange.map_or(provider.kx_groups, |it| vec![it]);
    let mut config = ServerConfig::builder_with_provider(provider.into())
        .with_protocol_versions(&[&rustls::version::TLS13])
        .map_err(io::Error::other)?
        .with_client_cert_verifier(Arc::new(AnyKey))
        .with_cert_resolver(resolver);
    config.alpn_protocols = vec![protocol(WIRE_VERSION)];
    config.session_storage = Arc::new(NoServerSessionStorage {});
    config.send_tls13_tickets = 0;
    Ok(Arc::new(config).into())
}

/// The peer's key. Fails if it named another wire version or none, which rustls lets pass.
pub fn proved_key(socket: &Socket) -> io::Result<PeerKey> {
    let (_, session) = socket.get_ref();
    match session.alpn_protocol().and_then(wire_version) {
        Some(WIRE_VERSION) => {}
        Some(theirs) => return Err(io::Error::other(OtherVersion(theirs))),
        None => return Err(io::Error::other(rustls::Error::NoApplicationProtocol)),
    }
    let key = session.peer_certificates().and_then(|keys| parse_key(keys.first()?));
    key.ok_or_else(|| io::Error::other("the peer proved no key"))
}

/// A version of the wire format, as an ALPN protocol.
pub fn protocol(version: u8) -> Vec<u8> {
    format!("kinfold/{version}").into()
}

/// The wire version that an ALPN protocol names.
pub fn wire_version(protocol: &[u8]) -> Option<u8> {
    number_after("kinfold/", protocol)
}

/// The rank that a dialler names as one more protocol, which no listener picks. With none, it is last.
pub fn dial_rank(hello: &ClientHello<'_>) -> DialRank {
    let rank = hello.alpn().into_iter().flatten().find_map(|it| number_after("rank/", it));
    DialRank(rank.unwrap_or(u8::MAX))
}

/// The record that tells this dialler `busy`: a fatal alert, in the clear.
pub fn refusal(hello: &ClientHello<'_>) -> [u8; 7] {
    let knows_busy = hello.alpn().into_iter().flatten().any(|it| it == KNOWS_BUSY);
    let alert = if knows_busy { BUSY } else { AlertDescription::AccessDenied };
    [21, 3, 3, 0, 2, 2, alert.into()]
}

fn number_after(prefix: &str, protocol: &[u8]) -> Option<u8> {
    str::from_utf8(protocol).ok()?.strip_prefix(prefix)?.parse().ok()
}

fn parse_key(der: &[u8]) -> Option<PeerKey> {
    der.strip_prefix(PUBLIC_DER)?.try_into().ok().map(PeerKey)
}

fn check_signature(
    message: &[u8],
    key: &[u8],
    signed: &DigitallySignedStruct,
) -> Result<HandshakeSignatureValid, rustls::Error> {
    match (signed.scheme, parse_key(key), signed.signature().try_into()) {
        (SignatureScheme::ED25519, Some(key), Ok(bytes)) if is_signed(&key.0, message, bytes) => {
            Ok(HandshakeSignatureValid::assertion())
        }
        _ => Err(CertificateError::BadSignature.into()),
    }
}

/// The part that both verifiers share: the handshake is signed by the raw key that was shown.
macro_rules! verify_raw_key_signatures {
    () => {
        fn verify_tls12_signature(
            &self,
            _: &[u8],
            _: &CertificateDer<'_>,
            _: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, rustls::Error> {
            Err(PeerIncompatible::Tls12NotOffered.into())
        }

        fn verify_tls13_signature(
            &self,
            message: &[u8],
            key: &CertificateDer<'_>,
            signature: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, rustls::Error> {
            check_signature(message, key, signature)
        }

        fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
            vec![SignatureScheme::ED25519]
        }

        fn requires_raw_public_keys(&self) -> bool {
            true
        }
    };
}

/// A dialler's verifier.
#[derive(Debug)]
struct Expect(PeerKey);

impl ServerCertVerifier for Expect {
    fn verify_server_cert(
        &self,
        key: &CertificateDer<'_>,
        _: &[CertificateDer<'_>],
        _: &ServerName<'_>,
        _: &[u8],
        _: UnixTime,
    ) -> Result<ServerCertVerified, rustls::Error> {
        if parse_key(key) != Some(self.0) {
            return Err(CertificateError::NotValidForName.into());
        }
        Ok(ServerCertVerified::assertion())
    }

    verify_raw_key_signatures!();
}

/// A listener's verifier. What a key may read is for the node to decide.
#[derive(Debug)]
struct AnyKey;

impl ClientCertVerifier for AnyKey {
    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        &[]
    }

    fn verify_client_cert(
        &self,
        key: &CertificateDer<'_>,
        _: &[CertificateDer<'_>],
        _: UnixTime,
    ) -> Result<ClientCertVerified, rustls::Error> {
        parse_key(key).ok_or(CertificateError::BadEncoding)?;
        Ok(ClientCertVerified::assertion())
    }

    verify_raw_key_signatures!();
}
