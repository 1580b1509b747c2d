//! Verifies only the first certificate of a chain, and refuses a long chain before anything looks at it.
//!
//! The cluster's authority signs every certificate itself, so no true chain has an intermediate. A stranger's chain can
//! take minutes to search for a path, and ten times its size to keep.

use std::sync::Arc;

use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::server::danger::{ClientCertVerified, ClientCertVerifier};
use rustls::{CertificateError, DigitallySignedStruct, DistinguishedName, Error, SignatureScheme};

/// Wraps a verifier of clients or of servers.
#[derive(Debug)]
pub(crate) struct SingleCertificate<V: ?Sized>(pub Arc<V>);

/// One more certificate is allowed and ignored, because OpenSSL's clients append the authority's own.
fn refuse_long_chain(intermediates: &[CertificateDer]) -> Result<(), Error> {
    if intermediates.len() <= 1 { Ok(()) } else { Err(CertificateError::UnknownIssuer.into()) }
}

/// The methods that both kinds of verifier have, which are passed on unchanged.
macro_rules! delegate_signatures {
    () => {
        delegate_signatures!(verify_tls12_signature);
        delegate_signatures!(verify_tls13_signature);

        fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
            self.0.supported_verify_schemes()
        }
    };
    ($method:ident) => {
        fn $method(
            &self,
            message: &[u8],
            certificate: &CertificateDer,
            signature: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            self.0.$method(message, certificate, signature)
        }
    };
}

impl<V: ClientCertVerifier + ?Sized> ClientCertVerifier for SingleCertificate<V> {
    fn offer_client_auth(&self) -> bool {
        self.0.offer_client_auth()
    }

    fn client_auth_mandatory(&self) -> bool {
        self.0.client_auth_mandatory()
    }

    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        self.0.root_hint_subjects()
    }

    fn verify_client_cert(
        &self,
        certificate: &CertificateDer,
        intermediates: &[CertificateDer],
        now: UnixTime,
    ) -> Result<ClientCertVerified, Error> {
        refuse_long_chain(intermediates)?;
        self.0.verify_client_cert(certificate, &[], now)
    }

    delegate_signatures!();
}

impl<V: ServerCertVerifier> ServerCertVerifier for SingleCertificate<V> {
    fn verify_server_cert(
        &self,
        certificate: &CertificateDer,
        intermediates: &[CertificateDer],
        name: &ServerName,
        ocsp_response: &[u8],
        now: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        refuse_long_chain(intermediates)?;
        self.0.verify_server_cert(certificate, &[], name, ocsp_response, now)
    }

    delegate_signatures!();
}
