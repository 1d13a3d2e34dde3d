//! Bounds the work of checking the certificates that the other side shows.
//!
//! The verifier searches those certificates for a path to an authority, and only then checks a
//! signature. So anyone can make up a chain whose search takes many seconds. Here the verifier is
//! given only a few certificates, no two with the same subject, which leaves it one path to follow.

use std::sync::Arc;

use rustls::client::WebPkiServerVerifier;
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::server::danger::{ClientCertVerified, ClientCertVerifier};
use rustls::{DigitallySignedStruct, DistinguishedName, Error, RootCertStore, SignatureScheme};

/// The most certificates that either side may show after its own.
const MAX_INTERMEDIATES: usize = 4;

/// The certificates that the verifier may build a path from: the first for each subject.
fn candidates<'a>(shown: &[CertificateDer<'a>]) -> Result<Vec<CertificateDer<'a>>, Error> {
    if shown.len() > MAX_INTERMEDIATES {
        let limit = MAX_INTERMEDIATES + 1;
        return Err(Error::General(format!("a chain has more than {limit} certificates")));
    }
    // Nothing trusts this store. It is only rustls's way to read a certificate's subject.
    let mut parsed = RootCertStore::empty();
    let is_first = |&certificate: &&CertificateDer| {
        parsed.add(certificate.clone()).is_ok()
            && (parsed.roots.split_last())
                .is_some_and(|(new, earlier)| earlier.iter().all(|it| it.subject != new.subject))
    };
    Ok(shown.iter().filter(is_first).cloned().collect())
}

/// A verifier that searches only the [`candidates`], and is otherwise the same.
#[derive(Debug)]
pub struct ShortChains<V: ?Sized>(pub Arc<V>);

/// The methods that both of rustls's verifier traits have, and that stay as they are.
macro_rules! check_signatures_as_usual {
    () => {
        fn verify_tls12_signature(
            &self,
            message: &[u8],
            certificate: &CertificateDer,
            signature: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            self.0.verify_tls12_signature(message, certificate, signature)
        }

        fn verify_tls13_signature(
            &self,
            message: &[u8],
            certificate: &CertificateDer,
            signature: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            self.0.verify_tls13_signature(message, certificate, signature)
        }

        fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
            self.0.supported_verify_schemes()
        }
    };
}

impl ClientCertVerifier for ShortChains<dyn ClientCertVerifier> {
    fn verify_client_cert(
        &self,
        own: &CertificateDer,
        rest: &[CertificateDer],
        now: UnixTime,
    ) -> Result<ClientCertVerified, Error> {
        self.0.verify_client_cert(own, &candidates(rest)?, now)
    }

    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        self.0.root_hint_subjects()
    }

    check_signatures_as_usual!();
}

impl ServerCertVerifier for ShortChains<WebPkiServerVerifier> {
    fn verify_server_cert(
        &self,
        own: &CertificateDer,
        rest: &[CertificateDer],
        name: &ServerName,
        ocsp_response: &[u8],
        now: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        self.0.verify_server_cert(own, &candidates(rest)?, name, ocsp_response, now)
    }

    check_signatures_as_usual!();
}
