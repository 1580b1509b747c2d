//! The TLS settings with which a node proves its identity and checks the identities of others.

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
use crate::trust::{client_config_builder, is_certificate_of, load_roots, provider};

/// One node's files from the key folder, loaded as TLS settings for each kind of connection.
#[derive(Debug)]
pub struct Identity {
    /// The users who may log in.
    pub users: Users,
    /// For connecting to another node, whose certificate must have that node's [`tls_name_of`](crate::tls_name_of).
    pub for_outgoing: Arc<ClientConfig>,
    /// For accepting other nodes, which must present a certificate. [`is_certificate_of`] tells which node it names.
    pub for_peers: Arc<ServerConfig>,
    /// For accepting HTTP requests. The caller may present a certificate, but need not.
    pub for_http: Arc<ServerConfig>,
    /// For accepting clients, which present no certificate.
    pub for_clients: Arc<ServerConfig>,
}

impl Identity {
    /// Loads a node's files, and checks that its certificate names it and was signed by the folder's authority.
    pub fn load(folder: &KeyFolder, node: &str) -> Result<Identity> {
        let roots = load_roots(&folder.authority())?;
        let file = folder.node(node);
        let unreadable = || format!("cannot read {}", file.display());
        let certificate = CertificateDer::from_pem_file(&file).with_context(unreadable)?;
        let key = PrivateKeyDer::from_pem_file(&file).with_context(unreadable)?;
        let node_verifier = || WebPkiClientVerifier::builder_with_provider(roots.clone(), provider());
        let signed = node_verifier().build()?.verify_client_cert(&certificate, &[], UnixTime::now());
        signed.with_context(|| {
            format!("{} was not signed by {}", file.display(), folder.authority().display())
        })?;
        ensure!(is_certificate_of(&certificate, node), "{} is not the certificate of {node}", file.display());

        let server_config = |verifier| -> Result<_> {
            let config = ServerConfig::builder_with_provider(provider())
                .with_safe_default_protocol_versions()?
                .with_client_cert_verifier(verifier);
            let mut config = config.with_single_cert(vec![certificate.clone()], key.clone_key())?;
            config.send_tls13_tickets = 0;
            Ok(Arc::new(config))
        };
        let for_outgoing = client_config_builder(roots.clone())?;
        let mut for_outgoing =
            for_outgoing.with_client_auth_cert(vec![certificate.clone()], key.clone_key())?;
        for_outgoing.resumption = Resumption::disabled();
        Ok(Identity {
            users: folder.users()?,
            for_outgoing: Arc::new(for_outgoing),
            for_peers: server_config(node_verifier().build()?)?,
            for_http: server_config(node_verifier().allow_unauthenticated().build()?)?,
            for_clients: server_config(WebPkiClientVerifier::no_client_auth())?,
        })
    }

    /// Credentials for other nodes' HTTP addresses, where a node's certificate gives the `read` role.
    pub fn credentials(&self) -> Credentials {
        Credentials { tls: Some(self.for_outgoing.clone()), password: None }
    }
}
