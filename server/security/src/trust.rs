//! What certificates call nodes, and whom TLS believes.

use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result};
use rustls::client::{WantsClientCert, verify_server_name};
use rustls::crypto::{CryptoProvider, aws_lc_rs};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, ServerName};
use rustls::server::ParsedCertificate;
use rustls::{ClientConfig, ConfigBuilder, RootCertStore};
use sha2::{Digest, Sha256};

/// In every node's certificate, so that a client which trusts only this cluster need not know a host's name.
pub(crate) const ANY_NODE: &str = "any.node.invalid";

/// In the certificate that an operator's command signs for itself with the authority's key.
pub(crate) const OPERATOR: &str = "operator.invalid";

/// What a node is called in its certificate. It is a digest, since not every node's name is fit for DNS.
pub fn tls_name_of(node: &str) -> ServerName<'static> {
    let name = format!("{}.node.invalid", hex::encode(&Sha256::digest(node)[..16]));
    name.try_into().expect("it is a DNS name")
}

/// Whether a certificate that the handshake has verified is this node's.
pub fn is_certificate_of(certificate: &CertificateDer, node: &str) -> bool {
    has_name(certificate, &tls_name_of(node))
}

/// Whether a certificate that the handshake has verified is an operator's.
pub fn is_operator(certificate: &CertificateDer) -> bool {
    has_name(certificate, &OPERATOR.try_into().expect("it is a DNS name"))
}

fn has_name(certificate: &CertificateDer, name: &ServerName) -> bool {
    ParsedCertificate::try_from(certificate).and_then(|it| verify_server_name(&it, name)).is_ok()
}

/// AES-128 comes first, for being the cheapest.
pub(crate) fn provider() -> Arc<CryptoProvider> {
    let mut provider = aws_lc_rs::default_provider();
    provider.cipher_suites.sort_by_key(|suite| *suite != aws_lc_rs::cipher_suite::TLS13_AES_128_GCM_SHA256);
    Arc::new(provider)
}

pub(crate) fn trusting(roots: Arc<RootCertStore>) -> Result<ConfigBuilder<ClientConfig, WantsClientCert>> {
    Ok(ClientConfig::builder_with_provider(provider())
        .with_safe_default_protocol_versions()?
        .with_root_certificates(roots))
}

pub(crate) fn roots(authority: &Path) -> Result<Arc<RootCertStore>> {
    let mut roots = RootCertStore::empty();
    let certificate = CertificateDer::from_pem_file(authority);
    roots.add(certificate.with_context(|| format!("cannot read {}", authority.display()))?)?;
    Ok(Arc::new(roots))
}
