//! One connection's encryption, as bytes in and bytes out.
//!
//! A session buffers nothing in either direction, so its user need only watch the socket. The
//! exception is data that is encrypted during the handshake, which is sent once the other side has
//! been verified.

use std::io::{self, BufRead, ErrorKind, Write};

use rustls::pki_types::CertificateDer;
use rustls::{AlertDescription, CertificateError, Connection};
use tessel_wire::{Role, frame};

use crate::identity::role_of;

/// Why a session failed.
#[derive(Debug, thiserror::Error)]
pub enum TlsError {
    /// The other side spoke Tessel's protocol in the clear.
    #[error("the other side does not use TLS; give it certificates too, or leave out --tls")]
    Plaintext,
    /// One side did not accept the other, or the bytes were tampered with.
    #[error("{}", explain(.0))]
    Refused(rustls::Error),
}

impl From<TlsError> for io::Error {
    fn from(error: TlsError) -> Self {
        Self::other(error)
    }
}

/// Takes and gives bytes, and so suits any socket.
pub struct Session {
    connection: Box<Connection>,
    has_heard: bool,
}

impl Session {
    pub(crate) fn new(mut connection: Connection) -> Self {
        connection.set_buffer_limit(None);
        Self { connection: Box::new(connection), has_heard: false }
    }

    /// What the other side's certificate says that it is, once it has proved to hold it.
    pub fn role(&self) -> Option<Role> {
        role_of(self.certificate()?)
    }

    /// The other side's certificate, once it has proved to hold it.
    pub fn certificate(&self) -> Option<&CertificateDer<'static>> {
        self.connection.peer_certificates()?.first().filter(|_| !self.connection.is_handshaking())
    }

    /// Takes bytes from the socket, and appends what they say to `plain`. Afterwards, and even after
    /// an error, there may be a reply to [seal](Self::seal).
    pub fn open(&mut self, mut sealed: &[u8], plain: &mut Vec<u8>) -> Result<(), TlsError> {
        if !self.has_heard && sealed.first() == frame::preamble().first() {
            return Err(TlsError::Plaintext);
        }
        self.has_heard |= !sealed.is_empty();
        while !sealed.is_empty() {
            let oversized =
                |why: io::Error| TlsError::Refused(rustls::Error::General(why.to_string()));
            // No bytes are accepted once the other side has closed the session.
            if self.connection.read_tls(&mut sealed).map_err(oversized)? == 0 {
                break;
            }
            self.connection.process_new_packets().map_err(TlsError::Refused)?;
            let mut reader = self.connection.reader();
            while let Ok(chunk @ [_, ..]) = reader.fill_buf() {
                plain.extend_from_slice(chunk);
                let count = chunk.len();
                reader.consume(count);
            }
        }
        Ok(())
    }

    /// Appends to `sealed` the bytes for the socket: those of `plain`, and the session's own.
    pub fn seal(&mut self, plain: &[u8], sealed: &mut Vec<u8>) {
        // The write fails only when the session has run out of keys, and has then told the other
        // side to close.
        if let Err(error) = self.connection.writer().write_all(plain) {
            debug_assert_eq!(error.kind(), ErrorKind::WriteZero);
        }
        while self.connection.wants_write() {
            self.connection.write_tls(sealed).expect("a vector takes every write");
        }
    }
}

fn explain(error: &rustls::Error) -> String {
    use rustls::Error::{AlertReceived, InvalidCertificate};
    use {AlertDescription as Alert, CertificateError as Flaw};
    let words = match error {
        AlertReceived(Alert::CertificateExpired) => {
            "our certificate has expired, or a clock is wrong; `tessel certs --add` makes another"
        }
        AlertReceived(Alert::UnknownCA) => "our certificate is not from the other side's authority",
        InvalidCertificate(Flaw::UnknownIssuer) => {
            "the other side's certificate is not from our authority"
        }
        InvalidCertificate(Flaw::Expired | Flaw::ExpiredContext { .. }) => {
            "the other side's certificate has expired"
        }
        InvalidCertificate(
            Flaw::NotValidForName
            | Flaw::NotValidForNameContext { .. }
            | Flaw::InvalidPurpose
            | Flaw::InvalidPurposeContext { .. },
        ) => "the other side's certificate is for another role",
        other => return format!("TLS failed: {other}"),
    };
    words.to_owned()
}

#[cfg(test)]
mod tests {
    use std::time::{Duration, SystemTime};

    use super::*;
    use crate::{Authority, Identity};

