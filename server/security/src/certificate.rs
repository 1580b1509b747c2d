//! Reads the fields of a certificate that TLS does not expose.

use anyhow::{Context, Result};
use rustls::pki_types::CertificateDer;
use x509_parser::x509::X509Name;

/// Some fields of a certificate. Reading them verifies nothing.
pub(crate) struct Details {
    /// The common name of the certificate's holder.
    pub subject: String,
    /// The common name of the authority that signed it.
    pub issuer: String,
    /// The holder's public key, in DER.
    pub public_key: Vec<u8>,
    /// The last moment at which the certificate is valid, in Unix seconds.
    pub expires: u64,
}

impl Details {
    pub fn of(certificate: &CertificateDer) -> Result<Details> {
        let (_, parsed) =
            x509_parser::parse_x509_certificate(certificate).context("a certificate is malformed")?;
        Ok(Details {
            subject: common_name(parsed.subject()),
            issuer: common_name(parsed.issuer()),
            public_key: parsed.public_key().raw.to_vec(),
            expires: parsed.validity().not_after.timestamp().try_into().unwrap_or(0),
        })
    }
}

fn common_name(name: &X509Name) -> String {
    name.iter_common_name().find_map(|part| part.as_str().ok()).unwrap_or_default().to_owned()
}
