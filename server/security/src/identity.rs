//! How a node proves who it is, and checks who others are.

use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use liana_protocol::resp::Users;
use rustls::client::Resumption;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, UnixTime};
use rustls::server::WebPkiClientVerifier;
use rustls::{ClientConfig, ServerConfig};

use crate::credentials::Credentials;
use crate::key_folder::KeyFolder;
use crate::trust::{is_certificate_of, provider, roots, trusting};

/// One node's part of the folder, ready for use.
#[derive(Debug)]
pub struct Identity {
    pub users: Users,
    /// For calling another node, which must prove [`tls_name_of`](crate::tls_name_of) it.
    pub for_outgoing: Arc<ClientConfig>,
    /// The caller must be a node of the cluster. [`is_certificate_of`] says which.
    pub for_peers: Arc<ServerConfig>,
    /// The caller may be anyone, and may prove that it is a node.
    pub for_http: Arc<ServerConfig>,
    pub for_clients: Arc<ServerConfig>,
}

impl Identity {
    pub fn load(folder: &KeyFolder, node: &str) -> Result<Identity> {
        let (roots, file) = (roots(&folder.authority())?, folder.node(node));
        let unreadable = || format!("cannot read {}", file.display());
        let certificate = CertificateDer::from_pem_file(&file).with_context(unreadable)?;
        let key = PrivateKeyDer::from_pem_file(&file).with_context(unreadable)?;
        let nodes = || WebPkiClientVerifier::builder_with_provider(roots.clone(), provider());
        let signed = nodes().build()?.verify_client_cert(&certificate, &[], UnixTime::now());
        signed.with_context(|| {
            format!("{} does not go with {}", file.display(), folder.authority().display())
        })?;
        ensure!(is_certificate_of(&certificate, node), "{} is not the certificate of {node}", file.display());

        let serving = |callers| -> Result<_> {
            let config = ServerConfig::builder_with_provider(provider())
                .with_safe_default_protocol_versions()?
                .with_client_cert_verifier(callers);
            let mut config = config.with_single_cert(vec![certificate.clone()], key.clone_key())?;
            config.send_tls13_tickets = 0;
            Ok(Arc::new(config))
        };
        let for_outgoing = trusting(roots.clone())?;
        let mut for_outgoing =
            for_outgoing.with_client_auth_cert(vec![certificate.clone()], key.clone_key())?;
        for_outgoing.resumption = Resumption::disabled();
        Ok(Identity {
            users: folder.users()?,
            for_outgoing: Arc::new(for_outgoing),
            for_peers: serving(nodes().build()?)?,
            for_http: serving(nodes().allow_unauthenticated().build()?)?,
            for_clients: serving(WebPkiClientVerifier::no_client_auth())?,
        })
    }

    /// For another node's HTTP address, where a certificate does for a reader's password.
    pub fn credentials(&self) -> Credentials {
        Credentials { tls: Some(self.for_outgoing.clone()), password: None }
    }
}
