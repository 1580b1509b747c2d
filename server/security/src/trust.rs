//! The names that certificates carry, and the authorities that TLS trusts. The names end in `.invalid`, a domain that is
//! reserved never to resolve.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use rustls::client::{WantsClientCert, WebPkiServerVerifier, verify_server_name};
use rustls::crypto::{CryptoProvider, aws_lc_rs};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, CertificateRevocationListDer, ServerName};
use rustls::server::{ClientCertVerifierBuilder, ParsedCertificate, WebPkiClientVerifier};
use rustls::{ClientConfig, ConfigBuilder, RootCertStore};
use sha2::{Digest, Sha256};

use crate::single_certificate::SingleCertificate;

/// Every node's certificate has this name, so a client that trusts only this cluster's authority need not know the
/// node's host name.
pub(crate) const ANY_NODE: &str = "any.node.invalid";

/// The name in the certificate that an operator's command signs for itself with the authority's key.
pub(crate) const OPERATOR: &str = "operator.invalid";

/// Every leader's certificate has this name, so that a node can trust a leader that its config does not name yet.
pub(crate) const ANY_LEADER: &str = "leader.invalid";

/// Begins each line of `ca.pem` that holds a revocation list, as hexadecimal DER. The client libraries know it too.
pub(crate) const LIST_LABEL: &str = "Revocation list: ";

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

/// Whether a certificate that the handshake has verified is a leader's. One from before certificates named a role is not.
pub fn is_leader(certificate: &CertificateDer) -> bool {
    has_name(certificate, &ANY_LEADER.try_into().expect("it is a DNS name"))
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

/// The authorities whose certificates are accepted, and the certificates that they have revoked.
pub(crate) struct Trust {
    pub authorities: Vec<CertificateDer<'static>>,
    roots: Arc<RootCertStore>,
    revocation_lists: Vec<CertificateRevocationListDer<'static>>,
}

impl Trust {
    /// Reads `ca.pem`, which holds two authorities during a rotation, and the `ca.crl` beside it, if there is one.
    pub fn load(authorities: &Path) -> Result<Trust> {
        let lists = authorities.with_extension("crl");
        let mut revocation_lists: Vec<CertificateRevocationListDer> =
            if lists.exists() { read_all(&lists)? } else { Vec::new() };
        let certificates: Vec<CertificateDer> = read_all(authorities)?;
        let malformed = || format!("{} is malformed", authorities.display());
        for line in String::from_utf8_lossy(&std::fs::read(authorities)?).lines() {
            if let Some(list) = line.trim().strip_prefix(LIST_LABEL) {
                revocation_lists.push(hex::decode(list).with_context(malformed)?.into());
            }
        }
        // Only an authority's first list is consulted. A list only grows, so the longest is the newest.
        revocation_lists.sort_by_key(|list| Reverse(list.len()));
        let mut roots = RootCertStore::empty();
        for certificate in &certificates {
            roots.add(certificate.clone()).with_context(malformed)?;
        }
        Ok(Trust { authorities: certificates, roots: Arc::new(roots), revocation_lists })
    }

    /// The authorities of the system's own store.
    pub fn of_system() -> Result<Trust> {
        let authorities = rustls_native_certs::load_native_certs().certs;
        let mut roots = RootCertStore::empty();
        roots.add_parsable_certificates(authorities.iter().cloned());
        ensure!(!roots.is_empty(), "the system trusts no certificate authority; name one with --ca");
        Ok(Trust { authorities, roots: Arc::new(roots), revocation_lists: Vec::new() })
    }

    /// Begins the settings for connecting to a node.
    pub fn client_config(&self) -> Result<ConfigBuilder<ClientConfig, WantsClientCert>> {
        let verifier = WebPkiServerVerifier::builder_with_provider(self.roots.clone(), provider())
            .with_crls(self.revocation_lists.clone())
            .allow_unknown_revocation_status();
        Ok(ClientConfig::builder_with_provider(provider())
            .with_safe_default_protocol_versions()?
            .dangerous()
            .with_custom_certificate_verifier(Arc::new(SingleCertificate(
                verifier.build().context("ca.crl is malformed")?,
            ))))
    }

    /// Begins the check of the certificate with which a node or an operator connects.
    pub fn client_verifier(&self) -> ClientCertVerifierBuilder {
        WebPkiClientVerifier::builder_with_provider(self.roots.clone(), provider())
            .with_crls(self.revocation_lists.clone())
            .allow_unknown_revocation_status()
    }

    /// How many certificates are revoked.
    pub fn revoked(&self) -> usize {
        let lists = self.revocation_lists.iter().flat_map(|list| x509_parser::parse_x509_crl(list));
        // `ca.pem` repeats the lists of `ca.crl`.
        let mut serials = BTreeSet::new();
        for (_, list) in lists {
            serials.extend(list.iter_revoked_certificates().map(|it| it.raw_serial().to_vec()));
        }
        serials.len()
    }
}

/// Reads a PEM file. An empty one is an error, because it is what an interrupted copy leaves.
fn read_all<T: PemObject>(file: &Path) -> Result<Vec<T>> {
    let all = T::pem_file_iter(file).and_then(Iterator::collect::<Result<Vec<_>, _>>);
    let all = all.with_context(|| format!("cannot read {}", file.display()))?;
    ensure!(!all.is_empty(), "{} is empty, or is not the right kind of PEM file", file.display());
    Ok(all)
}