    fn identities(roles: [Role; 2]) -> [Identity; 2] {
        let folder = tempfile::tempdir().unwrap();
        Authority::create(&folder.path().join("authority")).unwrap();
        let authority = Authority::open(&folder.path().join("authority")).unwrap();
        roles.map(|role| {
            let path = folder.path().join(role.to_string());
            authority.issue(&path, role, SystemTime::now() + Duration::from_secs(3600)).unwrap();
            Identity::read(&path).unwrap()
        })
    }

    /// What the answerer hears of `said`, which crosses in pieces that fit no record.
    fn call(
        caller: &mut Session,
        answerer: &mut Session,
        said: &[u8],
    ) -> Result<Vec<u8>, TlsError> {
        let (mut wire, mut heard) = (Vec::new(), Vec::new());
        caller.seal(said, &mut wire);
        while !wire.is_empty() {
            assert!(!wire.windows(6).any(|bytes| bytes == b"secret"));
            wire.chunks(70_001).try_for_each(|piece| answerer.open(piece, &mut heard))?;
            wire.clear();
            answerer.seal(&[], &mut wire);
            wire.chunks(7).try_for_each(|piece| caller.open(piece, &mut Vec::new()))?;
            wire.clear();
            caller.seal(&[], &mut wire);
        }
        Ok(heard)
    }

    #[test]
    fn a_node_hears_a_worker_and_knows_it_for_one() {
        let [worker, node] = identities([Role::Worker, Role::Node]);
        let (said, mut answerer) = (b"secret".repeat(100_000), node.accept());
        assert_eq!(answerer.role(), None);
        assert!(call(&mut worker.dial(), &mut answerer, &said).unwrap() == said);
        assert_eq!(answerer.role(), Some(Role::Worker));
    }

    #[test]
    fn keys_are_exchanged_on_the_quick_curve() {
        let [worker, node] = identities([Role::Worker, Role::Node]);
        let mut answerer = node.accept();
        call(&mut worker.dial(), &mut answerer, b"secret").unwrap();
        let group = answerer.connection.negotiated_key_exchange_group().unwrap();
        assert_eq!(group.name(), rustls::NamedGroup::X25519);
    }

    /// A node whose chain has `depth` authorities below the trusted one. With `decoy`, it first
    /// shows another certificate for the lowest of those, which leads nowhere.
    fn chained(depth: usize, decoy: bool) -> Identity {
        use rcgen::{BasicConstraints, CertificateParams, DnType, IsCa, Issuer, KeyPair};
        let authority = |level: usize| {
            let mut params = CertificateParams::default();
            params.distinguished_name.push(DnType::CommonName, level.to_string());
            params.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
            (params, KeyPair::generate().unwrap())
        };
        let (params, key) = authority(0);
        let root = params.self_signed(&key).unwrap().pem();
        let (mut issuer, mut chain) = (Issuer::new(params, key), String::new());
        for (params, key) in (1..=depth).map(authority) {
            chain.insert_str(0, &params.signed_by(&key, &issuer).unwrap().pem());
            issuer = Issuer::new(params, key);
        }
        let (params, key) = authority(depth);
        if decoy {
            chain.insert_str(0, &params.self_signed(&key).unwrap().pem());
        }
        let own = CertificateParams::new([crate::name_of(Role::Node).into()]).unwrap();
        chain.insert_str(0, &own.signed_by(&key, &issuer).unwrap().pem());
        let folder = tempfile::tempdir().unwrap();
        let files = [("ca.pem", root), ("cert.pem", chain), ("key.pem", key.serialize_pem())];
        files.iter().for_each(|(name, it)| std::fs::write(folder.path().join(name), it).unwrap());
        Identity::read(folder.path()).unwrap()
    }

    #[test]
    fn neither_side_searches_a_long_chain_or_more_than_one_path() {
        let cases = [(4, false, true), (5, false, false), (2, true, false)];
        for (depth, decoy, is_accepted) in cases {
            let node = chained(depth, decoy);
            // This asks the verifier that a node and its HTTPS port use for their callers.
            assert_eq!(node.check_for_node().is_ok(), is_accepted, "{depth} deep");
            let mut caller = node.dial();
            let heard = call(&mut caller, &mut node.accept(), b"secret");
            assert_eq!([caller.role().is_some(), heard.is_ok()], [is_accepted; 2], "{depth} deep");
        }
    }

    #[test]
    fn only_a_node_can_answer() {
        for role in [Role::Worker, Role::Operator] {
            let [node, impostor] = identities([Role::Node, role]);
            let error = call(&mut node.dial(), &mut impostor.accept(), b"secret").unwrap_err();
            assert!(error.to_string().contains("another role"), "{error}");
        }
    }
}
