//! A service's passwords and certificates, made once and kept in its folder.

use rcgen::{BasicConstraints, CertificateParams, DnType, IsCa, Issuer, KeyPair, KeyUsagePurpose};
use serde::{Deserialize, Serialize};

use super::Layout;

/// etcd also checks the address that a peer dials from, and Patroni calls that one by its name.
const LOOPBACK: [&str; 2] = ["127.0.0.1", "localhost"];

#[derive(Clone, Serialize, Deserialize)]
pub struct Secrets {
    /// The authority's certificate. Its key is thrown away.
    pub authority: String,
    /// Names every site, and also lets its holder into etcd.
    pub certificate: String,
    pub certificate_key: String,
    /// For PostgreSQL's superuser and Patroni's own interface.
    pub admin_password: String,
    pub replication_password: String,
    pub relay_password: String,
    pub bucket_secret: String,
}

impl Secrets {
    pub fn new(layout: &Layout) -> anyhow::Result<Self> {
        let mut authority = CertificateParams::default();
        authority.distinguished_name.push(DnType::CommonName, "Kinfold local authority");
        authority.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
        authority.key_usages = vec![KeyUsagePurpose::KeyCertSign];
        let names = layout.hosts().map(|it| it.to_string()).chain(LOOPBACK.map(String::from));
        let mut server = CertificateParams::new(names.collect::<Vec<_>>())?;
        server.distinguished_name.push(DnType::CommonName, "Kinfold local server");
        server.use_authority_key_identifier_extension = true;
        let (authority_key, key) = (KeyPair::generate()?, KeyPair::generate()?);
        Ok(Self {
            authority: authority.self_signed(&authority_key)?.pem(),
            certificate: server.signed_by(&key, &Issuer::new(authority, authority_key))?.pem(),
            certificate_key: key.serialize_pem(),
            admin_password: password()?,
            replication_password: password()?,
            relay_password: password()?,
            bucket_secret: password()?,
        })
    }

    /// The files with which a server speaks TLS.
    pub fn tls_files(&self) -> Vec<(&'static str, String)> {
        vec![
            ("ca.pem", self.authority.clone()),
            ("server.pem", self.certificate.clone()),
            ("server.key", self.certificate_key.clone()),
        ]
    }
}

fn password() -> anyhow::Result<String> {
    let mut bytes = [0; 16];
    getrandom::fill(&mut bytes).map_err(anyhow::Error::msg)?;
    Ok(hex::encode(bytes))
}
