//! Creates and updates the folder that holds a cluster's keys.

use std::fs::{self, DirBuilder, File};
use std::io::Write;
use std::os::unix::fs::{DirBuilderExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, anyhow};
use liana_model::cluster::{ClusterSpec, NodeSpec};
use liana_protocol::resp::{Access, User, Users};
use rcgen::{BasicConstraints, CertificateParams, DnType, IsCa, Issuer, KeyPair, KeyUsagePurpose};
use rustls::pki_types::PrivatePkcs8KeyDer;

use crate::credentials::Credentials;
use crate::trust::{ANY_NODE, OPERATOR, client_config_builder, load_roots, tls_name_of};

const AUTHORITY_KEY: &str = "ca.key";
const AUTHORITY_CERTIFICATE: &str = "ca.pem";
const USERS: &str = "users.toml";
const PASSWORD_BYTES: usize = 20;

/// The path of a key folder. The crate's documentation lists the files in it.
#[derive(Clone, Debug)]
pub struct KeyFolder(pub PathBuf);

impl KeyFolder {
    /// The default folder for a cluster file: `cluster.keys` for `cluster.toml`.
    pub fn beside(cluster_file: &Path) -> KeyFolder {
        KeyFolder(cluster_file.with_extension("keys"))
    }

    /// Creates the folder, with an authority, a certificate for each node, and a user named after each role. Returns
    /// the users' passwords, which are not stored anywhere.
    pub fn create(&self, cluster: &ClusterSpec) -> Result<Vec<(Access, String)>> {
        let made = DirBuilder::new().mode(0o700).create(&self.0);
        made.with_context(|| format!("cannot make {}", self.0.display()))?;
        let key = KeyPair::generate()?;
        self.write(AUTHORITY_KEY, &key.serialize_pem())?;
        self.write(AUTHORITY_CERTIFICATE, &authority(cluster).self_signed(&key)?.pem())?;
        cluster.nodes.iter().try_for_each(|node| self.certify(cluster, node))?;
        self.write(USERS, "")?;
        Access::ALL.into_iter().map(|role| Ok((role, self.set_user(role.as_str(), role)?))).collect()
    }

    /// Writes a node's certificate and private key. The certificate proves the node's name to other nodes, and its
    /// host names to clients.
    pub fn certify(&self, cluster: &ClusterSpec, node: &NodeSpec) -> Result<()> {
        let issuer = self.issuer(cluster)?;
        let mut names = vec![
            tls_name_of(&node.name).to_str().into_owned(),
            ANY_NODE.into(),
            "localhost".into(),
            "127.0.0.1".into(),
        ];
        names.extend(
            node.client
                .iter()
                .chain(&node.cluster_client)
                .chain([&node.http])
                .map(|address| host_of(address).to_owned()),
        );
        names.dedup();
        let key = KeyPair::generate()?;
        let mut certificate = CertificateParams::new(names)?;
        certificate.distinguished_name.push(DnType::CommonName, &node.name);
        certificate.use_authority_key_identifier_extension = true;
        let pem = certificate.signed_by(&key, &issuer)?.pem() + &key.serialize_pem();
        self.write(&node_file(&node.name), &pem)
    }

    /// Whether the folder has `ca.key`, and so can sign certificates.
    pub fn has_authority_key(&self) -> bool {
        self.0.join(AUTHORITY_KEY).exists()
    }

    /// Signs a certificate that has the admin role at the nodes' HTTP addresses. Whoever holds the authority's key
    /// could already impersonate any node, so this grants nothing new. The certificate's key is never written to disk.
    pub fn operator(&self, cluster: &ClusterSpec) -> Result<Credentials> {
        let key = KeyPair::generate()?;
        let mut certificate = CertificateParams::new([OPERATOR.to_owned()])?;
        certificate.distinguished_name.push(DnType::CommonName, "operator");
        let chain = vec![certificate.signed_by(&key, &self.issuer(cluster)?)?.into()];
        let key = PrivatePkcs8KeyDer::from(key.serialize_der()).into();
        let config =
            client_config_builder(load_roots(&self.authority())?)?.with_client_auth_cert(chain, key)?;
        Ok(Credentials { tls: Some(Arc::new(config)), password: None })
    }

    /// Adds the user, or replaces it, and returns its new password.
    pub fn set_user(&self, name: &str, role: Access) -> Result<String> {
        let mut users = self.users()?;
        let password = hex::encode(rand::random::<[u8; PASSWORD_BYTES]>());
        users.all.retain(|user| user.name != name);
        users.all.push(User::new(name, role, &password));
        self.write(USERS, &toml::to_string(&users)?)?;
        Ok(password)
    }

    /// Reads `users.toml`.
    pub fn users(&self) -> Result<Users> {
        // The parser's error message would quote the line, and someone may have put a password there.
        let offset = |error: toml::de::Error| error.span().map_or(0, |span| span.start);
        toml::from_str(&self.read(USERS)?).map_err(offset).map_err(|byte| {
            anyhow!("{} is malformed at byte {byte}; add users with liana keys", self.0.join(USERS).display())
        })
    }

    /// The path of `ca.pem`, the authority's certificate.
    pub fn authority(&self) -> PathBuf {
        self.0.join(AUTHORITY_CERTIFICATE)
    }

    /// The path of a node's certificate and private key.
    pub fn node(&self, name: &str) -> PathBuf {
        self.0.join(node_file(name))
    }

    fn issuer(&self, cluster: &ClusterSpec) -> Result<Issuer<'static, KeyPair>> {
        Ok(Issuer::new(authority(cluster), KeyPair::from_pem(&self.read(AUTHORITY_KEY)?)?))
    }

    fn read(&self, name: &str) -> Result<String> {
        let path = self.0.join(name);
        fs::read_to_string(&path).with_context(|| format!("cannot read {}", path.display()))
    }

    /// Writes a file atomically, readable only by its owner.
    fn write(&self, name: &str, text: &str) -> Result<()> {
        let temporary = self.0.join(format!("{name}.new"));
        let path = self.0.join(name);
        let write = || {
            let mut file =
                File::options().write(true).create(true).truncate(true).mode(0o600).open(&temporary)?;
            file.write_all(text.as_bytes())?;
            file.sync_all()?;
            fs::rename(&temporary, &path)
        };
        write().with_context(|| format!("cannot write {}", path.display()))
    }
}

fn host_of(address: &str) -> &str {
    address.rsplit_once(':').map_or(address, |(host, _)| host).trim_matches(['[', ']'])
}

fn node_file(name: &str) -> String {
    format!("{name}.node")
}

/// Certificates keep rcgen's default validity, from 1975 to 4096, so that a wrong clock cannot disconnect a node.
fn authority(cluster: &ClusterSpec) -> CertificateParams {
    let mut authority = CertificateParams::default();
    authority.distinguished_name.push(DnType::CommonName, format!("Liana cluster {}", cluster.id));
    authority.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
    authority.key_usages = vec![KeyUsagePurpose::KeyCertSign];
    authority
}
