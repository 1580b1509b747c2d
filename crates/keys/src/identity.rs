//! How a node proves who it is, and checks who others are.

use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use liana_wire::client::Users;
use rustls::client::{Resumption, WantsClientCert, verify_server_name};
use rustls::crypto::{CryptoProvider, ring};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName, UnixTime};
use rustls::server::{ParsedCertificate, WebPkiClientVerifier};
use rustls::{ClientConfig, ConfigBuilder, RootCertStore, ServerConfig};
use sha2::{Digest, Sha256};

use crate::folder::Folder;

/// One node's part of the folder, ready for use.
#[derive(Debug)]
pub struct Identity {
    pub users: Users,
    /// For calling another node, which must prove [`name_of`] it.
    pub dialling: Arc<ClientConfig>,
    /// The caller must be a node of the cluster. [`proves`] says which.
    pub for_peers: Arc<ServerConfig>,
    /// The caller may be anyone, and may prove that it is a node.
    pub for_http: Arc<ServerConfig>,
    pub for_clients: Arc<ServerConfig>,
}

impl Identity {
    pub fn load(folder: &Folder, node: &str) -> Result<Identity> {
        let (roots, file) = (roots(&folder.authority())?, folder.node(node));
        let unreadable = || format!("cannot read {}", file.display());
        let certificate = CertificateDer::from_pem_file(&file).with_context(unreadable)?;
        let key = PrivateKeyDer::from_pem_file(&file).with_context(unreadable)?;
        let nodes = || WebPkiClientVerifier::builder_with_provider(roots.clone(), provider());
        let signed = nodes().build()?.verify_client_cert(&certificate, &[], UnixTime::now());
        signed.with_context(|| {
            format!("{} does not go with {}", file.display(), folder.authority().display())
        })?;
        ensure!(proves(&certificate, node), "{} is not the certificate of {node}", file.display());

        let serving = |callers| -> Result<_> {
            let config = ServerConfig::builder_with_provider(provider())
                .with_safe_default_protocol_versions()?
                .with_client_cert_verifier(callers);
            let mut config = config.with_single_cert(vec![certificate.clone()], key.clone_key())?;
            config.send_tls13_tickets = 0;
            Ok(Arc::new(config))
        };
        let dialling = trusting(roots.clone())?;
        let mut dialling = dialling.with_client_auth_cert(vec![certificate.clone()], key.clone_key())?;
        dialling.resumption = Resumption::disabled();
        Ok(Identity {
            users: folder.users()?,
            dialling: Arc::new(dialling),
            for_peers: serving(nodes().build()?)?,
            for_http: serving(nodes().allow_unauthenticated().build()?)?,
            for_clients: serving(WebPkiClientVerifier::no_client_auth())?,
        })
    }
}

/// What a node is called in its certificate. It is a digest, since not every node's name is fit for DNS.
pub fn name_of(node: &str) -> ServerName<'static> {
    let name = format!("{}.node.invalid", hex::encode(&Sha256::digest(node)[..16]));
    name.try_into().expect("it is a DNS name")
}

/// Whether a certificate that the handshake has verified is this node's.
pub fn proves(certificate: &CertificateDer, node: &str) -> bool {
    ParsedCertificate::try_from(certificate).and_then(|it| verify_server_name(&it, &name_of(node))).is_ok()
}

/// AES-128 comes first, for being the cheapest.
fn provider() -> Arc<CryptoProvider> {
    let mut provider = ring::default_provider();
    provider.cipher_suites.sort_by_key(|suite| *suite != ring::cipher_suite::TLS13_AES_128_GCM_SHA256);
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

pub(crate) fn host_of(address: &str) -> &str {
    address.rsplit_once(':').map_or(address, |(host, _)| host).trim_matches(['[', ']'])
}
