//! Lets a node present a new certificate on a connection that is already open.
//!
//! A connection must end when its certificate is revoked, or when that certificate's authority is retired. But ending
//! it would fail the writes that are in flight, and TLS 1.3 cannot renegotiate. So a node that has loaded a new
//! certificate signs a value that TLS derives from the connection's secrets (an *exporter*, RFC 8446, section 7.5), and
//! the other end judges the connection by that certificate from then on. RFC 9261 describes the same idea.

use anyhow::{Context, Result, ensure};
use liana_protocol::peer::CertificateProof;
use rustls::Connection;
use rustls::pki_types::CertificateDer;

use crate::identity::Identity;
use crate::trust::{is_certificate_of, provider};

/// The label is also the start of the signed text, so the signature cannot pass for one of a TLS handshake.
const LABEL: &[u8] = b"EXPORTER-Liana certificate proof";

impl Identity {
    /// Proves to the other end of the connection that this node holds its present certificate.
    pub fn prove(&self, connection: &Connection) -> Result<CertificateProof> {
        let schemes = provider().signature_verification_algorithms.supported_schemes();
        let signer = self.key.key.choose_scheme(&schemes).context("the key cannot sign")?;
        let signature = signer.sign(&signed_text(connection)?)?.into();
        Ok(CertificateProof { certificate: self.key.end_entity_cert()?.to_vec().into(), signature })
    }
}

/// Returns the certificate if it names `peer`, and the other end of the connection holds its key. The caller must
/// also check that [it is trusted](Identity::still_trusts).
pub fn check_proof(
    proof: &CertificateProof,
    connection: &Connection,
    peer: &str,
) -> Result<CertificateDer<'static>> {
    let certificate = CertificateDer::from(proof.certificate.to_vec());
    ensure!(is_certificate_of(&certificate, peer), "it has presented another node's certificate");
    let parsed = webpki::EndEntityCert::try_from(&certificate)?;
    let text = signed_text(connection)?;
    let mut algorithms = provider().signature_verification_algorithms.all.iter();
    ensure!(
        algorithms.any(|&algorithm| parsed.verify_signature(algorithm, &text, &proof.signature).is_ok()),
        "it has presented a certificate whose key it does not hold"
    );
    Ok(certificate)
}

fn signed_text(connection: &Connection) -> Result<Vec<u8>> {
    Ok([LABEL, &connection.export_keying_material([0; 32], LABEL, None)?].concat())
}
