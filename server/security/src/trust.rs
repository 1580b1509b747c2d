//! The names that certificates carry, and the authority that TLS trusts. The names end in `.invalid`, a domain that is
//! reserved never to resolve.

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

/// Every node's certificate has this name, so a client that trusts only this cluster's authority need not know the
/// node's host name.
pub(crate) const ANY_NODE: &str = "any.node.invalid";

/// The name in the certificate that an operator's command signs for itself with the authority's key.
pub(crate) const OPERATOR: &str = "operator.invalid";

/// The name that identifies a node in its certificate. It is a hash, because not every node name is a valid DNS name.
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

/// Prefers AES-128, which takes the least CPU time.
pub(crate) fn provider() -> Arc<CryptoProvider> {
    let mut provider = aws_lc_rs::default_provider();
    provider.cipher_suites.sort_by_key(|suite| *suite != aws_lc_rs::cipher_suite::TLS13_AES_128_GCM_SHA256);
    Arc::new(provider)
}

pub(crate) fn client_config_builder(
    roots: Arc<RootCertStore>,
) -> Result<ConfigBuilder<ClientConfig, WantsClientCert>> {
    Ok(ClientConfig::builder_with_provider(provider())
        .with_safe_default_protocol_versions()?
        .with_root_certificates(roots))
}

pub(crate) fn load_roots(authority: &Path) -> Result<Arc<RootCertStore>> {
    let mut roots = RootCertStore::empty();
    let certificate = CertificateDer::from_pem_file(authority);
    roots.add(certificate.with_context(|| format!("cannot read {}", authority.display()))?)?;
    Ok(Arc::new(roots))
}
