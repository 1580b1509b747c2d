//! The cluster's certificate authority, and its replacement by another.
//!
//! During a rotation there are two authorities. `ca.pem` lists their certificates, the older first. `ca.key` lists
//! their keys, and the first key is the one that signs. Each step of a rotation may be repeated after an interruption.

use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use rcgen::{
    BasicConstraints, CertificateParams, DnType, IsCa, Issuer, KeyPair, KeyUsagePurpose, PublicKeyData,
};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivatePkcs8KeyDer};
use time::OffsetDateTime;

use super::{AUTHORITY_CERTIFICATES, AUTHORITY_KEYS, KeyFolder};
use crate::certificate::Details;
use crate::trust::LIST_LABEL;

const VALIDITY: Duration = Duration::from_secs(3650 * 24 * 3600);
const END_OF_CERTIFICATE: &str = "-----END CERTIFICATE-----\n";

/// An authority whose key is in the folder.
pub(super) struct Authority {
    pub name: String,
    pub issuer: Issuer<'static, KeyPair>,
    pem: String,
    signs: bool,
}

impl KeyFolder {
    /// The first step of a rotation: adds a new authority, which is trusted but does not sign yet. Returns its name.
    pub fn add_authority(&self) -> Result<String> {
        let mut authorities = self.authorities()?;
        ensure!(
            authorities.len() == 1,
            "a rotation has begun already; go on with `liana keys ca switch`, and then `liana keys ca retire`"
        );
        authorities.push(Authority::generate(false)?);
        self.save_authorities(&authorities)?;
        Ok(authorities.remove(1).name)
    }

    /// The second step: the new authority signs from now on, and renews every node's certificate. Returns the nodes.
    pub fn switch_authority(&self, validity: Duration) -> Result<Vec<String>> {
        let mut authorities = self.authorities()?;
        let [old, new] = &mut authorities[..] else {
            bail!("there is no new authority; begin with `liana keys ca add`")
        };
        (old.signs, new.signs) = (false, true);
        self.save_authorities(&authorities)?;
        self.renew(validity)
    }

    /// The last step: the old authority is no longer trusted, and its key is deleted. Returns its name.
    pub fn retire_authority(&self) -> Result<String> {
        let Ok([old, new]) = <[Authority; 2]>::try_from(self.authorities()?) else {
            bail!("there is only one authority; begin with `liana keys ca add`")
        };
        ensure!(new.signs, "the old authority still signs; run `liana keys ca switch` first");
        // Every certificate in `ca.pem` must have its key at all times, so here the certificate goes first.
        self.write_trust(std::slice::from_ref(&new))?;
        self.save_authorities(&[new])?;
        Ok(old.name)
    }

    pub(super) fn create_authority(&self) -> Result<()> {
        self.save_authorities(&[Authority::generate(true)?])
    }

    pub(super) fn signing_authority(&self) -> Result<Authority> {
        let signing = self.authorities()?.into_iter().find(|authority| authority.signs);
        signing.context("ca.pem lacks the certificate of the first key in ca.key")
    }

    /// The trusted authorities, the older first.
    pub(super) fn authorities(&self) -> Result<Vec<Authority>> {
        let keys: Vec<_> = PrivatePkcs8KeyDer::pem_slice_iter(self.read(AUTHORITY_KEYS)?.as_bytes())
            .collect::<Result<_, _>>()
            .context("ca.key is malformed")?;
        let text = self.read(AUTHORITY_CERTIFICATES)?;
        let certificates =
            String::from_iter(text.split_inclusive('\n').filter(|it| !it.starts_with(LIST_LABEL)));
        let pems = certificates.split_inclusive(END_OF_CERTIFICATE).filter(|pem| !pem.trim().is_empty());
        pems.map(|pem| Authority::load(pem, &keys)).collect()
    }

    fn save_authorities(&self, authorities: &[Authority]) -> Result<()> {
        let (signing, others): (Vec<_>, Vec<_>) = authorities.iter().partition(|authority| authority.signs);
        let keys = signing.iter().chain(&others).map(|authority| authority.issuer.key().serialize_pem());
        self.write(AUTHORITY_KEYS, &keys.collect::<String>())?;
        self.write_trust(authorities)
    }
}

impl Authority {
    /// Each authority has a name of its own, by which TLS libraries find a certificate's issuer in `ca.pem`.
    fn generate(signs: bool) -> Result<Authority> {
        let name = format!("Liana cluster authority {:08x}", rand::random::<u32>());
        let certificate = parameters(&name, Vec::new(), OffsetDateTime::now_utc() + VALIDITY)?;
        let key = KeyPair::generate()?;
        let pem = certificate.self_signed(&key)?.pem();
        Ok(Authority { name, issuer: Issuer::new(certificate, key), pem, signs })
    }

    /// The authority's certificate, which has a name for each of these serial numbers. The Go client is given only a
    /// pool of certificates, so it can learn of a revocation in no other way.
    pub fn certificate_that_revokes<'s>(&self, serials: impl Iterator<Item = &'s [u8]>) -> Result<String> {
        let names = Vec::from_iter(serials.map(|serial| format!("{}.revoked.invalid", hex::encode(serial))));
        if names.is_empty() {
            return Ok(self.pem.clone());
        }
        let expires = Details::of(&CertificateDer::from_pem_slice(self.pem.as_bytes())?)?.expires;
        let certificate =
            parameters(&self.name, names, OffsetDateTime::from_unix_timestamp(expires as i64)?)?;
        Ok(certificate.self_signed(self.issuer.key())?.pem())
    }

    fn load(pem: &str, keys: &[PrivatePkcs8KeyDer]) -> Result<Authority> {
        let certificate = CertificateDer::from_pem_slice(pem.as_bytes()).context("ca.pem is malformed")?;
        let details = Details::of(&certificate)?;
        for (position, key) in keys.iter().enumerate() {
            let key = KeyPair::try_from(key)?;
            if key.subject_public_key_info() == details.public_key {
                let issuer = Issuer::from_ca_cert_der(&certificate, key)?;
                return Ok(Authority {
                    name: details.subject,
                    issuer,
                    pem: pem.into(),
                    signs: position == 0,
                });
            }
        }
        bail!("ca.key lacks the key of '{}', which is in ca.pem", details.subject)
    }
}

fn parameters(name: &str, other_names: Vec<String>, expires: OffsetDateTime) -> Result<CertificateParams> {
    let mut certificate = CertificateParams::new(other_names)?;
    certificate.distinguished_name.push(DnType::CommonName, name);
    certificate.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
    certificate.key_usages = vec![KeyUsagePurpose::KeyCertSign, KeyUsagePurpose::CrlSign];
    certificate.not_after = expires;
    Ok(certificate)
}
