//! Issues, renews and revokes certificates.
//!
//! `issued.toml` records every certificate of a node, so that all of them can be revoked even though the folder keeps
//! only the newest. `ca.crl` is made from that record.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use liana_model::cluster::{NodeSpec, Role};
use rcgen::{
    CertificateParams, CertificateRevocationList, CertificateRevocationListParams, DnType, KeyIdMethod,
    KeyPair, RevokedCertParams, SerialNumber,
};
use rustls::pki_types::PrivatePkcs8KeyDer;
use serde::{Deserialize, Serialize};
use time::OffsetDateTime;

use super::authorities::Authority;
use super::{AUTHORITY_CERTIFICATES, ISSUED, KeyFolder, REVOCATION_LISTS, node_file};
use crate::credentials::Credentials;
use crate::trust::{ANY_LEADER, ANY_NODE, LIST_LABEL, OPERATOR, Trust, tls_name_of};

/// How long a node's certificate lasts, unless the operator says otherwise.
pub const DEFAULT_VALIDITY: Duration = Duration::from_secs(365 * 24 * 3600);
/// A revocation list is replaced when it changes, and not on a schedule. So it lasts as long as its authority.
const LIST_VALIDITY: Duration = Duration::from_secs(3650 * 24 * 3600);

/// Which of a node's certificates to revoke.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Revoke {
    /// Every one, so that the node is shut out.
    All,
    /// All but the newest.
    Superseded,
}

/// The contents of `issued.toml`, oldest first.
#[derive(Serialize, Deserialize)]
struct Register {
    #[serde(rename = "certificate", default)]
    all: Vec<Issued>,
}

#[derive(Clone, Serialize, Deserialize)]
struct Issued {
    node: String,
    hosts: Vec<String>,
    authority: String,
    #[serde(with = "hex")]
    serial: Vec<u8>,
    /// In Unix seconds.
    revoked_at: Option<i64>,
}

impl KeyFolder {
    /// Writes a new certificate and private key for a node. The certificate proves the node's name and role to other
    /// nodes, and its host names to clients.
    pub fn certify(&self, node: &NodeSpec, validity: Duration) -> Result<()> {
        let addresses = node.client.iter().chain(&node.cluster_client).chain([&node.http]);
        let mut hosts = vec!["localhost".into(), "127.0.0.1".into()];
        hosts.extend(addresses.map(|address| host_of(address).to_owned()));
        hosts.dedup();
        // Most TLS libraries drop a name's final dot before they compare it.
        hosts.extend(Vec::from_iter(
            hosts.iter().filter_map(|host: &String| Some(host.strip_suffix('.')?.to_owned())),
        ));
        // The config may have come from a follower, which must not gain a role or a name by calling it its host.
        let is_reserved = |host: &&String| host.to_lowercase().trim_end_matches('.').ends_with(".invalid");
        if let Some(host) = hosts.iter().find(is_reserved) {
            bail!("{host} cannot be a node's host");
        }
        // The role is recorded with the hosts, so a renewal keeps it.
        hosts.extend((node.role == Role::Leader).then(|| ANY_LEADER.into()));
        self.issue(&self.signing_authority()?, [(node.name.clone(), hosts)].into(), validity)
    }

    /// Writes a new certificate and private key for every node whose newest certificate is not revoked. Returns those
    /// nodes.
    pub fn renew(&self, validity: Duration) -> Result<Vec<String>> {
        let newest: BTreeMap<_, _> =
            self.register()?.all.into_iter().map(|it| (it.node.clone(), it)).collect();
        let current = newest.into_values().filter(|issued| issued.revoked_at.is_none());
        let hosts: BTreeMap<_, _> = current.map(|issued| (issued.node, issued.hosts)).collect();
        let nodes = hosts.keys().cloned().collect();
        self.issue(&self.signing_authority()?, hosts, validity)?;
        Ok(nodes)
    }

    /// Adds a node's certificates to the revocation lists. Returns how many of its certificates are revoked now.
    pub fn revoke(&self, node: &str, which: Revoke) -> Result<usize> {
        let mut register = self.register()?;
        let mut of_node: Vec<_> = register.all.iter_mut().filter(|issued| issued.node == node).collect();
        ensure!(!of_node.is_empty(), "no certificate has been issued to '{node}'");
        if which == Revoke::Superseded {
            of_node.pop();
            ensure!(
                !of_node.is_empty(),
                "{node} has only one certificate; make a new one first, with `liana keys node {node}`"
            );
        }
        for issued in &mut of_node {
            issued.revoked_at.get_or_insert(OffsetDateTime::now_utc().unix_timestamp());
        }
        let revoked = of_node.len();
        self.write(ISSUED, &toml::to_string(&register)?)?;
        self.write_trust(&self.authorities()?)?;
        Ok(revoked)
    }

    /// Signs a certificate that has the admin role at the nodes' HTTP addresses. Whoever holds the authority's key
    /// could already impersonate any node, so this grants nothing new. The certificate's key is never written to disk.
    pub fn operator(&self) -> Result<Credentials> {
        let key = KeyPair::generate()?;
        let certificate = parameters("operator", vec![OPERATOR.into()], DEFAULT_VALIDITY)?;
        let chain = vec![certificate.signed_by(&key, &self.signing_authority()?.issuer)?.into()];
        let key = PrivatePkcs8KeyDer::from(key.serialize_der()).into();
        let config = Trust::load(&self.authority())?.client_config()?.with_client_auth_cert(chain, key)?;
        Ok(Credentials { tls: Some(Arc::new(config)), ..Credentials::default() })
    }

    /// Writes `ca.pem`, and `ca.crl` with one list for each authority.
    ///
    /// Most clients are given only the bytes of `ca.pem`. So once a certificate is revoked, that file carries the lists
    /// too, as the text that PEM allows before a certificate. Java refuses a file that has PEM blocks of another kind.
    pub(super) fn write_trust(&self, authorities: &[Authority]) -> Result<()> {
        let register = self.register()?;
        let is_trusted = |issued: &&Issued| authorities.iter().any(|it| it.name == issued.authority);
        let has_revoked = register.all.iter().filter(is_trusted).any(|issued| issued.revoked_at.is_some());
        let (mut certificates, mut lists) = (String::new(), String::new());
        for authority in authorities {
            let list = revocation_list(&register, authority)?;
            if has_revoked {
                certificates += &format!("{LIST_LABEL}{}\n", hex::encode(list.der()));
            }
            let revoked =
                register.all.iter().filter(|it| it.authority == authority.name && it.revoked_at.is_some());
            certificates += &authority.certificate_that_revokes(revoked.map(|it| &it.serial[..]))?;
            lists += &list.pem()?;
        }
        self.write(AUTHORITY_CERTIFICATES, &certificates)?;
        self.write(REVOCATION_LISTS, &lists)
    }

    fn issue(
        &self,
        authority: &Authority,
        hosts: BTreeMap<String, Vec<String>>,
        validity: Duration,
    ) -> Result<()> {
        let mut register = self.register()?;
        let mut files = Vec::new();
        for (node, hosts) in hosts {
            let names = [tls_name_of(&node).to_str().into_owned(), ANY_NODE.into()];
            let mut certificate =
                parameters(&node, names.into_iter().chain(hosts.clone()).collect(), validity)?;
            // The first byte keeps the number positive, and its encoding of one length.
            let serial = [&[1], &rand::random::<[u8; 15]>()[..]].concat();
            certificate.serial_number = Some(SerialNumber::from_slice(&serial));
            let key = KeyPair::generate()?;
            files.push((
                node_file(&node),
                certificate.signed_by(&key, &authority.issuer)?.pem() + &key.serialize_pem(),
            ));
            register.all.push(Issued {
                node,
                hosts,
                authority: authority.name.clone(),
                serial,
                revoked_at: None,
            });
        }
        // A certificate that is not on record could never be revoked, so the record is written first.
        self.write(ISSUED, &toml::to_string(&register)?)?;
        files.iter().try_for_each(|(name, pem)| self.write(name, pem))
    }

    fn register(&self) -> Result<Register> {
        toml::from_str(&self.read(ISSUED)?)
            .with_context(|| format!("{} is malformed", self.0.join(ISSUED).display()))
    }
}

/// A certificate keeps rcgen's default start, in 1975, so that a clock that is behind cannot disconnect a node.
fn parameters(common_name: &str, names: Vec<String>, validity: Duration) -> Result<CertificateParams> {
    let mut certificate = CertificateParams::new(names)?;
    certificate.distinguished_name.push(DnType::CommonName, common_name);
    certificate.use_authority_key_identifier_extension = true;
    certificate.not_after = OffsetDateTime::now_utc() + validity;
    Ok(certificate)
}

fn revocation_list(register: &Register, authority: &Authority) -> Result<CertificateRevocationList> {
    let entry = |issued: &Issued| {
        Some(RevokedCertParams {
            serial_number: SerialNumber::from_slice(&issued.serial),
            revocation_time: OffsetDateTime::from_unix_timestamp(issued.revoked_at?).ok()?,
            reason_code: None,
            invalidity_date: None,
        })
    };
    let revoked_certs: Vec<_> =
        register.all.iter().filter(|issued| issued.authority == authority.name).filter_map(entry).collect();
    let now = OffsetDateTime::now_utc();
    let list = CertificateRevocationListParams {
        this_update: now,
        next_update: now + LIST_VALIDITY,
        // A list only grows, so its length tells its versions apart.
        crl_number: (revoked_certs.len() as u64 + 1).into(),
        issuing_distribution_point: None,
        revoked_certs,
        key_identifier_method: KeyIdMethod::Sha256,
    };
    Ok(list.signed_by(&authority.issuer)?)
}

fn host_of(address: &str) -> &str {
    address.rsplit_once(':').map_or(address, |(host, _)| host).trim_matches(['[', ']'])
}
